package cli

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// divergedAdmin reports a shard, and a directory, of which one replica has other rows.
type divergedAdmin struct {
	pb.UnimplementedAdminServer
}

func (divergedAdmin) GetNodeStatus(context.Context, *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{}, nil
}

func (divergedAdmin) Verify(request *pb.VerifyRequest, stream grpc.ServerStreamingServer[pb.ShardVerification]) error {
	directory := &pb.ShardVerification{ShardId: 1, Replicas: []*pb.ReplicaDigest{{NodeId: 1, Hash: []byte{0xcc}}, {NodeId: 2, Hash: []byte{0xdd}}}}
	if request.IncludeDirectory {
		defer func() { _ = stream.Send(directory) }()
	}
	return stream.Send(&pb.ShardVerification{ShardId: 2, Replicas: []*pb.ReplicaDigest{
		{NodeId: 1, Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "down")},
		{NodeId: 2, Hash: []byte{0xaa}, RowCount: 3},
		{NodeId: 3, Hash: []byte{0xbb}, RowCount: 3},
		{NodeId: 4, Hash: []byte{0xaa}, RowCount: 3},
	}})
}

func TestVerifyFailsIfReplicasDiffer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterAdminServer(server, divergedAdmin{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	stdout := commandRunner{t, []string{"--endpoints", listener.Addr().String()}}.requireExit(exitCheckFailed, "verify").stdout
	require.Regexp(t, `(?s)^INCONSISTENT.*2 +1 +not read: down.*2 +3 +3 rows, hash bb.*1 +2 +0 rows, hash dd`, stdout)
}
