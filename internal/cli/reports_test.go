package cli

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// startScriptedNode returns the address of a server that answers each call with the result of answer, or an empty message for nil.
func startScriptedNode(t *testing.T, answer func(method string) (proto.Message, error)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		response, err := answer(method)
		if err != nil {
			return err
		} else if response == nil {
			response = &pb.GetRoutesResponse{ApiVersion: pb.APIVersion}
		}
		return stream.SendMsg(response)
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// startNodeWithView returns the address of a node to which answerCount of five nodes answer.
func startNodeWithView(t *testing.T, answerCount int, isAvailable, isDirectoryAvailable bool) string {
	view := &pb.ClusterStatus{IsAvailable: isAvailable, Directory: &pb.ShardStatus{IsAvailable: isDirectoryAvailable}}
	for index := range 5 {
		if view.Nodes = append(view.Nodes, &pb.NodeStatus{NodeId: uint32(index + 1)}); index >= answerCount {
			view.Nodes[index].Error = "unreachable"
		}
	}
	return startScriptedNode(t, func(method string) (proto.Message, error) {
		if method == pb.Admin_GetClusterStatus_FullMethodName {
			return view, nil
		}
		return nil, nil
	})
}

func TestStatusCheckFailsWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	runner := commandRunner{t, []string{"--endpoints", startNodeWithView(t, 2, true, false)}}
	runner.requireExit(exitUnavailable, "status", "--check")
}

func TestStatusPrefersTheEndpointThatReachesMostNodes(t *testing.T) {
	t.Parallel()
	endpoints := startNodeWithView(t, 1, false, false) + "," + startNodeWithView(t, 4, true, true)
	commandRunner{t, []string{"--endpoints", endpoints}}.requireExit(exitSuccess, "status", "--check")
}

func TestChangeOfRolesNodesOrShardsThatMayHaveTakenEffectHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	fleetCommands := []string{"node decommission 1", "node declare-destroyed 1 --yes", "shard split a", "shard move 2 --from 1 --to 6"}
	allCommands := append([]string{"role assign chat user", "node drain 1", "shard transfer-leader 2 --to 1"}, fleetCommands...)
	for name, test := range map[string]struct {
		commands             []string
		changeCode, listCode codes.Code
		expected             int
	}{
		"unanswered":       {allCommands, codes.Canceled, codes.OK, exitOutcomeUnknown},
		"unavailable":      {allCommands[:2], codes.Unavailable, codes.OK, exitOutcomeUnknown},
		"refused":          {allCommands, codes.PermissionDenied, codes.OK, exitPermissionDenied},
		"failure after it": {fleetCommands, codes.OK, codes.Internal, exitOutcomeUnknown},
		"no change":        {[]string{"role wait"}, codes.Unavailable, codes.OK, exitUnavailable},
	} {
		runner := commandRunner{t, []string{"--endpoints", startScriptedNode(t, func(method string) (proto.Message, error) {
			if strings.Contains(method, "/List") {
				return nil, status.Error(test.listCode, name)
			} else if pb.IsReadOnlyMethod(method) && method != pb.Roles_WaitForRoles_FullMethodName {
				return nil, nil
			}
			return nil, status.Error(test.changeCode, name)
		})}}
		for _, command := range test.commands {
			runner.requireExit(test.expected, strings.Fields(command)...)
		}
	}
}

func TestBlockedDecommissionNamesTheFullNodes(t *testing.T) {
	descriptor := &pb.ShardDescriptor{Id: 2, Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, 1))}}}
	shards := []*pb.ShardInfo{{Route: &pb.Route{Shard: descriptor}, StoredBytes: 100}}
	describe := func(spareBytes uint64) string {
		return describeBlockedShard(shards, []uint32{1}, map[uint32]bool{1: true}, []*pb.NodeInfo{{Id: 2}, {Id: 3, DiskSpareBytes: spareBytes}})
	}
	require.Contains(t, describe(99), "shard 2 does not fit on nodes [2 3]")
	require.Empty(t, describe(101))
}
