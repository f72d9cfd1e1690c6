package store

import (
	"fmt"
	"slices"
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

func makeShardKey(index int) string { return fmt.Sprintf("%04d", index) }

// startClusterWithShards has a shard for each makeShardKey below shardCount, which is a multiple of 40.
func startClusterWithShards(t *testing.T, memoryBytes int64, shardCount int) *testCluster {
	const splitKeyCount = 40
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cluster.restartWithHistory(time.Hour)
	for first := shardCount - splitKeyCount; first >= 0; first -= splitKeyCount {
		var keys [][]byte
		var ids []identity.ShardID
		for index := first; index < first+splitKeyCount; index++ {
			keys, ids = append(keys, []byte(makeShardKey(index))), append(ids, identity.ShardID(100+index))
		}
		cluster.world.RunFor(2 * time.Second)
		leader := cluster.waitForLeader()
		cluster.runOperation(leader, func(done func(*pb.Error)) { leader.store.Split(testShardID, keys, ids, done) })
	}
	cluster.world.RunFor(5 * time.Second)
	return cluster
}

// The write buffers stay small, so only the log's limit causes checkpoints.
func TestCheckpointsThatTheLogForcesAreStaggered(t *testing.T) {
	t.Parallel()
	const shardCount, intervalCount, putsPerInterval = 80, 100, 40
	cluster := startClusterWithShards(t, 16<<20, shardCount)
	observed := cluster.waitForLeader().store
	var counts []int64
	for interval := range intervalCount {
		previousCount := observed.engine.GetStats().CheckpointCount
		for index := range putsPerInterval {
			cluster.put(makeShardKey((interval*putsPerInterval+index)%shardCount), "value")
			cluster.world.RunFor(250 * time.Millisecond)
		}
		counts = append(counts, observed.engine.GetStats().CheckpointCount-previousCount)
	}
	t.Log(counts)
	assert.Positive(t, slices.Max(counts))
	assert.Less(t, slices.Max(counts), int64(shardCount/4), "checkpoints in 10 s")
	assert.LessOrEqual(t, observed.log.GetBytes(), observed.Scheduler.LogBytes*5/4)
}

// countCheckpointBurstSteps makes shardCount replicas of one node checkpoint at once, and then compact.
func countCheckpointBurstSteps(t *testing.T, shardCount int) *countingReplicaSet {
	const tableCount = 4
	cluster := startClusterWithShards(t, 256<<20, shardCount)
	observed := cluster.waitForLeader().store
	compactionCount := observed.Scheduler.CompactionCount
	observed.Scheduler.CompactionCount, observed.Scheduler.MergeFanIn = 0, tableCount
	for round := range tableCount + 1 {
		for index := range shardCount {
			cluster.put(makeShardKey(index), "value")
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
