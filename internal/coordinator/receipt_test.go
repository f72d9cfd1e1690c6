package coordinator_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

// The home's leader and one more node die at moments that are spread over the receipt's publication.
func TestReceiptReachesTheDirectoryThroughLeaderFailures(t *testing.T) {
	for moment := range interruptionCount {
		cluster := startCluster(t, uint64(moment), "g")
		leader, _ := cluster.findLeader("a")
		second := cluster.getNextNode(leader)
		entry, startTime := cluster.getNextNode(second), cluster.world.GetMonotonicTime()
		span := &pb.Span{Start: []byte("a"), End: []byte{"cz"[moment%2]}}
		written := cluster.requireSuccess(leader, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{span}}}).Write
		cluster.world.RunFor((cluster.world.GetMonotonicTime() - startTime) * time.Duration(moment) / 8)
		leader.process.Kill()
		second.process.Kill()
		cluster.world.RunFor(20 * time.Second)

		page := cluster.listReceipts(t, entry)
		require.Len(t, page.Purges, 1, "moment %d", moment)
		require.Equal(t, written.PurgeId, page.Purges[0].Id)
		successor, _ := cluster.findLeader("a")
		require.Zero(t, successor.Purges.GetStats().UnpublishedReceiptCount)
	}
}

func (cluster *testCluster) listReceipts(t *testing.T, entry *testNode) *pb.ListPurgesResponse {
	var worldMutex sync.Mutex // A list reads concurrently.
	catalog := receipt.Catalog{ServeSystem: func(_ context.Context, request *pb.Request) (response *pb.Response, _ error) {
		worldMutex.Lock()
		defer worldMutex.Unlock()
		entry.process.Post(func() { entry.Coordinator.ServeSystem(request, func(result *pb.Response) { response = result }) })
		cluster.waitUntil(func() bool { return response != nil })
		require.Nil(t, response.Error)
		return response, nil
	}}
	page, err := catalog.List(t.Context(), &pb.ListPurgesRequest{})
	require.NoError(t, err)
	return page
}

// The home's leader loses power as it acknowledges a purge. An import that listed the receipts at
// that moment, without waiting, would restore the purged rows.
func TestWaitForReceiptsCoversEveryAcknowledgedPurge(t *testing.T) {
	missedCount := 0
	for seed := range uint64(8) {
		cluster := startCluster(t, seed, "g")
		leader, _ := cluster.findLeader("h")
		entry := cluster.getNextNode(leader)
		span := &pb.Span{Start: []byte("h"), End: []byte("i")}
		cluster.requireSuccess(leader, &pb.Request{Write: &pb.WriteRequest{RangeDeletes: []*pb.Span{span}}})
		leader.process.PowerOff()
		missedCount += 1 - len(cluster.listReceipts(t, entry).Purges)

		var results []*pb.Error
		entry.process.Post(func() {
			entry.Coordinator.WaitForReceipts(func(failure *pb.Error) { results = append(results, failure) })
		})
		cluster.waitUntil(func() bool { return len(results) > 0 })
		require.Equal(t, []*pb.Error{nil}, results)
		require.Len(t, cluster.listReceipts(t, entry).Purges, 1, "seed %d", seed)
	}
	require.NotZero(t, missedCount, "no receipt was late, so the wait was not tested")
}
