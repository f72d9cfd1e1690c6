package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/version"
)

// sendRecoveryRequest returns the report of node once it has read its files.
func sendRecoveryRequest(t *testing.T, node *local.Node, request *recovery.Request) (report *recovery.Report) {
	connection, err := node.Dial()
	require.NoError(t, err)
	defer connection.Close()
	request.MaxClusterVersion = version.LatestClusterVersion
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		report, err = recoverypb.NewRecoveryClient(connection).Step(t.Context(), request)
		require.NoError(collect, err)
		require.False(collect, report.IsStarting)
	}, time.Minute, 20*time.Millisecond)
	return report
}

// startProcesses starts nodes, and waits until each has read its files.
func startProcesses(t *testing.T, cluster *local.Cluster, nodes ...*local.Node) {
	for _, node := range nodes {
		require.NoError(t, cluster.StartProcess(node))
	}
	for _, node := range nodes {
		sendRecoveryRequest(t, node, &recovery.Request{})
	}
}

// cutPower reboots every node, starts only survivors, and waits until their shards need a recovery.
func cutPower(runner commandRunner, cluster *local.Cluster, survivors ...*local.Node) {
	require.NoError(runner.t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
	startProcesses(runner.t, cluster, survivors...)
	runner.waitForOutput("status", "tidemark recover")
}

// runRecovery returns the ID of the cluster that serves afterwards.
func runRecovery(runner commandRunner) uint64 {
	return runJSON[struct {
		ClusterID uint64 `json:"cluster_id,string"`
	}](runner, "recover", "--yes", "--timeout", "2m").ClusterID
}

func TestClientFollowsEachRecoveryWithoutResendingItsOpenCalls(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	db, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()[4:], Timeout: 5 * time.Minute})
	require.NoError(t, err)
	defer db.Close()
	var expectedRows []string
	for _, survivorCount := range []int{4, 3} {
		key := fmt.Sprint("row/", survivorCount)
		_, err = db.Put(t.Context(), []byte(key), []byte("value"))
		require.NoError(t, err)
		expectedRows = slices.Insert(expectedRows, 0, key+"=value")
		scanner := db.Scan(t.Context(), client.NewPrefixSpan([]byte("row/")), client.ScanOptions{})
		for _, err := range scanner.All() {
			require.NoError(t, err)
		}

		cutPower(runner, cluster, cluster.Nodes[:survivorCount]...)
		var batch client.Batch
		batch.Put([]byte("row/open"), []byte("value"))
		putErrors := make(chan error, 1)
		db.WriteAsync(t.Context(), &batch, func(_ client.WriteResult, err error) { putErrors <- err })
		predecessorID := db.GetClusterID()
		successorID := runRecovery(runner)
		require.NotEqual(t, predecessorID, successorID)

		err = <-putErrors
		require.ErrorIs(t, err, client.ErrClusterReplaced)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		var scanError error
		for _, err := range scanner.All() {
			scanError = err
		}
		require.ErrorIs(t, scanError, client.ErrClusterReplaced)
		require.Equal(t, successorID, db.GetClusterID())
		require.Equal(t, expectedRows, runner.readRows("scan", "--prefix", "row/"))
	}
	_, err = db.Put(t.Context(), []byte("row/last"), nil)
	require.NoError(t, err)
}

func TestSuccessorRefusesAnAbsentNodeUntilItIsEmptied(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Settings: []string{"--history=1s", "--erasure-deadline=5s"}})
	runner, absent := newCommandRunner(t, cluster), cluster.Nodes[4]
	runner.requireExit(exitSuccess, "put", "row/1", "value")
	runner.requireExit(exitSuccess, "put", "kept", "value")
	cutPower(runner, cluster, cluster.Nodes[:4]...)
	successorID := runRecovery(runner)
	purgeID := runJSON[map[string]any](runner, "delete-range", "--prefix", "row/", "--yes")["purge_id"].(string)

	require.ErrorContains(t, cluster.StartNodes(newUpgradeContext(t), absent), fmt.Sprint("cluster ", successorID))
	require.Contains(t, runner.requireExit(exitUnavailable, "purge", "wait", purgeID, "--timeout", "8s").stderr, "recover finish")

	require.NoError(t, errors.Join(absent.Kill(), cluster.RemoveWitness(absent), os.RemoveAll(absent.DataDirectory)))
	require.NoError(t, cluster.StartNodes(newUpgradeContext(t), absent))
	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	require.Equal(t, map[uint64]int{1: 5, 2: 5}, waitForVoterCounts(t, cluster))
	require.Equal(t, []string{"kept=value"}, runner.readRows("scan", "--all", "--replica", fmt.Sprint(absent.ID)))
	runner.requireExit(exitSuccess, "purge", "wait", purgeID, "--timeout", "2m")
}

