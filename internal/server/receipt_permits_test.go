package server_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestCallsThatWaitForReceiptsHoldNoPermit(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 5, Settings: []string{"--disable-balancing=true"}})
	added, err := cluster.AddNodes(3)
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(t.Context(), added...))
	connection := dialNode(t, cluster.Nodes[0])
	fleet, purges := pb.NewFleetClient(connection), pb.NewPurgesClient(connection)
	// Only the data shard loses its quorum.
	for index, node := range added {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			listed, err := fleet.ListShards(t.Context(), &pb.ListShardsRequest{})
			require.NoError(collect, err)
			require.Len(collect, listed.Shards, 2)
			shard := listed.Shards[1].Route.Shard
			if shard.FindReplica(cluster.Nodes[index].ID) != nil {
				_, err = fleet.MoveReplica(t.Context(), &pb.MoveReplicaRequest{ShardId: shard.Id, FromNodeId: uint32(cluster.Nodes[index].ID), ToNodeId: uint32(node.ID)})
				collect.Errorf("the move is unfinished: %v", err)
			}
		}, time.Minute, 100*time.Millisecond)
	}
	for _, node := range added {
		require.NoError(t, node.Kill())
	}

	// Each call waits 10 s for the data shard. With permits, the queues would last over two minutes.
	const listCount, lookupCount = 64, 208
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range listCount {
		calls.Go(func() { _, _ = purges.ListPurges(ctx, &pb.ListPurgesRequest{WaitForReceipts: true}) })
	}
	for range lookupCount {
		calls.Go(func() { _, _ = purges.GetPurge(ctx, &pb.GetPurgeRequest{Id: "18f3a9c2d4e5b607-1a2b3c4d"}) })
	}
	time.Sleep(time.Second) // A call that arrives later only weakens the test.
	otherContext, cancelOther := context.WithTimeout(ctx, time.Minute)
	defer cancelOther()
	require.EventuallyWithT(t, func(collect *assert.CollectT) { // The directory may need an election.
		_, err := purges.ListPurges(otherContext, &pb.ListPurgesRequest{})
		assert.NoError(collect, err)
		_, err = purges.GetPurge(otherContext, &pb.GetPurgeRequest{Name: "unknown"})
		assert.Equal(collect, codes.NotFound, status.Code(err), "%v", err)
	}, 70*time.Second, 100*time.Millisecond)
}
