package formation

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const longHistoryBytes = pb.MaxMessageBytes + 1

// longHistoryMember answers a join as a member of a cluster with many recoveries does.
type longHistoryMember struct {
	pb.UnimplementedFormationServer
}

func (longHistoryMember) Join(context.Context, *pb.JoinRequest) (*pb.JoinResponse, error) {
	return &pb.JoinResponse{Registration: make([]byte, longHistoryBytes)}, nil
}

func TestJoinAcceptsAHistoryAboveTheLimitOfOtherMessages(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	member := grpc.NewServer()
	pb.RegisterFormationServer(member, longHistoryMember{})
	go func() { _ = member.Serve(listener) }()
	defer member.Stop()
	response, err := requestJoin(t.Context(), nil, listener.Addr().String(), &pb.JoinRequest{})
	require.NoError(t, err)
	require.Equal(t, longHistoryBytes, len(response.Registration))
}
