package cli

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

const purgeTestTimeout = 2 * time.Minute

type purgeListOutput struct {
	Purges  []purgeRecord `json:"purges"`
	HasMore bool          `json:"has_more"`
}

// runPurge runs delete-range without asking, and returns the purge's ID and timestamps.
func (runner commandRunner) runPurge(arguments ...string) purgeRecord {
	runner.t.Helper()
	return runJSON[purgeRecord](runner, append([]string{"delete-range", "--yes"}, arguments...)...)
}

// runPurgeAndWait is runPurge that also waits for the receipt, on a machine of any speed.
func (runner commandRunner) runPurgeAndWait(arguments ...string) purgeRecord {
	runner.t.Helper()
	purge := runner.runPurge(arguments...)
	runner.waitForExit(exitSuccess, "purge", "status", purge.PurgeID)
	return purge
}

func (runner commandRunner) waitForExit(expectedCode int, arguments ...string) (result commandResult) {
	runner.t.Helper()
	require.Eventually(runner.t, func() bool {
		result = runner.runWithInput("", arguments...)
		return result.exitCode == expectedCode
	}, purgeTestTimeout, 100*time.Millisecond, "tidemark %q", arguments)
	return result
}

// changePurgeSettings returns once every node has the new settings.
func (runner commandRunner) changePurgeSettings(cluster *local.Cluster, flags ...string) {
	runner.requireExit(exitSuccess, append([]string{"purge", "settings"}, flags...)...)
	for _, node := range cluster.Nodes {
		commandRunner{runner.t, []string{"--endpoints", node.Address}}.requireExit(exitSuccess, "purge", "settings")
	}
}

func (runner commandRunner) listPurgeIDs(arguments ...string) (purgeIDs []string) {
	runner.t.Helper()
	for _, purge := range runJSON[purgeListOutput](runner, append([]string{"purge", "list"}, arguments...)...).Purges {
		purgeIDs = append(purgeIDs, purge.PurgeID)
	}
	return purgeIDs
}

func TestReceiptsAndNamesSurviveARestart(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("acme/m")}})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "acme/a/1", "old")
	tenant := runner.runPurgeAndWait("--prefix", "acme/", "--name", "offboard acme")
	other := runner.runPurgeAndWait("--prefix", "other/")
	require.False(t, *runJSON[purgeRecord](runner, "purge", "status", tenant.PurgeID).HasNewerRows)
	runner.requireExit(exitSuccess, "put", "acme/z/1", "new")
	channel := runner.runPurge("--prefix", "acme/a/")
	require.NoError(t, cluster.Kill())
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	runner.waitForExit(exitSuccess, "purge", "status", channel.PurgeID)

	require.Equal(t, tenant, runner.runPurge("--prefix", "acme/", "--name", "offboard acme"))
	preview := runJSON[purgePreview](runner, "delete-range", "--prefix", "acme/", "--name", "offboard acme", "--dry-run")
	require.Equal(t, tenant.PurgeID, preview.EarlierPurgeID)
	require.Zero(t, preview.RowCount)
	for _, flag := range []string{"--yes", "--dry-run"} {
		require.Contains(t, runner.requireExit(exitInvalidInput, "delete-range", "--prefix", "acme/z/", "--name", "offboard acme", flag).stderr, "other spans")
	}
	require.Equal(t, []string{"acme/z/1=new"}, runner.readRows("scan", "--all"))

	status := runJSON[purgeRecord](runner, "purge", "status", "offboard acme")
	require.Equal(t, purgeRecord{
		PurgeID: tenant.PurgeID, Name: "offboard acme", Spans: []spanRecord{{Start: "acme/", End: "acme0"}}, Cutoff: tenant.Cutoff,
		CommitTimestamp: tenant.CommitTimestamp, State: "committed", ErasureDeadline: tenant.CommitTimestamp + uint64(24*time.Hour),
		Delays: status.Delays, HasNewerRows: new(true),
	}, status)
	require.Equal(t, "history", status.Delays[0].Reason)
	require.Equal(t, []string{channel.PurgeID, other.PurgeID, tenant.PurgeID}, runner.listPurgeIDs())
	require.Equal(t, []string{channel.PurgeID, tenant.PurgeID}, runner.listPurgeIDs("--prefix", "acme/a/1"))
	require.Equal(t, []string{channel.PurgeID}, runner.listPurgeIDs("--since", fmt.Sprint(other.CommitTimestamp)))
	require.True(t, runJSON[purgeListOutput](runner, "purge", "list", "--limit", "2").HasMore)
	require.Contains(t, runner.requireExit(exitFailure, "purge", "wait", "misspelled").stderr, `no receipt has the ID or name "misspelled"`)
	runner.requireExit(exitUnavailable, "purge", "wait", tenant.PurgeID, "--timeout", "1s")
}

