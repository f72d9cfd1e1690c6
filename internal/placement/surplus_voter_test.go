package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Nodes 4 and 5 were destroyed. Node 6 has replaced node 4.
func TestFiveVotersNeverBecomeFour(t *testing.T) {
	cluster := newModelCluster(t, 6, 1)
	for _, index := range []int{3, 4} {
		node := &cluster.nodes[index]
		node.IsLive, node.IsLeaving, node.IsDestroyed = false, true, true
	}
	require.Zero(t, cluster.getTopology().findSurplusVoter(Copyset{1, 2, 3, 5, 6}))
}
