package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestTombstonesStayWithinTheNodesMemory(t *testing.T) {
	const memoryBytes, purgeCount, spansPerPurge, boundBytes = 2 << 20, 20, 50, 2 << 10
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	makePurge := func(spanCount int) *pb.Request {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff, request.Write.LowestUnansweredSequence = nil, cutoff, 0
		for spanIndex := range spanCount {
			key := fmt.Appendf(nil, "tenant/%d/%d/%s", request.Write.Id.Sequence, spanIndex, makeIncompressibleValue(boundBytes))
			request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(key)))
		}
		return request
	}
	sendPurge := func(request *pb.Request) *pb.Error { return cluster.sendRequest(leader, request, 5*time.Second).Error }
	first := makePurge(spansPerPurge)
	require.Nil(t, sendPurge(first))
	var failure *pb.Error
	for purgeIndex := range purgeCount {
		if failure = sendPurge(makePurge(spansPerPurge)); failure != nil {
			require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.Code, "purge %d: %s", purgeIndex, failure.Message)
		}
		cluster.world.RunFor(200 * time.Millisecond)
	}
	require.Less(t, leader.store.GetStats().TombstoneBytes, int64(memoryBytes))
	require.NotNil(t, failure, "the last purge exceeds the budget")
	require.Nil(t, sendPurge(first), "a retry gets the stored result")
	require.Nil(t, sendPurge(makePurge(16)), "a small purge has its own reserve")

	cluster.world.RunFor(time.Minute) // The tombstones are dropped by the erasure deadline.
	cutoff = cluster.put("a", "value")
	require.Nil(t, sendPurge(makePurge(spansPerPurge)))
}

func TestSmallPurgesOfOneTenantDoNotBlockAnotherTenantsLargePurge(t *testing.T) {
	const memoryBytes, neighborPurgeCount, boundBytes = 13 << 20, 60, 2 << 10
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	sendPurge := func(tenant string, spanCount, suffixBytes int) *pb.Error {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		for spanIndex := range spanCount {
			key := fmt.Appendf(nil, "%s/%d/%d/%s", tenant, request.Write.Id.Sequence, spanIndex, makeIncompressibleValue(suffixBytes))
			request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(key)))
		}
		failure := cluster.sendRequest(leader, request, 5*time.Second).Error
		cluster.world.RunFor(200 * time.Millisecond)
		return failure
	}
	require.Nil(t, sendPurge("beta", 17, 0))
	for index := range neighborPurgeCount {
		const minAcceptedCount = 20
		failure := sendPurge("acme", 16, boundBytes)
		require.True(t, failure == nil || index >= minAcceptedCount && failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED, failure)
	}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_OVERLOADED, sendPurge("acme", 16, boundBytes).GetCode())
	require.Nil(t, sendPurge("beta", 17, 0))
	require.Nil(t, sendPurge("beta", 16, 0), "a small purge has its own reserve")
	require.Nil(t, sendPurge("beta", 2000, 0), "small purges have their own accounts")
	require.ErrorContains(t, sendPurge("acme", 50, boundBytes), "50 range deletes, above the limit of 16", "both tenants are one user")
	require.Nil(t, sendPurge("beta", 500, 0), "short bounds are exempt")
}

func TestPurgesOfShortSpansStayWithinTheNodesMemory(t *testing.T) {
	const memoryBytes, purgeCount = 2 << 20, 40
	cluster := startTestClusterWithMemory(t, 5, memoryBytes)
	cutoff, leader := cluster.put("a", "value"), cluster.waitForLeader()
	sendPurge := func(spanCount int) *pb.Error {
		request := cluster.makePut("a", "")
		request.Write.Mutations, request.Write.Cutoff = nil, cutoff
		for spanIndex := range spanCount {
			prefix := fmt.Appendf(nil, "tenant-%05d/channel-%04d/", request.Write.Id.Sequence, spanIndex)
			request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromPrefix(prefix)))
		}
		failure := cluster.sendRequest(leader, request, 5*time.Second).Error
		cluster.world.RunFor(100 * time.Millisecond)
		return failure
	}
	// Smaller purges pass after the refusal of larger ones, but only up to their own reserve.
	for _, spanCount := range []int{500, 100, 17} {
		require.Nil(t, sendPurge(spanCount))
		var failure *pb.Error
		for range purgeCount {
			failure = sendPurge(spanCount)
		}
		require.ErrorContains(t, failure, "above the limit of 16", "%d spans", spanCount)
	}
	require.Less(t, leader.store.GetStats().TombstoneBytes, int64(memoryBytes/2))
	require.Nil(t, sendPurge(16), "a small purge has its own reserve")

	cluster.world.RunFor(time.Minute) // The tombstones are dropped by the erasure deadline.
	cutoff = cluster.put("a", "value")
	require.Nil(t, sendPurge(500))
}
