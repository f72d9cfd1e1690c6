package cli

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestInitNeedsAnAdminAndEveryFounder(t *testing.T) {
	t.Parallel()
	certsDirectory := filepath.Join(t.TempDir(), "certs")
	runner := commandRunner{t, []string{"--certs-dir", certsDirectory}}
	for _, arguments := range [][]string{{"create-ca"}, {"create-node", "127.0.0.1"}, {"create-client", "admin"}, {"create-client", "app"}} {
		runner.requireExit(exitSuccess, append([]string{"cert"}, arguments...)...)
	}
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 3, MemoryBytes: 3 * 256 << 20, CertsDirectory: certsDirectory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	runner.globalArguments = append(runner.globalArguments, "--endpoints", cluster.Nodes[1].Address)

	require.NoError(t, cluster.StartProcess(cluster.Nodes[1]))
	require.NoError(t, cluster.StartProcess(cluster.Nodes[2]))
	runner.requireExit(exitPermissionDenied, "init", "--user", "app", "--timeout", "2m")
	runner.requireExit(exitUnavailable, "init", "--replicas", "3", "--timeout", "200ms")
	require.NoError(t, cluster.StartProcess(cluster.Nodes[0]))
	require.Contains(t, runner.requireExit(exitSuccess, "init", "--replicas", "3", "--timeout", "2m").stdout, "Created cluster")

	require.NoError(t, cluster.WaitUntilReady(t.Context(), cluster.Nodes...))
	runner.requireExit(exitSuccess, "put", "key", "value")
	require.Contains(t, runner.requireExit(exitPreconditionFailed, "init").stderr, "already belongs to cluster")
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

func TestLocalClusterRestartsWithADecommissionedNode(t *testing.T) {
	t.Parallel()
	options := local.Options{Directory: t.TempDir(), NodeCount: 6}
	cluster := localtest.StartCluster(t, options)
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	// This is refused until the directory has a report from every node.
	require.Eventually(t, func() bool {
		return runner.runWithInput("", "node", "decommission", "1").exitCode == exitSuccess
	}, 3*time.Minute, 100*time.Millisecond)
	require.NoError(t, cluster.Kill())

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := local.Start(ctx, options)
	require.NoError(t, err)
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

func TestClusterSurvivesACrashRightAfterInit(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(local.Options{Directory: t.TempDir(), NodeCount: 3, MemoryBytes: 3 * 256 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	for _, node := range cluster.Nodes {
		require.NoError(t, cluster.StartProcess(node))
	}
	runner := commandRunner{t, []string{"--endpoints", strings.Join(cluster.GetEndpoints(), ","), "--timeout", "2m"}}
	runner.requireExit(exitSuccess, "init", "--replicas", "3")
	require.NoError(t, cluster.Nodes[0].Kill())
	runner.requireExit(exitSuccess, "put", "key", "value")
}

func TestLocalClusterStartsWithASettingOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	options := local.Options{Directory: t.TempDir(), NodeCount: 1, Settings: []string{"--recovery-timeout=10m0s", "--history=1h0m0s"}}
	_, err := local.Open(options)
	require.NoError(t, err)
	options.Settings = nil
	cluster := localtest.StartCluster(t, options)
	require.Contains(t, cluster.GetSettings(), "--history=1h0m0s")
}
