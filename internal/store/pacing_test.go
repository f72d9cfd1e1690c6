package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/diskspace"
)

func TestBacklogOfAReturningFollowerIsReadInSmallSteps(t *testing.T) {
	const entryCount = 5000
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	leader, follower := cluster.waitForLeader(), cluster.listFollowers()[0]
	follower.kill()
	cluster.world.RunFor(time.Second)
	for range entryCount {
		cluster.sendRequest(leader, cluster.makePut("key", "old"), 500*time.Microsecond)
	}
	commitTimestamp := cluster.put("key", "new")

	cluster.startNode(follower)
	getReadCount := func() uint64 { return leader.store.GetStats().Log.CacheMissCount }
	previousCount := getReadCount()
	cluster.waitUntil("the follower has caught up", time.Second, func() bool {
		require.Less(t, getReadCount()-previousCount, uint64(entryCount/3), "entries read within a millisecond")
		previousCount = getReadCount()
		return follower.isVerified()
	})
	require.Greater(t, getReadCount(), uint64(entryCount*9/10))
	cluster.requireValueOnReplica(follower, "key", commitTimestamp, "new")
}

func TestCheckpointsThatReleaseAnOldSegmentAreSpreadOut(t *testing.T) {
	const shardCount = 120
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	cluster.world.RunFor(5 * time.Second)
	leader := cluster.waitForLeader()
	var keys [][]byte
	var shardIDs []identity.ShardID
	for index := range identity.ShardID(shardCount) {
		keys, shardIDs = append(keys, fmt.Appendf(nil, "%03d", index)), append(shardIDs, testShardID+1+index)
	}
	cluster.runOperation(leader, func(done func(*pb.Error)) { leader.store.Split(testShardID, keys, shardIDs, done) })
	for _, key := range keys {
		cluster.put(string(key), "value")
	}
	startTimestamp := hlc.FromTime(cluster.world.GetWallTime())
	cluster.waitUntil("the log is erased", 30*time.Second, func() bool {
		runningCount := 0
		for local := range leader.store.listReplicas() {
			if local.replica.IsCheckpointing() {
				runningCount++
			}
		}
		require.Less(t, runningCount, shardCount*2/3)
		return leader.store.Watermarks.GetErasedThrough() >= startTimestamp
	})
}

type saturatedExecutor struct{ env.Executor }

func (saturatedExecutor) IsSaturated() bool { return true }

func TestCompactionsYieldOnASaturatedNodeUnlessTheyAreUrgent(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	cluster.put("key", "value")
	store := cluster.waitForLeader().store
	getRateMiB := func(backlogMiB int64) float64 {
		store.Scheduler.SweepReplicas(store.options.Loop.GetMonotonicTime())
		return store.Scheduler.ComputeCompactionRate(backlogMiB<<20) / (1 << 20)
	}
	store.Erasure.SetPolicy(cluster.makeGCPolicy(store.options.History, store.options.History+8*12*time.Second))
	require.Equal(t, []float64{32, 150}, []float64{getRateMiB(60), getRateMiB(600)})

	store.Scheduler.Executor = saturatedExecutor{store.options.Executor}
	require.Equal(t, []float64{4, 50}, []float64{getRateMiB(12), getRateMiB(600)})

	store.Disk.RecordDiskUsage(diskspace.Measurement{State: replica.DiskState{RefusesPuts: true}})
	require.EqualValues(t, 150, getRateMiB(600))
	store.Disk.RecordDiskUsage(diskspace.Measurement{})

	store.Erasure.SetReportedErasedThrough(hlc.MaxTimestamp - 1)
	require.EqualValues(t, 150, getRateMiB(600))
}

func TestCompactionsYieldWhileLogWritesAreDelayed(t *testing.T) {
	cluster := startTestClusterWithMemory(t, 5, 256<<20)
	leader := cluster.waitForLeader()
	follower := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node != leader })]
	store := follower.store
	getRateMiB := func() float64 {
		store.Erasure.SetPolicy(cluster.makeGCPolicy(store.options.History, store.options.History+8*12*time.Second))
		store.Scheduler.SweepReplicas(store.options.Loop.GetMonotonicTime())
		return store.Scheduler.ComputeCompactionRate(600<<20) / (1 << 20)
	}
	writeWithLogStalled := func(isStalled bool) {
		follower.process.SetStalled(env.TaskLog, isStalled)
		cluster.put("key", "value")
		cluster.world.RunFor(300 * time.Millisecond)
	}
	writeWithLogStalled(true)
	require.EqualValues(t, 20, getRateMiB())
	for range 3 {
		writeWithLogStalled(false)
	}
	require.EqualValues(t, 150, getRateMiB())

	writeWithLogStalled(true)
	store.Erasure.SetReportedErasedThrough(hlc.MaxTimestamp - 1)
	require.EqualValues(t, 75, getRateMiB(), "a late erasure keeps half of its rate")
}
