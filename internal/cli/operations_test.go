package cli

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/version"
)

// waitForOutput repeats a command until its standard output contains each of expectedTexts.
func (runner commandRunner) waitForOutput(commandLine string, expectedTexts ...string) {
	runner.t.Helper()
	require.EventuallyWithT(runner.t, func(collect *assert.CollectT) {
		result := runner.runWithInput("", strings.Fields(commandLine)...)
		for _, expected := range expectedTexts {
			require.Contains(collect, result.stdout, expected, result.stderr)
		}
	}, time.Minute, 100*time.Millisecond)
}

type localOutput struct {
	Nodes []struct {
		ID            int    `json:"id"`
		Address       string `json:"address"`
		ProcessID     int    `json:"pid"`
		DataDirectory string `json:"data_dir"`
	} `json:"nodes"`
}

func TestLocalClusterLifecycle(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	manager := commandRunner{t, []string{"--dir", directory}}
	t.Cleanup(func() {
		cluster, err := local.Load(local.Options{Directory: directory})
		require.NoError(t, err)
		require.NoError(t, cluster.Destroy())
	})
	first := runJSON[localOutput](manager, "local", "start", "--base-port", "0", "--memory", "1GiB", "--split-keys", "m", "--history", "1h")
	require.Len(t, first.Nodes, 5)
	for index, node := range first.Nodes {
		require.Equal(t, index+1, node.ID)
		require.NoError(t, syscall.Kill(node.ProcessID, 0))
		require.DirExists(t, node.DataDirectory)
	}
	runner := commandRunner{t, []string{"--endpoints", first.Nodes[1].Address + "," + first.Nodes[0].Address}}
	require.Contains(t, runner.requireExit(exitSuccess, "status", "--check").stdout, "Tolerates 2 more node failures")
	runner.requireExit(exitSuccess, "put", "key", "value")

	require.Zero(t, runJSON[localOutput](manager, "local", "stop", "--node", "2").Nodes[1].ProcessID)
	manager.requireExit(exitInvalidInput, "local", "stop", "--node", "9")
	runner.waitForOutput("status", "Tolerates 1 more node failure.", "missing on node 2")
	require.Contains(t, runner.requireExit(exitUnavailable, "verify").stdout, "INCOMPLETE")

	manager.requireExit(exitSuccess, "local", "stop", "--node", "3", "--kill")
	manager.requireExit(exitSuccess, "local", "stop", "--node", "4", "--kill")
	runner.waitForOutput("status", "UNAVAILABLE: 2 of 2 shards", "no quorum: 2 of 5 voters answer; missing on nodes 2, 3, 4")
	runner.requireExit(exitUnavailable, "status", "--check")
	runner.requireExit(exitUnavailable, "recover", "--yes")

	require.Contains(t, manager.requireExit(exitInvalidInput, "local", "start", "--erasure-deadline", "30m").stderr, "--history (1h0m0s)")
	second := runJSON[localOutput](manager, "local", "start", "--nodes", "6")
	require.Equal(t, first.Nodes[0], second.Nodes[0])
	require.NotEqual(t, first.Nodes[1].ProcessID, second.Nodes[1].ProcessID)
	require.Equal(t, 6, second.Nodes[5].ID)
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", second.Nodes[5].ProcessID))
	require.NoError(t, err)
	require.Contains(t, string(commandLine), "--history=1h")

	manager.requireExit(exitSuccess, "local", "stop")
	manager.requireExit(exitSuccess, "local", "start")
	joined := commandRunner{t, []string{"--endpoints", second.Nodes[5].Address}}
	require.Equal(t, []string{"key=value"}, joined.readRows("get", "key"))
	require.Contains(t, joined.requireExit(exitSuccess, "verify").stdout, "CONSISTENT")
}

func TestRecoverAfterPowerLossWithAMissingNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("m")}})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	require.Contains(t, runner.requireExit(exitSuccess, "recover").stderr, "nothing was changed")

	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.RemoveWitnesses())
	for _, node := range cluster.Nodes[:4] {
		require.NoError(t, cluster.StartProcess(node))
	}
	runner.waitForOutput("status", "UNAVAILABLE", "4 of 5 answer", "'tidemark recover'; missing on node 5;")

	declined := runner.runWithInput("no\n", "recover")
	require.Equal(t, exitFailure, declined.exitCode)
	require.True(t, strings.HasPrefix(declined.stderr, "RISK:"), declined.stderr)
	require.Contains(t, declined.stderr, "Missing nodes: [5]")
	runner.requireExit(exitUnavailable, "get", "key", "--timeout", "2s")

	runner.requireExit(exitSuccess, "recover", "--yes")
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