func TestRecoveryWithTLSNeedsTheUserAdmin(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "assign", "admin", "app")
	cluster.requireExit(exitSuccess, "put", "key", "value", "--user", "app")
	db, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), TLS: cluster.loadConfig("app"), Timeout: time.Minute})
	require.NoError(t, err)
	defer db.Close()
	cutPower(cluster.commandRunner, cluster.Cluster, cluster.Nodes[:4]...)
	for _, user := range []string{"app", "guest"} {
		cluster.requireExit(exitPermissionDenied, "recover", "--yes", "--user", user)
	}
	for _, node := range cluster.Nodes[:4] {
		require.Zero(t, sendRecoveryRequest(t, node, &recovery.Request{}).FreezeToken)
	}

	runRecovery(cluster.commandRunner)
	result, err := db.Get(t.Context(), []byte("key"), client.ReadOptions{})
	if errors.Is(err, client.ErrClusterReplaced) {
		result, err = db.Get(t.Context(), []byte("key"), client.ReadOptions{})
	}
	require.NoError(t, err)
	require.True(t, result.Found)
	cluster.requireExit(exitPermissionDenied, "get", "key", "--user", "guest")
}

// freezeNodes does what a "tidemark recover" does that is interrupted before its plan. It returns the ID of their cluster.
func freezeNodes(t *testing.T, nodes ...*local.Node) uint64 {
	clusterID := sendRecoveryRequest(t, nodes[0], &recovery.Request{}).GetClusterID()
	for _, node := range nodes {
		require.NotZero(t, sendRecoveryRequest(t, node, &recovery.Request{ClusterId: clusterID, Freeze: true}).FreezeToken)
	}
	return clusterID
}

func TestRecoveryContinuesAfterAFrozenNodeWasKilled(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner, killed := newCommandRunner(t, cluster), cluster.Nodes[0]
	runner.requireExit(exitSuccess, "put", "key", "value")
	cutPower(runner, cluster, cluster.Nodes[:2]...)
	predecessorID := freezeNodes(t, killed)
	require.NoError(t, killed.Kill())
	startProcesses(t, cluster, killed)
	require.NotZero(t, sendRecoveryRequest(t, killed, &recovery.Request{}).FreezeToken)

	successorID := runRecovery(runner)
	require.NotEqual(t, predecessorID, successorID)
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
	require.Equal(t, successorID, runRecovery(runner), "a repeated command founds no second successor")
}

func TestCancelledRecoveryKeepsTheCluster(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	clusterID := freezeNodes(t, cluster.Nodes...)
	runner.requireExit(exitUnavailable, "get", "key")
	require.Contains(t, runner.requireExit(exitSuccess, "recover", "cancel").stdout, "Unfroze 3 nodes")
	require.NoError(t, cluster.WaitUntilReady(newUpgradeContext(t), cluster.Nodes...))
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
	require.Equal(t, clusterID, runRecovery(runner))
}

// Commit 0e3393e recovered the cluster without a purge and a split. Node 5 still has that given-up history.
func TestGoldenClusterWithALineageFoundsASuccessor(t *testing.T) {
	t.Parallel()
	cluster, err := local.Open(unpackUpgradeArchive(t, "recovered"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Kill()) })
	runner := newCommandRunner(t, cluster)
	startProcesses(t, cluster, cluster.Nodes...)
	runner.requireExit(exitUnavailable, "get", "row/70", "--timeout", "1s")
	runRecovery(runner)
	runner.requireExit(exitSuccess, "recover", "finish", "--yes")
	require.Equal(t, map[uint64]int{1: 5, 2: 5, 3: 5}, waitForVoterCounts(t, cluster))

	expectedRows := append(listArchivedRows(1, 4), `row/40=after the recovery`)
	slices.Sort(expectedRows)
	for range 2 {
		for _, node := range cluster.Nodes[:5] {
			require.Equal(t, expectedRows, runner.readRows("scan", "--prefix", "row/", "--replica", fmt.Sprint(node.ID)))
		}
		for name, expected := range map[string]string{"first-purge": "committed", "given-up-purge": "given_up", "later-purge": "committed"} {
			require.Equal(t, expected, runJSON[map[string]any](runner, "purge", "status", name)["state"], name)
		}
		runner.requireExit(exitSuccess, "verify")
		require.NoError(t, errors.Join(cluster.Kill(), cluster.RemoveWitnesses()))
		require.NoError(t, cluster.StartNodes(newUpgradeContext(t), cluster.Nodes...))
	}
}
