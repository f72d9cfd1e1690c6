package cli

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
)

// fakeMember answers every call of its cluster with an empty message.
type fakeMember struct {
	// ancestry ends with the cluster's own ID. nextAncestry, unless nil, replaces it at the first call other than GetRoutes.
	ancestry, nextAncestry []uint64
	// callCount omits GetRoutes.
	callCount atomic.Int64
}

func (member *fakeMember) serveCall(_ any, stream grpc.ServerStream) error {
	ancestry := member.ancestry
	if member.nextAncestry != nil && member.callCount.Load() > 0 {
		ancestry = member.nextAncestry
	}
	lastIndex := len(ancestry) - 1
	own := recipient.Identity{ClusterID: identity.ClusterID(ancestry[lastIndex])}
	if failure := recipient.CheckCall(stream.Context(), own); failure != nil {
		return failure
	}
	if method, _ := grpc.MethodFromServerStream(stream); method == pb.KeyValue_GetRoutes_FullMethodName {
		return stream.SendMsg(&pb.GetRoutesResponse{
			ApiVersion: pb.APIVersion, ClusterId: ancestry[lastIndex], PredecessorClusterIds: ancestry[:lastIndex],
		})
	}
	member.callCount.Add(1)
	return stream.SendMsg(&pb.Fence{})
}

func startFakeMembers(t *testing.T, members ...*fakeMember) commandRunner {
	var endpoints []string
	for _, member := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer(grpc.UnknownServiceHandler(member.serveCall))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		endpoints = append(endpoints, listener.Addr().String())
	}
	return commandRunner{t, []string{"--endpoints", strings.Join(endpoints, ",")}}
}

func TestCommandEndsWhenARecoveryReplacesItsCluster(t *testing.T) {
	t.Parallel()
	for _, arguments := range []string{"purge settings --max-shards 5", "purge wait job"} {
		member := &fakeMember{ancestry: []uint64{7}, nextAncestry: []uint64{7, 8}}
		result := startFakeMembers(t, member).requireExit(exitOutcomeUnknown, strings.Fields(arguments)...)
		require.Contains(t, result.stderr, "cluster 8 is the successor of cluster 7")
		require.EqualValues(t, 1, member.callCount.Load(), "the successor served a call of %q", arguments)
	}
}

// A command ignores an endpoint that answers a second after the first, so this test and the next do not run beside the clusters of others.
func TestCommandBeginsOnTheLatestSuccessor(t *testing.T) {
	members := []*fakeMember{{ancestry: []uint64{7, 8}}, {ancestry: []uint64{7, 8, 9}}, {ancestry: []uint64{7}}}
	startFakeMembers(t, members...).requireExit(exitSuccess, "hold", "list")
	require.Zero(t, members[0].callCount.Load()+members[2].callCount.Load())
	require.Positive(t, members[1].callCount.Load())
}

func TestCommandRefusesTwoSuccessors(t *testing.T) {
	members := []*fakeMember{{ancestry: []uint64{7, 8}}, {ancestry: []uint64{7, 9}}}
	runner := startFakeMembers(t, members...)
	for _, arguments := range []string{"hold list", "put key value"} {
		require.Contains(t, runner.requireExit(exitInvalidInput, strings.Fields(arguments)...).stderr, "two successors of cluster 7")
	}
	require.Zero(t, members[0].callCount.Load()+members[1].callCount.Load())
}
