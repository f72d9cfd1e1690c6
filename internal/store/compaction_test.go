package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestPacerSharesItsRateAmongTasks(t *testing.T) {
	const cost = 10 * time.Millisecond
	var shared pacer
	require.Zero(t, shared.reserveTime(time.Second, cost), "an idle period is not saved up, and costs nothing")
	require.Equal(t, 7*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Equal(t, 17*time.Millisecond, shared.reserveTime(time.Second+3*time.Millisecond, cost))
	require.Zero(t, shared.reserveTime(time.Second+3*time.Millisecond, 0), "an unlimited rate applies at once")
}

func TestShardsRewriteOncePerPeriodAndAtDifferentTimes(t *testing.T) {
	store := &Store{options: Options{NodeID: 1, History: 30 * time.Second, ErasureDeadline: 2 * time.Minute}}
	const shardCount, secondCount = 12, 600
	var targets [shardCount]hlc.Timestamp
	stepCount := 0
	for second := range secondCount {
		now, simultaneousCount := hlc.MinValidTimestamp.Add(time.Duration(second)*time.Second), 0
		threshold := now.Add(-store.options.History - store.getGCInterval())
		for index, previous := range targets {
			targets[index] = store.getShardErasureTarget(identity.ShardID(index+2), threshold, now)
			require.Greater(t, targets[index], store.getErasureTarget(now))
			require.LessOrEqual(t, targets[index], threshold)
			if second > 0 && targets[index] != previous {
				simultaneousCount++
			}
		}
		require.LessOrEqual(t, simultaneousCount, 1)
		stepCount += simultaneousCount
	}
	require.InDelta(t, shardCount*secondCount/58, stepCount, shardCount)
}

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
