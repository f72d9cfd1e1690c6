package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory"
)

func TestNodeWithoutReplicasUsesTheClustersTime(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	spare := cluster.nodes[5]
	for _, offset := range []time.Duration{9 * time.Minute, -time.Hour, 0} {
		cluster.restartNodes(spare)
		spare.process.SetClockOffset(offset)
		cluster.world.RunFor(5 * time.Second)
		require.False(t, spare.Store.HasReplicas())
		require.InDelta(t, offset, spare.Liveness.GetStats().ClockOffset, float64(100*time.Millisecond))
	}
}
