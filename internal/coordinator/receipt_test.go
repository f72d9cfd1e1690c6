package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge"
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

		catalog := purge.Catalog{ServeDirectory: func(_ context.Context, request *pb.Request) (response *pb.Response, _ error) {
			entry.process.Post(func() { entry.Coordinator.ServeDirectory(request, func(result *pb.Response) { response = result }) })
			cluster.waitUntil(func() bool { return response != nil })
			require.Nil(t, response.Error)
			return response, nil
		}}
		page, err := catalog.List(t.Context(), &pb.ListPurgesRequest{})
		require.NoError(t, err)
		require.Len(t, page.Purges, 1, "moment %d", moment)
		require.Equal(t, written.PurgeId, page.Purges[0].Id)
		successor, _ := cluster.findLeader("a")
		require.Zero(t, successor.Purges.GetStats().UnpublishedReceiptCount)
	}
}