func TestServerEnforcesPurgeLimits(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("b"), []byte("c")}})
	runner := newCommandRunner(t, cluster)
	first := runJSON[writeOutput](runner, "put", "a/1", strings.Repeat("x", 600))
	for _, key := range []string{"a/2", "b/1", "c/1"} {
		runner.requireExit(exitSuccess, "put", key, strings.Repeat("x", 600))
	}
	runner.changePurgeSettings(cluster, "--max-shards", "2", "--max-size", "1000")

	for expected, arguments := range map[string][]string{
		"overlaps 3 shards, above the limit of 2":  {"delete-range", "--start", "a", "--unbounded-end", "--yes"},
		"overlaps 3 shards":                        {"delete-range", "--start", "a", "--unbounded-end"},
		"an estimated 1206 bytes or more, above":   {"delete-range", "--prefix", "a/", "--yes", "--name", "refused"},
		"an estimated 1206 bytes":                  {"delete-range", "--start", "b", "--end", "d", "--yes"},
		"above the limit of 1000 (1000 B); check ": {"batch", writeTestFile(t, `{"op": "delete_range", "prefix": "a/"}`)},
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, arguments...).stderr, expected)
	}
	preview := runJSON[purgePreview](runner, "delete-range", "--all", "--dry-run")
	require.EqualValues(t, 4, preview.RowCount)
	require.Contains(t, preview.Refusal, "--allow-large")
	require.Empty(t, runner.listPurgeIDs())

	runner.runPurge("--prefix", "a/", "--cutoff", first.CommitTimestamp) // Only the covered rows count.
	require.Len(t, runner.readRows("scan", "--all"), 3)
	runner.runPurge("--all", "--allow-large", "--name", "refused")
	require.Empty(t, runner.readRows("scan", "--all"))
	runner.requireExit(exitInvalidInput, "purge", "settings", "--max-shards", "0")
}

func TestReceiptExpiresAfterErasure(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	runner := newCommandRunner(t, cluster)
	written := runJSON[writeOutput](runner, "put", "a/1", "old")
	first := runner.runPurgeAndWait("--prefix", "a/", "--name", "job")
	erased := runJSON[purgeRecord](runner, "purge", "wait", "job")
	require.Equal(t, "erased", erased.State)
	require.Empty(t, erased.Delays)
	require.Greater(t, erased.ErasedTimestamp, erased.CommitTimestamp+uint64(2*time.Second))

	runner.changePurgeSettings(cluster, "--receipt-retention", "1s")
	runner.waitForExit(exitFailure, "purge", "status", "job")
	require.Contains(t, runner.requireExit(exitSuccess, "purge", "list").stderr, "have expired")
	path := writeTestFile(t, fmt.Sprintf(`{"key": "a/1", "value": "old", "timestamp": %q}`, written.CommitTimestamp))
	require.Contains(t, runner.requireExit(exitInvalidInput, "import", path).stderr, "receipts have expired")
	require.Empty(t, runner.readRows("scan", "--all"))
	require.NotEqual(t, first.PurgeID, runner.runPurge("--prefix", "b/", "--name", "job").PurgeID)
}

func TestUsersSeeOnlyThePurgesOfTheirSpans(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write,range-delete", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}

	user.requireExit(exitSuccess, "put", "chat/1", "old")
	export := user.requireExit(exitSuccess, "export", "--prefix", "chat/")
	wide := cluster.runPurgeAndWait("--prefix", "chat/", "--prefix", "secret/", "--name", "secret job")
	own := user.runPurgeAndWait("--start", "chat/2", "--end", "chat/3")
	require.Equal(t, "app", runJSON[purgeRecord](user, "purge", "status", own.PurgeID).Principal)
	require.Equal(t, []string{own.PurgeID, wide.PurgeID}, user.listPurgeIDs("--prefix", "chat/"))
	require.NotContains(t, user.requireExit(exitSuccess, "purge", "list", "--prefix", "chat/", "--output", "json").stdout, "secret")
	require.NotContains(t, user.requireExit(exitPermissionDenied, "purge", "status", wide.PurgeID).stderr, "secret")
	require.Equal(t, importCounts{Purged: 1}, runJSON[importCounts](user, "import", writeTestFile(t, export.stdout)))
	user.requireExit(exitPermissionDenied, "purge", "list")
	user.requireExit(exitPermissionDenied, "purge", "settings")
	cluster.requireExit(exitSuccess, "purge", "list", "--user", "scraper")
	cluster.requireExit(exitPermissionDenied, "purge", "settings", "--max-shards", "9", "--user", "scraper")
}

func TestClientWaitsForErasure(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout, CutoffTimeout: time.Minute})
	require.NoError(t, err)
	defer store.Close()
	result, err := store.DeleteRange(t.Context(), client.NewPrefixSpan([]byte("a/")))
	require.NoError(t, err)
	purge, err := store.WaitForErasure(t.Context(), result.PurgeID)
	require.NoError(t, err)
	require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, purge.State)
	require.EqualValues(t, result.Cutoff, purge.Cutoff)

	purge, err = store.GetPurge(t.Context(), "0000000000000001-00000000")
	require.NoError(t, err)
	require.Nil(t, purge)
	_, err = store.WaitForErasure(t.Context(), "malformed")
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
