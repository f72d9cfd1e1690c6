package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func makeUnfencedPurge(span *pb.Span) *pb.WriteRequest {
	return &pb.WriteRequest{RangeDeletes: []*pb.Span{span}, Purge: &pb.PurgeOptions{Seal: true}}
}

func TestUnfencedPurgeIsDroppedOnceItsStreamHasEnded(t *testing.T) {
	t.Parallel()
	for name, endStream := range map[string]func(*testing.T, pb.KeyValue_StreamClient, context.CancelFunc){
		"cancellation": func(_ *testing.T, _ pb.KeyValue_StreamClient, cancel context.CancelFunc) { cancel() },
		"cancellation after the last request": func(t *testing.T, stream pb.KeyValue_StreamClient, cancel context.CancelFunc) {
			require.NoError(t, stream.CloseSend())
			time.Sleep(100 * time.Millisecond) // A cancellation that overtakes the half-close only repeats the case above.
			cancel()
		},
		"malformed message": func(t *testing.T, stream pb.KeyValue_StreamClient, _ context.CancelFunc) {
			malformed := &pb.RequestBatch{}
			malformed.ProtoReflect().SetUnknown([]byte{0xff})
			require.NoError(t, stream.Send(malformed))
		},
	} {
		t.Run(name, func(t *testing.T) { requireDroppedPurge(t, endStream) })
	}
}

func requireDroppedPurge(t *testing.T, endStream func(*testing.T, pb.KeyValue_StreamClient, context.CancelFunc)) {
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	connection := dialNode(t, cluster.Nodes[0])
	service, purges := pb.NewKeyValueClient(connection), pb.NewPurgesClient(connection)
	abandoned, awaited := pb.NewSpan(keyspan.FromPrefix([]byte("a/"))), pb.NewSpan(keyspan.FromPrefix([]byte("b/")))
	for _, node := range cluster.Nodes[1:] { // Without a quorum, the first node cannot fix a fence.
		require.NoError(t, node.Kill())
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := service.Stream(ctx)
	require.NoError(t, err)
	requests := []*pb.Request{{Tag: 1, Write: makeUnfencedPurge(abandoned)}, {Tag: 2, GetRoute: &pb.GetRouteRequest{}}}
	require.NoError(t, stream.Send(&pb.RequestBatch{Requests: requests}))
	_, err = stream.Recv() // The node has started the purge.
	require.NoError(t, err)
	endStream(t, stream, cancel)
	for err == nil {
		_, err = stream.Recv()
	}
	// gRPC has now queued any RST_STREAM, so the node reads it before a later call on the same connection.
	barrier, err := service.Stream(t.Context())
	require.NoError(t, err)
	require.NoError(t, barrier.Send(&pb.RequestBatch{Requests: requests[1:]}))
	_, err = barrier.Recv()
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes[1:]...))

	stream, err = service.Stream(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		if stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Write: makeUnfencedPurge(awaited)}}}) != nil {
			return false
		}
		batch, err := stream.Recv()
		return err == nil && batch.Responses[0].Error == nil
	}, 2*time.Minute, 10*time.Millisecond)
	listed, err := purges.ListSeals(t.Context(), &pb.ListSealsRequest{Span: pb.NewSpan(keyspan.Span{})})
	require.NoError(t, err)
	require.Len(t, listed.Seals, 1)
	require.Equal(t, awaited.Start, listed.Seals[0].Start)
}

func TestUnaryPurgeWithoutAFenceReversesNoRemovalAfterItsID(t *testing.T) {
	t.Parallel()
	connection := dialNode(t, localtest.StartCluster(t, local.Options{}).Nodes[0])
	service, span := pb.NewKeyValueClient(connection), pb.NewSpan(keyspan.FromPrefix([]byte("a/")))
	write := makeUnfencedPurge(span)
	write.Id = &pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(time.Now()))}
	_, err := pb.NewPurgesClient(connection).RemoveSeal(t.Context(), &pb.SealRequest{Span: span})
	require.NoError(t, err)
	_, err = service.Write(t.Context(), write)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_ABORTED, pb.GetErrorCode(err))
	_, err = service.Write(t.Context(), &pb.WriteRequest{SealChange: &pb.SealChange{Span: span}, Mutations: []*pb.Mutation{{Key: []byte("b")}}})
	require.ErrorContains(t, err, "only nodes may set it")
	_, err = service.Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("a/1")}}})
	require.NoError(t, err)
}
