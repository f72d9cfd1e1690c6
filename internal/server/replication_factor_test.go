package server_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func rebootNodes(t *testing.T, cluster *local.Cluster) {
	require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
}

func TestClusterOfOneNodeAdmitsNoOtherWithAnyJoinList(t *testing.T) {
	t.Parallel()
	var joinAddresses string
	configureProcess := func(_ *local.Node, process *local.Process) {
		if joinAddresses != "" {
			setJoinAddresses(process, joinAddresses)
		}
	}
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, ConfigureProcess: configureProcess})
	other := localtest.StartCluster(t, local.Options{NodeCount: 1, ConfigureProcess: configureProcess})
	node, key := cluster.Nodes[0], []byte("key")
	_, err := pb.NewKeyValueClient(dialNode(t, node)).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}})
	require.NoError(t, err)
	_, err = cluster.AddNodes(1)
	require.ErrorContains(t, err, "admits no second node")

	emptyNodes(t, other, other.Nodes...)
	rebootNodes(t, cluster)
	joinAddresses = node.Address + "," + other.Nodes[0].Address
	require.NoError(t, cluster.StartNodes(newStartContext(t), node))
	require.ErrorContains(t, other.StartNodes(newStartContext(t), other.Nodes...), "admits no second node")
	response, err := pb.NewKeyValueClient(dialNode(t, node)).Get(t.Context(), &pb.GetRequest{Key: key})
	require.NoError(t, err)
	require.NotNil(t, response.Row)
}

func TestClusterKeepsItsReplicationFactorAsNodesAreAdded(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 4})
	options := local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), NodeCount: 5, ReplicationFactor: 5}
	rebootNodes(t, cluster)
	_, err := local.Open(options)
	require.ErrorContains(t, err, "keeps its replication factor")
	options.ReplicationFactor = 0
	cluster = localtest.StartCluster(t, options)
	actual, err := pb.NewAdminClient(dialNode(t, cluster.Nodes[4])).GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 3, actual.ReplicationFactor)
	require.Empty(t, actual.Warnings)
}

func TestFoundingRefusesAReplicationFactorThatTheJoinListDoesNotPermit(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 3, MemoryBytes: 3 * 256 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	startWaitingFounders(t, cluster)
	client := pb.NewFormationClient(dialNode(t, cluster.Nodes[0]))
	for replicationFactor, expected := range map[uint32]codes.Code{
		0: codes.FailedPrecondition, 1: codes.FailedPrecondition, 2: codes.InvalidArgument, 5: codes.FailedPrecondition, 7: codes.InvalidArgument,
	} {
		_, err := client.GetFounders(t.Context(), &pb.GetFoundersRequest{ReplicationFactor: replicationFactor})
		require.Equal(t, expected, status.Code(err), "factor %d: %v", replicationFactor, err)
	}
	founders, err := client.GetFounders(t.Context(), &pb.GetFoundersRequest{ReplicationFactor: 3})
	require.NoError(t, err)
	for tokenCount, expected := range []codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.InvalidArgument} {
		_, err = client.CreateCluster(t.Context(), &pb.CreateClusterRequest{Tokens: founders.Tokens[:tokenCount]})
		require.Equal(t, expected, status.Code(err), "%d tokens: %v", tokenCount, err)
	}
}
