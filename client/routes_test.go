package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

func TestCachedRouteOutlastsTheReceiveBuffer(t *testing.T) {
	expected := &pb.Route{LeaderNodeId: 1, Term: 1, Shard: &pb.ShardDescriptor{
		Id: 2, Generation: 1, Start: []byte("b"), End: []byte("d"), Lineage: []*pb.ShardRecovery{{ShardStart: []byte("a")}},
	}}
	encoded, err := proto.Marshal(&pb.ResponseBatch{Responses: []*pb.Response{{Error: &pb.Error{Routes: []*pb.Route{expected}}}}})
	require.NoError(t, err)
	batch := receivedBatch{buffer: encoded}
	require.NoError(t, batch.decodeBuffer())
	client := &Client{routes: routing.NewCache(), monitor: &monitor{}}
	client.updateRoutes(nil, batch.Responses[0].Error.Routes)
	clear(batch.buffer)
	require.EqualExportedValues(t, expected, client.routes.Find([]byte("c")))
}

// A user who has lost the role monitor gets routes without lineages.
func TestRouteWithoutALineageReplacesOneOfALowerGeneration(t *testing.T) {
	client := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response { return nil }).dial(t, Options{})
	const recoveredGeneration = 1 << 40
	for _, update := range []struct {
		generation, expectedGeneration uint64
		lineage                        []*pb.ShardRecovery
	}{
		{recoveredGeneration, recoveredGeneration, []*pb.ShardRecovery{{Epoch: 1}}},
		{recoveredGeneration - 1, recoveredGeneration, nil},
		{recoveredGeneration + 1, recoveredGeneration + 1, nil},
		{recoveredGeneration, recoveredGeneration, []*pb.ShardRecovery{{Epoch: 1}}}, // The last one may have been given up.
	} {
		client.updateRoutes(client.binding.Load(), []*pb.Route{{Shard: &pb.ShardDescriptor{Id: 2, Generation: update.generation, Lineage: update.lineage}}})
		client.routeMutex.RLock()
		actual := client.routes.Find([]byte("c")).Shard.Generation
		client.routeMutex.RUnlock()
		require.Equal(t, update.expectedGeneration, actual)
	}
}
