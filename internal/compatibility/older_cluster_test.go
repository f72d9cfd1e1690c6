package compatibility_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/version"
)

// olderCluster has three nodes, and was founded below the baseline's version. The baseline with --max-version stands for an older release.
type olderCluster struct {
	*local.Cluster
	t *testing.T
	// Each command is a binary and its further flags. This release has the empty one.
	baseline, older []string
	commands        map[*local.Node][]string
}

func startOlderCluster(t *testing.T) *olderCluster {
	binary := buildPreviousCommand(t, "./cmd/tidemark")
	cluster := &olderCluster{t: t, baseline: []string{binary}, older: []string{binary, "--max-version=3"}, commands: map[*local.Node][]string{}}
	cluster.Cluster = localtest.StartCluster(t, local.Options{NodeCount: 3, ConfigureProcess: func(node *local.Node, process *local.Process) {
		command, isInstalled := cluster.commands[node]
		if !isInstalled {
			command = cluster.older
		}
		if len(command) > 0 {
			process.Arguments[0] = command[0]
			process.Arguments = append(process.Arguments, command[1:]...)
		}
	}})
	cluster.requireOutput("", "put", "first", "value")
	return cluster
}

func (cluster *olderCluster) runTidemark(arguments ...string) (exitCode int, output string) {
	var builder strings.Builder
	exitCode = cli.Run(append(arguments, "--endpoints", cluster.Nodes[0].Address), strings.NewReader(""), &builder, &builder)
	return exitCode, builder.String()
}

func (cluster *olderCluster) requireOutput(expected string, arguments ...string) {
	cluster.t.Helper()
	exitCode, output := cluster.runTidemark(arguments...)
	require.Zero(cluster.t, exitCode, "%v: %s", arguments, output)
	require.Contains(cluster.t, output, expected)
}

// stopAndInstall leaves nodes stopped.
func (cluster *olderCluster) stopAndInstall(command []string, nodes ...*local.Node) {
	for _, node := range nodes {
		if node.GetExitError() == nil {
			require.NoError(cluster.t, node.Kill())
		}
		cluster.commands[node] = command
	}
}

func TestRollingUpgradeOfAnUnfinalizedClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startOlderCluster(t)
	url := "file://" + t.TempDir()
	cluster.requireOutput("", "backup", "create", url)
	for _, arguments := range [][]string{
		{"add", "counter", "1"}, {"backup", "restore", url, "--live", "--prefix", "a/", "--yes"}, {"backup", "restore", url, "--drill", "--yes"},
	} {
		exitCode, output := cluster.runTidemark(arguments...)
		require.NotZero(t, exitCode, arguments)
		require.Contains(t, output, "the request needs cluster version 6, but the cluster has 3", arguments)
	}

	node := cluster.Nodes[0]
	cluster.stopAndInstall(nil, node)
	require.NoError(t, cluster.StartProcess(node))
	require.Eventually(t, func() bool { return node.GetExitError() != nil }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, node.GetExitError(), "run release "+version.BaselineRelease+" on every node and 'tidemark upgrade finalize' first")

	cluster.stopAndInstall(cluster.older, node)
	require.NoError(t, cluster.StartNodes(t.Context(), node))
	cluster.requireOutput("value", "get", "first")
	cluster.requireOutput(`"cluster_version": 3`, "upgrade", "status", "-o", "json")
}

func TestOlderClusterIsRaisedToTheBaselineWithoutOneOfItsNodes(t *testing.T) {
	t.Parallel()
	cluster := startOlderCluster(t)
	running, absent := cluster.Nodes[:2], cluster.Nodes[2]
	cluster.stopAndInstall(nil, cluster.Nodes...)
	require.NoError(t, cluster.StartNodes(t.Context(), running...))
	cluster.requireOutput("", "add", "counter", "1")
	cluster.requireOutput(fmt.Sprint(`"cluster_version": `, version.BaselineClusterVersion), "upgrade", "status", "-o", "json")

	cluster.stopAndInstall(cluster.older, absent)
	require.NoError(t, cluster.StartProcess(absent))
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(running[0].LogPath)
		return err == nil && strings.Contains(string(log), "last supported cluster version 3")
	}, time.Minute, 50*time.Millisecond)
	cluster.stopAndInstall(nil, absent)
	require.NoError(t, cluster.StartNodes(t.Context(), absent))
	cluster.requireOutput("", "verify")

	for _, node := range cluster.Nodes { // The raise leaves the way back to the baseline open.
		cluster.stopAndInstall(cluster.baseline, node)
		require.NoError(t, cluster.StartNodes(t.Context(), node))
		cluster.requireOutput("", "add", "counter", "1")
	}
	cluster.requireOutput("value", "get", "first")
	cluster.requireOutput("", "verify")
}
