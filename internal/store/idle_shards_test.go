package store

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

func TestSweepsVisitFewIdleShardsButMaintainAll(t *testing.T) {
	const splitCount, keyCount = 6, 100
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	cluster.restartWithHistory(time.Hour)
	for split := range splitCount {
		var keys [][]byte
		var ids []identity.ShardID
		for index := range keyCount {
			number := (splitCount-split)*keyCount + index
			keys, ids = append(keys, fmt.Appendf(nil, "%04d", number)), append(ids, identity.ShardID(number))
		}
		cluster.world.RunFor(2 * time.Second)
		leader := cluster.waitForLeader()
		cluster.runOperation(leader, func(done func(*pb.Error)) { leader.store.Split(testShardID, keys, ids, done) })
	}
	cluster.world.RunFor(5 * time.Second)
	observed := cluster.waitForLeader().store
	requireOfAllShards := func(description string, condition func(*shard.State) bool) {
		require.Len(t, observed.ListReplicas(), 1+splitCount*keyCount)
		for local := range observed.listReplicas() {
			require.True(t, condition(local.replica.GetState()), "shard %d lacks %s", local.id, description)
		}
	}

	for range 10 {
		previous, visitCount := map[*localShard]scheduler.ShardState{}, 0
		for local := range observed.listReplicas() {
			previous[local] = local.schedule
		}
		cluster.world.RunFor(scheduler.SweepInterval)
		for local, state := range previous {
			if !reflect.DeepEqual(local.schedule, state) {
				visitCount++
			}
		}
		require.Positive(t, visitCount)
		require.Less(t, visitCount, 200)
	}

	for _, key := range []string{"0100", "0300", "0500", "0699"} {
		previousBytes := observed.GetStats().ResultBytes
		cluster.put(key, "value")
		cluster.world.RunFor(scheduler.SweepInterval + scheduler.MaintenanceInterval)
		require.Greater(t, observed.GetStats().ResultBytes, previousBytes, "the next sweep measures the active shard of %s", key)
	}

	policy := cluster.makeGCPolicy(time.Hour, 5*time.Hour)
	for _, node := range cluster.nodes {
		node.store.Erasure.SetPolicy(policy)
	}
	cluster.world.RunFor(scheduler.SweepInterval + scheduler.MaintenanceInterval)
	requireOfAllShards("the new policy", func(state *shard.State) bool { return state.GCPolicy.GetVersion() == policy.Version })

	threshold := hlc.FromTime(cluster.world.GetWallTime()).Add(-time.Hour)
	cluster.world.RunFor(observed.Erasure.GetGCInterval() + 10*time.Second)
	requireOfAllShards("a later GC threshold", func(state *shard.State) bool { return state.GCThreshold > threshold })
}
