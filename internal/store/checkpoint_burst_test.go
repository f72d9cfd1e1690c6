package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

// countingReplicaSet counts the lookups that precede each plan of a compaction, and each visit of a log pin.
type countingReplicaSet struct {
	scheduler.ReplicaSet
	planCount, pinCount int
}

func (set *countingReplicaSet) FindRunningShard(id identity.ShardID) (scheduler.Shard, bool) {
	set.planCount++
	return set.ReplicaSet.FindRunningShard(id)
}

func (set *countingReplicaSet) DescribeLogOwner(id identity.ShardID) scheduler.LogOwner {
	set.pinCount++
	return set.ReplicaSet.DescribeLogOwner(id)
}

// countCheckpointBurstSteps makes shardCount replicas of one node checkpoint at once, and then compact.
func countCheckpointBurstSteps(t *testing.T, shardCount int) *countingReplicaSet {
	const splitKeyCount, tableCount = 40, 4
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	cluster.restartWithHistory(time.Hour)
	makeKey := func(index int) string { return fmt.Sprintf("%04d", index) }
	for first := shardCount - splitKeyCount; first >= 0; first -= splitKeyCount {
		var keys [][]byte
		var ids []identity.ShardID
		for index := first; index < first+splitKeyCount; index++ {
			keys, ids = append(keys, []byte(makeKey(index))), append(ids, identity.ShardID(100+index))
		}
		cluster.world.RunFor(2 * time.Second)
		leader := cluster.waitForLeader()
		cluster.runOperation(leader, func(done func(*pb.Error)) { leader.store.Split(testShardID, keys, ids, done) })
	}
	cluster.world.RunFor(5 * time.Second)
	observed := cluster.waitForLeader().store
	compactionCount := observed.Scheduler.CompactionCount
	observed.Scheduler.CompactionCount = 0
	for round := range tableCount + 1 {
		for index := range shardCount {
			cluster.put(makeKey(index), "value")
		}
		if round < tableCount {
			for local := range observed.listReplicas() {
				local.replica.RequestCheckpoint()
			}
			cluster.world.RunFor(time.Second)
		}
	}
	countWaitingShards := func() (waitingCount int) {
		for local := range observed.listReplicas() {
			if local.replica.GetMachine().GetTree().GetStats().TableCount >= tableCount {
				waitingCount++
			}
		}
		return waitingCount
	}
	require.GreaterOrEqual(t, countWaitingShards(), shardCount)

	counter := &countingReplicaSet{ReplicaSet: observed.Scheduler.Replicas}
	observed.Scheduler.Replicas, observed.Scheduler.CompactionCount = counter, compactionCount
	observed.Scheduler.LogBytes = 1 // Every replica pins the log, and so must checkpoint.
	observed.log.SealSegment()
	cluster.waitUntil("every shard is compacted, and the log is truncated", time.Minute, func() bool {
		return countWaitingShards() == 0 && observed.log.GetStats().SegmentCount == 1
	})
	t.Logf("%d shards: %d plans, %d visits of pins", shardCount, counter.planCount, counter.pinCount)
	return counter
}

func TestStepsOfACheckpointBurstAreLinearInTheShardCount(t *testing.T) {
	t.Parallel()
	small, large := countCheckpointBurstSteps(t, 40), countCheckpointBurstSteps(t, 400)
	assert.Less(t, large.planCount, 30*small.planCount)
	assert.Less(t, large.pinCount, 30*small.pinCount)
}
