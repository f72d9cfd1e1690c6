package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
)

func TestTombstonesAreCheckpointedAndReduceTheOtherBudgets(t *testing.T) {
	const memoryBytes, tombstoneCount = 128 << 20, 50_000
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff := cluster.put("a", "value")
	request := cluster.makePut("a", "")
	request.Write.Mutations, request.Write.Cutoff = nil, cutoff
	for index := range tombstoneCount {
		request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "tenant/%08d", index))))
	}
	cluster.world.RunFor(time.Second)
	leader := cluster.waitForLeader()
	checkpointCount := leader.store.GetStats().Replicas.Checkpoints
	require.Nil(t, cluster.sendToLeader(request).Error)
	cluster.world.RunFor(3 * time.Second)
	require.Equal(t, checkpointCount+1, leader.store.GetStats().Replicas.Checkpoints)
	for _, node := range cluster.nodes {
		stats, budgets := node.store.GetStats(), DivideMemory(memoryBytes)
		require.InEpsilon(t, 220*tombstoneCount, stats.TombstoneBytes, 0.25)
		require.Positive(t, stats.ResultBytes)
		stateBytes := stats.TombstoneBytes + stats.ResultBytes
		require.Equal(t, budgets.WriteBufferBytes+budgets.BlockCacheBytes/8-stateBytes, node.store.Scheduler.GetBufferBudget())
		require.GreaterOrEqual(t, stats.Engine.CacheBytes, budgets.BlockCacheBytes/8)
	}
}

func TestTombstonesOfSmallPurgesStayWithinTheNodesMemory(t *testing.T) {
	const memoryBytes, purgeCount, spansPerPurge, boundBytes = 2 << 20, 60, 16, 2 << 10
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	for purgeIndex := range purgeCount {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		for spanIndex := range spansPerPurge {
			key := fmt.Appendf(nil, "tenant/%d/%d/%s", purgeIndex, spanIndex, makeIncompressibleValue(boundBytes))
			request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(key)))
		}
		if failure := cluster.sendRequest(leader, request, 5*time.Second).Error; failure != nil {
			require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
		}
		cluster.world.RunFor(200 * time.Millisecond)
	}
	require.Less(t, leader.store.GetStats().TombstoneBytes, int64(memoryBytes/2))
}

func TestReservesOfManyUsersStayWithinTheNodesMemory(t *testing.T) {
	const memoryBytes, userCount = 2 << 20, 200
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	var failure *pb.Error
	for index := range userCount {
		request, key := cluster.makePut("a", ""), fmt.Appendf(nil, "%d/%s", index, makeIncompressibleValue(4<<10))
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		request.Write.RangeDeletes = []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}
		request.Write.Purge = &pb.PurgeOptions{Principal: fmt.Sprint("user", index)}
		failure = cluster.sendRequest(leader, request, 5*time.Second).Error
	}
	cluster.world.RunFor(time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.GetCode())
	require.Less(t, leader.store.GetStats().TombstoneBytes, int64(memoryBytes*6/10))
}

func TestResultsOfSingleUseClientsStayWithinTheirBudget(t *testing.T) {
	const memoryBytes, writesPerSecond, secondCount = 2 << 20, 50, 200
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	leader := cluster.waitForLeader()
	var requests []*pb.Request
	for range secondCount {
		for range writesPerSecond {
			request := cluster.makePut("a", "value")
			request.Write.Id.ClientId = uint64(1000 + len(requests))
			require.Nil(t, cluster.sendRequest(leader, request, 5*time.Second).Error)
			requests = append(requests, request)
		}
		cluster.world.RunFor(time.Second)
		require.Less(t, leader.store.GetStats().ResultBytes, int64(memoryBytes/4))
		earlier := requests[max(len(requests)-60*writesPerSecond, 0)]
		require.Nil(t, cluster.sendRequest(leader, earlier, time.Second).Error, "the results of 60 s fit in the budget")
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, cluster.sendRequest(leader, requests[0], time.Second).Error.GetCode())
	latest, retry := cluster.put("a", "other"), cluster.sendRequest(leader, requests[len(requests)-10*writesPerSecond], time.Second)
	require.Nil(t, retry.Error)
	require.Less(t, retry.Write.CommitTimestamp, latest, "a recent write keeps its result")
}

// removeTombstoneBudget lets a test of full disks write more tombstones than its nodes' small memory admits, until they restart.
func (cluster *testCluster) removeTombstoneBudget() {
	for _, node := range cluster.nodes {
		node.store.Scheduler.Budgets.TombstoneBytes = 0
		node.store.FindReplica(testShardID).SetMemoryLimits(replica.MemoryLimits{})
	}
}
