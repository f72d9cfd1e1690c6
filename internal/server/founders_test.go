package server_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func newStartContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func addNodes(t *testing.T, cluster *local.Cluster, addedCount int) {
	added, err := cluster.AddNodes(addedCount)
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(newStartContext(t), added...))
}

// startClusterWithShortList returns five nodes whose --join names only the first founderCount,
// as in a cluster that an earlier release has grown.
func startClusterWithShortList(t *testing.T, founderCount int) *local.Cluster {
	var shortList string
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 5, ConfigureProcess: func(_ *local.Node, process *local.Process) {
		if shortList != "" {
			setJoinAddresses(process, shortList)
		}
	}})
	require.NoError(t, cluster.Stop(newStartContext(t)))
	shortList = strings.Join(cluster.GetEndpoints()[:founderCount], ",")
	require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
	return cluster
}

func setJoinAddresses(process *local.Process, addresses string) {
	index := slices.IndexFunc(process.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
	process.Arguments[index] = "--join=" + addresses
}

func emptyNodes(t *testing.T, cluster *local.Cluster, nodes ...*local.Node) {
	for _, node := range nodes {
		require.NoError(t, errors.Join(node.Kill(), cluster.RemoveWitness(node), os.RemoveAll(node.DataDirectory)))
	}
}

func requireRowSurvivesEmptiedFounders(t *testing.T, cluster *local.Cluster, founders []*local.Node) {
	intact, key := cluster.Nodes[len(founders)], []byte("key")
	_, err := pb.NewKeyValueClient(dialNode(t, intact)).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}})
	require.NoError(t, err)
	emptyNodes(t, cluster, founders...)
	require.NoError(t, cluster.StartNodes(newStartContext(t), founders...))
	require.NoError(t, cluster.WaitUntilAvailable(newStartContext(t)))
	for _, founder := range founders {
		response, err := pb.NewKeyValueClient(dialNode(t, founder)).Get(t.Context(), &pb.GetRequest{Key: key})
		require.NoError(t, err)
		require.NotNil(t, response.Row, "a --join address answers that an acknowledged row is absent")
	}
	require.NoError(t, intact.Kill())
	require.NoError(t, cluster.StartNodes(newStartContext(t), intact))
}

func TestTwoEmptiedFoundersRejoinTheirCluster(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithShortList(t, 2)
	requireRowSurvivesEmptiedFounders(t, cluster, cluster.Nodes[:2])
}

// The only node in --join loses its disk while the other members are down, and starts first.
func TestEmptiedFounderWaitsForItsCluster(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithShortList(t, 1)
	founder, key := cluster.Nodes[0], []byte("key")
	_, err := pb.NewKeyValueClient(dialNode(t, founder)).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}})
	require.NoError(t, err)
	require.NoError(t, cluster.Kill())
	emptyNodes(t, cluster, founder)
	require.NoError(t, cluster.StartProcess(founder))
	require.NoError(t, cluster.CreateIfNew(t.Context()))
	waitForPage(t, founder, "/readyz", http.StatusServiceUnavailable, "tidemark init")

	require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
	require.NoError(t, cluster.WaitUntilAvailable(newStartContext(t)))
	response, err := pb.NewKeyValueClient(dialNode(t, founder)).Get(t.Context(), &pb.GetRequest{Key: key})
	require.NoError(t, err)
	require.NotNil(t, response.Row)
}

func startWaitingFounders(t *testing.T, cluster *local.Cluster) {
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StartProcess(node))
	}
	for _, node := range cluster.Nodes {
		waitForPage(t, node, "/readyz", http.StatusServiceUnavailable, "tidemark init")
	}
}

