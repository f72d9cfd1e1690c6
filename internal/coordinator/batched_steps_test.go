package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// startBatchingCluster returns a cluster with the shards of "a" and "z", whose nodes run env.PhaseBatch once in batchInterval.
func startBatchingCluster(t *testing.T, batchInterval time.Duration) (cluster *testCluster, homeLeader *testNode) {
	cluster = startCluster(t, 1, "m")
	homeLeader, _ = cluster.findLeader("a")
	cluster.requireSuccess(homeLeader, newPuts("a", "z")) // Logs the bound on the foreign keys.
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		node.process.SetBatchInterval(batchInterval)
	}
	return cluster, homeLeader
}

func (cluster *testCluster) getLeaderReplica(key string) *replica.Replica {
	leader, shardID := cluster.findLeader(key)
	return leader.Store.Voters.FindReplica(shardID)
}

func TestStepsOfPlainCrossShardWritesShareEntries(t *testing.T) {
	const rareWriteCount, writeCount = 10, 20                            // The first writes show the participant that their steps are frequent.
	cluster, homeLeader := startBatchingCluster(t, 300*time.Millisecond) // A tick is 100 ms.
	var homeIndex, participantIndex uint64
	var waits []func() *pb.Response
	for index := range rareWriteCount + writeCount {
		if index == rareWriteCount {
			homeIndex, participantIndex = cluster.getLeaderReplica("a").GetState().AppliedIndex, cluster.getLeaderReplica("z").GetState().AppliedIndex
		}
		waits = append(waits, cluster.startRequest(homeLeader, newPuts(fmt.Sprint("a", index), fmt.Sprint("z", index))))
		cluster.world.RunFor(2 * time.Millisecond)
	}
	for _, waitForResponse := range waits {
		require.Nil(t, waitForResponse().Error)
	}
	cluster.waitUntil(func() bool { return !cluster.getLeaderReplica("a").GetState().HasUnresolvedWrites() })
	// Each step spans at most two batches, and each Decide needs an entry.
	require.LessOrEqual(t, cluster.getLeaderReplica("z").GetState().AppliedIndex-participantIndex, uint64(4))
	require.LessOrEqual(t, cluster.getLeaderReplica("a").GetState().AppliedIndex-homeIndex, uint64(rareWriteCount+writeCount+4))
	require.Len(t, cluster.scanTimestamps(homeLeader), 2*(rareWriteCount+writeCount)+2)
}

func TestBlockedReadDoesNotWaitForTheBatchOfAResolution(t *testing.T) {
	const batchInterval = 400 * time.Millisecond
	blockedCount := 0
	// The read arrives before, with and after the Order.
	for readDelay := time.Duration(0); readDelay < 4*time.Millisecond; readDelay += 200 * time.Microsecond {
		cluster, homeLeader := startBatchingCluster(t, batchInterval)
		participantLeader, _ := cluster.findLeader("z")
		home := cluster.getLeaderReplica("a")
		cluster.startRequest(homeLeader, newPuts("a", "z"))
		cluster.waitUntil(func() bool { return len(home.GetState().Pending) > 0 })
		pendingTimestamp := home.GetHighestLogTimestamp()
		cluster.waitUntil(func() bool { return home.GetHighestLogTimestamp() > pendingTimestamp }) // The Decide is logged.
		cluster.world.RunFor(readDelay)
		startTime := participantLeader.process.GetMonotonicTime()
		read := cluster.requireSuccess(participantLeader, &pb.Request{Get: &pb.GetRequest{Key: []byte("z")}}).Get
		require.Less(t, participantLeader.process.GetMonotonicTime()-startTime, batchInterval/2, "the next batch has run")
		if read.Row.Timestamp > uint64(pendingTimestamp) {
			blockedCount++
		}
	}
	require.NotZero(t, blockedCount)
}

func TestAwaitedStepsWaitOnlyForATick(t *testing.T) {
	const batchInterval, writeCount = 600 * time.Millisecond, 20
	cluster, homeLeader := startBatchingCluster(t, batchInterval)
	participantLeader, _ := cluster.findLeader("z")
	cluster.requireSuccess(participantLeader, newPuts("z"))
	cluster.requireSuccess(participantLeader, newPuts("z")) // A batch interval has just begun.
	for index := range writeCount {
		cluster.startRequest(homeLeader, newPuts("a", fmt.Sprint("z", index)))
		cluster.world.RunFor(2 * time.Millisecond)
	}
	cluster.world.RunFor(batchInterval/2 - writeCount*2*time.Millisecond)
	require.Len(t, cluster.getLeaderReplica("z").GetState().Prepared, writeCount)
}

func TestRarePrepareWaitsForNoTick(t *testing.T) {
	const batchInterval = 600 * time.Millisecond // A tick is 200 ms.
	cluster, homeLeader := startBatchingCluster(t, batchInterval)
	participantLeader, _ := cluster.findLeader("z")
	cluster.requireSuccess(participantLeader, newPuts("z"))
	cluster.requireSuccess(participantLeader, newPuts("z")) // A batch interval has just begun.
	cluster.startRequest(homeLeader, newPuts("a", "z"))
	cluster.world.RunFor(batchInterval / 10)
	require.NotEmpty(t, cluster.getLeaderReplica("z").GetState().Prepared)
}

func TestDecisionJoinsTheBatchOfItsWrite(t *testing.T) {
	const batchInterval = 600 * time.Millisecond
	cluster, homeLeader := startBatchingCluster(t, batchInterval)
	cluster.requireSuccess(homeLeader, newPuts("a"))
	cluster.requireSuccess(homeLeader, newPuts("a")) // A batch interval has just begun.
	participantLeader, _ := cluster.findLeader("z")
	require.NotSame(t, homeLeader, participantLeader)
	home, startTime := cluster.getLeaderReplica("a"), cluster.world.GetMonotonicTime()
	startIndex := home.GetState().AppliedIndex
	commit := cluster.requireSuccess(homeLeader, newPuts("a", "z")).Write.CommitTimestamp
	require.Equal(t, startIndex+1, home.GetState().AppliedIndex)
	require.Less(t, cluster.world.GetMonotonicTime()-startTime, batchInterval*5/6)
	require.Equal(t, map[string]uint64{"a": commit, "z": commit}, cluster.scanTimestamps(homeLeader))
}

func TestDecisionIsRefusedWhileItsWriteIsInAnUnappliedEntry(t *testing.T) {
	cluster, homeLeader := startBatchingCluster(t, 0)
	home, request := cluster.getLeaderReplica("a"), newPuts("a", "z")
	request.Write.Id = cluster.newRequestID()
	decide := &shardpb.Command{Kind: &shardpb.Command_Decide{Decide: &shardpb.Decide{Id: request.Write.Id, Commit: true}}}
	startTimestamp := home.GetHighestLogTimestamp()
	waitForResponse := cluster.startRequest(homeLeader, request)
	cluster.waitUntil(func() bool { return home.GetHighestLogTimestamp() > startTimestamp })
	var failure *pb.Error
	homeLeader.process.Post(func() { home.Propose(decide, func(result shard.Result) { failure = result.Error }) })
	require.Nil(t, waitForResponse().Error)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, failure.GetCode())
}
