package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The log reaches the erasure deadline before its size limit.
func TestLogThatIsTruncatedByAgeRecyclesItsSegments(t *testing.T) {
	cluster := startTestCluster(t, 5)
	store, random := cluster.nodes[0].store, cluster.world.NewRandom()
	value := make([]byte, 2<<10)
	for range 600 {
		for index := range value {
			value[index] = byte(random.Uint32())
		}
		cluster.put("key", string(value))
		cluster.world.RunFor(100 * time.Millisecond)
		require.Less(t, store.log.GetBytes(), store.options.Budgets.LogBytes)
	}
	require.Greater(t, store.GetStats().Log.RecycledCount, uint64(5))
}
