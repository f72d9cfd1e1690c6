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
