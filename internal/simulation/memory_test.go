package simulation

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestFinishedScenarioIsCollected(t *testing.T) {
	var finished weak.Pointer[cluster]
	t.Run("scenario", func(t *testing.T) {
		scenario := startScenario(t, 1, nil)
		scenario.allowRecovery()
		finished = weak.Make(scenario.cluster)
	})
	for range 3 { // A sync.Pool keeps its items for two collections.
		runtime.GC()
	}
	require.True(t, finished.Value() == nil, "the cluster is still reachable")
}
