package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/replica"
)

// The founders return without witnesses on disks from before the cluster grew to five, while the other nodes are down.
func TestFoundersOnDisksFromBeforeGrowthServeNoDeletedRow(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d founders", founderCount), func(t *testing.T) {
			t.Parallel()
			cluster := localtest.StartCluster(t, local.Options{NodeCount: founderCount})
			founders, backupDirectory, key := cluster.Nodes[:founderCount], t.TempDir(), []byte("key")
			getBackupPath := func(node *local.Node) string { return filepath.Join(backupDirectory, fmt.Sprint(node.ID)) }
			writeKey := func(isDelete bool) {
				request := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Delete: isDelete}}}
				_, err := pb.NewKeyValueClient(dialNode(t, founders[0])).Write(t.Context(), request)
				require.NoError(t, err)
			}
			writeKey(false)
			require.NoError(t, cluster.Kill())
			for _, node := range founders {
				require.NoError(t, os.CopyFS(getBackupPath(node), os.DirFS(node.DataDirectory)))
			}
			require.NoError(t, cluster.StartNodes(newStartContext(t), founders...))
			growCluster(t, cluster, 5-founderCount)
			writeKey(true)

			require.NoError(t, cluster.Kill())
			emptyNodes(t, cluster, founders...)
			for _, node := range founders {
				require.NoError(t, errors.Join(os.Rename(getBackupPath(node), node.DataDirectory), cluster.StartProcess(node)))
			}
			var response *pb.GetResponse
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for client := pb.NewKeyValueClient(dialNode(t, founders[0])); response == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				response, _ = client.Get(ctx, &pb.GetRequest{Key: key})
			}
			require.Nil(t, response.GetRow(), "a latest read returned a deleted row")

			require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
			for _, node := range founders {
				response, err := pb.NewKeyValueClient(dialNode(t, node)).Get(t.Context(), &pb.GetRequest{Key: key})
				require.NoError(t, err)
				require.Nil(t, response.Row)
			}
		})
	}
}

func rebootNodes(t *testing.T, cluster *local.Cluster) {
	require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
}

func TestSmallClusterRecoversFromARebootAndAdmitsNoNodeUntilItsListIsLonger(t *testing.T) {
	t.Parallel()
	for _, founderCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%d founders", founderCount), func(t *testing.T) {
			t.Parallel()
			cluster := localtest.StartCluster(t, local.Options{NodeCount: founderCount})
			rebootNodes(t, cluster)
			require.NoError(t, cluster.StartNodes(newStartContext(t), cluster.Nodes...))
			added, err := cluster.AddNodes(1)
			require.NoError(t, err)
			require.NoError(t, cluster.StartProcess(added[0]))
			waitForPage(t, added[0], "/readyz", http.StatusServiceUnavailable, "more addresses in --join")

			rebootNodes(t, cluster)
			require.NoError(t, cluster.StartNodes(newStartContext(t), added...))
			growCluster(t, cluster, 4-founderCount)
		})
	}
}

// restartLocalCluster does what `tidemark local start --nodes nodeCount` does after a reboot.
func restartLocalCluster(t *testing.T, cluster *local.Cluster, nodeCount int) *local.Cluster {
	rebootNodes(t, cluster)
	return localtest.StartCluster(t, local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), NodeCount: nodeCount})
}

func TestLocalClusterGrowsByOneNodeAfterEachReboot(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	for _, nodeCount := range []int{2, 3, 3} {
		cluster = restartLocalCluster(t, cluster, nodeCount)
	}
}

func TestLocalClusterThatGrewWithoutALongerListStartsAfterAReboot(t *testing.T) {
	t.Parallel()
	cluster := restartLocalCluster(t, localtest.StartCluster(t, local.Options{NodeCount: 1}), 2)
	path := filepath.Join(filepath.Dir(cluster.Nodes[0].DataDirectory), "cluster.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	secondAddress := regexp.MustCompile(`,\s*"` + regexp.QuoteMeta(cluster.Nodes[1].Address) + `"`)
	require.Len(t, secondAddress.FindAll(content, -1), 1)
	require.NoError(t, os.WriteFile(path, secondAddress.ReplaceAll(content, nil), 0o600))
	restartLocalCluster(t, cluster, 2)
}

func TestRecoverStartsASoleNodeThatRebootedWithALongerList(t *testing.T) {
	t.Parallel()
	var unusedAddress string
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, ConfigureProcess: func(node *local.Node, process *local.Process) {
		setJoinAddresses(process, node.Address+unusedAddress)
	}})
	node, key := cluster.Nodes[0], []byte("key")
	_, err := pb.NewKeyValueClient(dialNode(t, node)).Write(t.Context(), &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key}}})
	require.NoError(t, err)
	added, err := cluster.AddNodes(1)
	require.NoError(t, err)
	rebootNodes(t, cluster)
	unusedAddress = "," + added[0].Address
	require.NoError(t, cluster.StartProcess(node))

	admin, request := pb.NewAdminClient(dialNode(t, node)), &pb.RecoverRequest{}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := admin.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		require.NoError(collect, err)
		require.Len(collect, status.Shards, 1)
		require.True(collect, status.Shards[0].NeedsRecovery && status.Directory.NeedsRecovery)
		require.Contains(collect, status.Shards[0].Explanation, replica.WaitReasonPossibleGrowth)
		request.Permits = []*pb.RecoveryPermit{status.Directory.RecoveryPermit, status.Shards[0].RecoveryPermit}
	}, time.Minute, 20*time.Millisecond)
	_, err = admin.Recover(t.Context(), request)
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilAvailable(newStartContext(t)))
	response, err := pb.NewKeyValueClient(dialNode(t, node)).Get(t.Context(), &pb.GetRequest{Key: key})
	require.NoError(t, err)
	require.NotNil(t, response.Row)
}