func TestDelayedOrRepeatedCreationCreatesNothing(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 3, MemoryBytes: 3 * 256 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	startWaitingFounders(t, cluster)
	founders, err := pb.NewFormationClient(dialNode(t, cluster.Nodes[2])).GetFounders(t.Context(),
		&pb.GetFoundersRequest{ReplicationFactor: 3})
	require.NoError(t, err)
	request := &pb.CreateClusterRequest{Tokens: founders.Tokens}

	// Concurrent attempts on all nodes create one cluster.
	clusterIDs := make([]uint64, len(cluster.Nodes))
	var attempts sync.WaitGroup
	for index, node := range cluster.Nodes {
		client := pb.NewFormationClient(dialNode(t, node))
		attempts.Go(func() {
			assert.EventuallyWithT(t, func(collect *assert.CollectT) {
				response, err := client.CreateCluster(t.Context(), request)
				require.NoError(collect, err)
				clusterIDs[index] = response.ClusterId
			}, time.Minute, 20*time.Millisecond)
		})
	}
	attempts.Wait()
	require.NotZero(t, clusterIDs[0])
	require.Equal(t, slices.Repeat(clusterIDs[:1], len(clusterIDs)), clusterIDs)
	require.NoError(t, cluster.WaitUntilReady(newStartContext(t), cluster.Nodes...))
	_, err = pb.NewFormationClient(dialNode(t, cluster.Nodes[1])).GetFounders(t.Context(), &pb.GetFoundersRequest{})
	require.Equal(t, codes.AlreadyExists, status.Code(err), err)

	require.NoError(t, cluster.Kill())
	emptyNodes(t, cluster, cluster.Nodes...)
	startWaitingFounders(t, cluster)
	for _, node := range cluster.Nodes {
		_, err = pb.NewFormationClient(dialNode(t, node)).CreateCluster(t.Context(), request)
		require.Equal(t, codes.FailedPrecondition, status.Code(err), err)
		require.NoFileExists(t, filepath.Join(node.DataDirectory, "IDENTITY"))
	}
}

func TestEmptiedFoundersWithoutReplicasRejoinTheirCluster(t *testing.T) {
	t.Parallel()
	const founderCount = 3
	cluster := localtest.StartCluster(t, local.Options{NodeCount: founderCount})
	addNodes(t, cluster, 5)
	fleet := pb.NewFleetClient(dialNode(t, cluster.Nodes[founderCount]))
	for index := range uint32(founderCount) {
		require.Eventually(t, func() bool {
			// This is refused until the directory has a report from every node.
			_, _ = fleet.SetNodeState(t.Context(), &pb.SetNodeStateRequest{NodeId: index + 1, State: pb.NodeState_NODE_STATE_DECOMMISSIONING})
			listed, err := fleet.ListNodes(t.Context(), &pb.ListNodesRequest{})
			return err == nil && len(listed.Nodes) > founderCount && listed.Nodes[index].State == pb.NodeState_NODE_STATE_DECOMMISSIONED
		}, 2*time.Minute, 100*time.Millisecond)
	}
	requireRowSurvivesEmptiedFounders(t, cluster, cluster.Nodes[:founderCount])
}

func TestNodeAtTheAddressOfAMemberFoundsNoCluster(t *testing.T) {
	t.Parallel()
	var joinsItself bool
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, ConfigureProcess: func(node *local.Node, process *local.Process) {
		if joinsItself {
			setJoinAddresses(process, node.Address)
		}
	}})
	node := cluster.Nodes[0]
	emptyNodes(t, cluster, node)
	joinsItself = true
	require.NoError(t, cluster.StartProcess(node))
	waitForPage(t, node, "/readyz", http.StatusServiceUnavailable, "expects a member at this address")
}

func TestFormationSurvivesCrashesOfFounders(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), MemoryBytes: 5 * 256 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StartProcess(node))
	}
	require.NoError(t, cluster.CreateIfNew(newStartContext(t)))
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
	for index, node := range cluster.Nodes {
		require.EqualValues(t, index+1, node.ID)
	}
}

func TestProbeOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	_, err := pb.NewFormationClient(dialNode(t, cluster.Nodes[0])).Probe(t.Context(), &pb.ProbeRequest{})
	require.ErrorContains(t, err, "stop all nodes")
}
