package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A recovery of the directory skips node IDs.
func TestPlannerSizeDoesNotDependOnNodeIDs(t *testing.T) {
	nodes := []Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 100_000}}
	planner := newPlanner(Input{Topology: NewTopology(nodes, 5)})
	assert.LessOrEqual(t, len(planner.loads), len(nodes)+1)
	assert.Len(t, planner.nodesByID, len(nodes))
}