func TestNodeRefusesTheWrongDirectoryOrCluster(t *testing.T) {
	t.Parallel()
	own, other := localtest.StartCluster(t, local.Options{NodeCount: 1}), localtest.StartCluster(t, local.Options{NodeCount: 1})
	node, runner := own.Nodes[0], commandRunner{t: t}
	newCommandRunner(t, own).requireExit(exitSuccess, "put", "key", "value")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	processID, err := node.GetProcessID()
	require.NoError(t, err)
	require.Contains(t, runner.requireExit(exitFailure, "start", "--memory=256MiB", "--data-dir", node.DataDirectory, "--listen", listener.Addr().String()).stderr,
		fmt.Sprintf("is in use by process %d", processID))
	require.NoError(t, node.Kill())

	// A node that fails leaves its goroutines behind, so the others run as processes.
	for expectedMessage, arguments := range map[string][]string{
		"but the --join address":  {"--join=" + other.Nodes[0].Address},
		"address already in use":  {"--listen=" + listener.Addr().String()},
		"a new node needs --join": {"--data-dir=" + t.TempDir()},
	} {
		reopened, err := local.Load(local.Options{Directory: filepath.Dir(node.DataDirectory), ConfigureProcess: func(_ *local.Node, process *local.Process) {
			process.Arguments = append([]string{process.Arguments[0], "start", "--memory=256MiB", "--data-dir=" + node.DataDirectory, "--listen=" + node.Address}, arguments...)
		}})
		require.NoError(t, err)
		require.NoError(t, reopened.StartProcess(reopened.Nodes[0]))
		require.Eventually(t, func() bool { return reopened.Nodes[0].GetExitError() != nil }, time.Minute, 10*time.Millisecond)
		require.ErrorContains(t, reopened.Nodes[0].GetExitError(), expectedMessage)
	}
	require.NoError(t, own.StartNodes(t.Context(), node))
	require.Equal(t, []string{"key=value"}, newCommandRunner(t, own).readRows("get", "key"))
}

func TestEmptiedFounderJoinsAsANewNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Settings: []string{"--repair-delay=1s"}})
	runner, founder := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.requireExit(exitSuccess, "put", "key", "value")
	require.NoError(t, founder.Kill())
	require.NoError(t, os.RemoveAll(founder.DataDirectory))
	require.NoError(t, cluster.StartNodes(t.Context(), founder))
	require.EqualValues(t, 6, founder.ID)
	runner.waitForOutput("status", "Tolerates 2 more node failures", "5 of 6 answer")
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key", "--replica", "6"))
}

func TestClusterMovesToNewAddresses(t *testing.T) {
	t.Parallel()
	old := localtest.StartCluster(t, local.Options{NodeCount: 3})
	newCommandRunner(t, old).requireExit(exitSuccess, "put", "key", "value")
	require.NoError(t, old.Kill())
	directory := t.TempDir()
	for _, node := range old.Nodes {
		require.NoError(t, os.Rename(node.DataDirectory, filepath.Join(directory, filepath.Base(node.DataDirectory))))
		// The old address stays reserved, and accepts connections without answering.
		listener, err := net.Listen("tcp", node.Address)
		require.NoError(t, err)
		defer listener.Close()
	}
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{Directory: directory, NodeCount: 3}))
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	const oldVersion, newVersion = version.BaselineClusterVersion, version.LatestClusterVersion
	maxVersions := map[string]int{}
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, ConfigureProcess: func(node *local.Node, process *local.Process) {
		process.Arguments = append(process.Arguments, fmt.Sprint("--max-version=", max(oldVersion, maxVersions[node.Address])))
	}})
	runner, restartCount := newCommandRunner(t, cluster), 0
	restartNode := func(index, maxVersion int) {
		node := cluster.Nodes[index]
		maxVersions[node.Address] = maxVersion
		require.NoError(t, node.Stop(t.Context()))
		require.NoError(t, cluster.StartNodes(t.Context(), node))
		restartCount++
		runner.requireExit(exitSuccess, "put", fmt.Sprint("key/", restartCount), "value")
	}

	restartNode(0, newVersion)
	restartNode(1, newVersion)
	runner.waitForOutput("upgrade status", "[3]")
	require.Contains(t, runner.requireExit(exitFailure, "upgrade", "finalize", "--yes").stderr, "nodes [3] still run an older release")
	// Until the upgrade is finalized, a node can go back.
	restartNode(1, oldVersion)
	runner.waitForOutput("upgrade status", "[2 3]")
	restartNode(1, newVersion)
	restartNode(2, newVersion)
	runner.waitForOutput("upgrade status -o json", fmt.Sprint(`"cluster_version": `, oldVersion), fmt.Sprint(`"supported_version": `, newVersion))
	require.EqualValues(t, newVersion, runJSON[upgradeStatus](runner, "upgrade", "finalize", "--yes").ClusterVersion)
	runner.waitForOutput("upgrade status -o json", fmt.Sprint(`"cluster_version": `, newVersion))

	outdated := cluster.Nodes[2]
	maxVersions[outdated.Address] = oldVersion
	require.NoError(t, outdated.Stop(t.Context()))
	require.NoError(t, cluster.StartProcess(outdated))
	require.Eventually(t, func() bool { return outdated.GetExitError() != nil }, time.Minute, 10*time.Millisecond)
	require.ErrorContains(t, outdated.GetExitError(), fmt.Sprint("version ", newVersion))
	restartNode(2, newVersion)
	require.EqualValues(t, restartCount, runJSON[verifyReport](runner, "verify").RowCount)
}
