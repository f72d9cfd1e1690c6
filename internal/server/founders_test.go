package server_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func newStartContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// growCluster adds nodes, and waits until every shard has five voters.
func growCluster(t *testing.T, cluster *local.Cluster, addedCount int) {
	added, err := cluster.AddNodes(addedCount)
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(newStartContext(t), added...))
	fleet := pb.NewFleetClient(dialNode(t, added[0]))
	require.Eventually(t, func() bool {
		listed, err := fleet.ListShards(t.Context(), &pb.ListShardsRequest{})
		return err == nil && len(listed.Shards) == 2 && !slices.ContainsFunc(listed.Shards, func(shard *pb.ShardInfo) bool {
			replicas := shard.Route.Shard.Replicas
			return len(replicas) != 5 || slices.ContainsFunc(replicas, func(replica *pb.ReplicaDescriptor) bool {
				return replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER
			})
		})
	}, 2*time.Minute, 50*time.Millisecond)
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
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 2})
	growCluster(t, cluster, 3)
	requireRowSurvivesEmptiedFounders(t, cluster, cluster.Nodes[:2])
}

func TestClusterDoesNotGrowBeyondAShortJoinList(t *testing.T) {
	t.Parallel()
	var shortList string
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 2, ConfigureProcess: func(_ *local.Node, process *local.Process) {
		if shortList != "" {
			index := slices.IndexFunc(process.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
			process.Arguments[index] = "--join=" + shortList
		}
	}})
	founders := strings.Join(cluster.GetEndpoints(), ",")
	shortList = founders
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	require.NoError(t, cluster.StartProcess(added[0]))
	waitForPage(t, added[0], "/readyz", http.StatusServiceUnavailable, "restart them with at least 3 addresses")

	shortList = ""
	require.NoError(t, added[0].Kill())
	require.NoError(t, cluster.StartNodes(newStartContext(t), added...))
	require.Eventually(t, func() bool {
		listed, err := pb.NewFleetClient(dialNode(t, cluster.Nodes[0])).ListNodes(t.Context(), &pb.ListNodesRequest{})
		return err == nil && len(listed.Nodes) == 3
	}, time.Minute, 50*time.Millisecond)

	shortList = founders
	require.NoError(t, cluster.Nodes[0].Stop(newStartContext(t)))
	require.NoError(t, cluster.StartProcess(cluster.Nodes[0]))
	require.Eventually(t, func() bool { return cluster.Nodes[0].GetExitError() != nil }, time.Minute, 50*time.Millisecond)
	require.ErrorContains(t, cluster.Nodes[0].GetExitError(), "restart them with at least 3 addresses")
}

func TestEmptiedFoundersWithoutReplicasRejoinTheirCluster(t *testing.T) {
	t.Parallel()
	const founderCount = 3
	cluster := localtest.StartCluster(t, local.Options{NodeCount: founderCount})
	growCluster(t, cluster, 5)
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
			index := slices.IndexFunc(process.Arguments, func(argument string) bool { return strings.HasPrefix(argument, "--join=") })
			process.Arguments[index] = "--join=" + node.Address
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
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(filepath.Join(cluster.Nodes[0].DataDirectory, "IDENTITY"))
		return strings.Contains(string(content), `"node_id": 1`)
	}, time.Minute, time.Millisecond)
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
