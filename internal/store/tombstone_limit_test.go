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
	for range purgeCount {
		failure = sendPurge(makePurge(spansPerPurge))
		cluster.world.RunFor(200 * time.Millisecond)
	}
	require.Less(t, leader.store.GetStats().TombstoneBytes, int64(memoryBytes))
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, failure.GetCode())
	require.Nil(t, sendPurge(first), "a retry gets the stored result")
	require.Nil(t, sendPurge(makePurge(16)), "a small purge is exempt")

	cluster.world.RunFor(time.Minute) // The tombstones are dropped by the erasure deadline.
	cutoff = cluster.put("a", "value")
	require.Nil(t, sendPurge(makePurge(spansPerPurge)))
}
