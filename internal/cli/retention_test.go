package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func listPolicyRecords(runner commandRunner, arguments ...string) []policyRecord {
	return runJSON[map[string][]policyRecord](runner, append([]string{"retention", "list"}, arguments...)...)["policies"]
}

func TestRetentionPolicyRemovesOldRowsAndCanBeUndone(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 5}))
	runner.waitForExit(exitSuccess, "shard", "split", "a/m")
	var oldRows strings.Builder
	for _, key := range []string{"a/1", "a/legal/1", "a/z", "b/1"} {
		fmt.Fprintf(&oldRows, "{\"key\":%q,\"value\":\"old\",\"timestamp\":\"1600000000000000000\"}\n", key)
	}
	imported := runner.runWithInput(oldRows.String(), "import", "-", "--exported-at", "now")
	require.Equal(t, exitSuccess, imported.exitCode, imported.stderr)
	runner.requireExit(exitSuccess, "put", "a/2", "young")
	for _, keep := range []string{"0s", "12m", "1500ms", "101y", "never", ""} {
		runner.requireExit(exitInvalidInput, "retention", "set", "--prefix", "a/", "--keep", keep, "--yes")
	}
	runner.requireExit(exitInvalidInput, "retention", "set", "--all", "--keep", "1d", "--yes")
	runner.requireExit(exitInvalidInput, "retention", "set", "--prefix", "a/", "--keep", "30d") // It needs a confirmation.
	runner.requireExit(exitInvalidInput, "retention", "remove", "--prefix", "a/")
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", "a/legal/", "--keep", "forever")
	require.EqualValues(t, 2, runJSON[purgePreview](runner, "retention", "set", "--prefix", "a/", "--keep", "30d", "--dry-run").RowCount)
	runner.requireExit(exitSuccess, "purge", "settings", "--max-shards", "1")
	runner.requireExit(exitInvalidInput, "retention", "set", "--prefix", "a/", "--keep", "30d", "--yes")
	require.Len(t, listPolicyRecords(runner), 1)

	policy := runJSON[policyRecord](runner, "retention", "set", "--prefix", "a/", "--keep", "30d", "--yes", "--allow-large")
	require.Equal(t, []policyRecord{policy}, listPolicyRecords(runner, "--prefix", "a/z"))
	require.Len(t, listPolicyRecords(runner), 2)
	runner.requireExit(exitInvalidInput, "retention", "set", "--start", "a/x", "--end", "c", "--keep", "forever")
	runner.requireExit(exitInvalidInput, "retention", "remove", "--prefix", "a/legal/") // It shortens the retention.
	countRows := func() int { return strings.Count(runner.requireExit(exitSuccess, "scan", "--all").stdout, "old") }
	require.Eventually(t, func() bool { return countRows() == 2 }, purgeTestTimeout, 50*time.Millisecond)
	runner.requireExit(exitSuccess, "get", "a/2")

	runner.requireExit(exitSuccess, "purge", "undo", policy.PolicyID, "--yes")
	require.Equal(t, 4, countRows())
	require.Equal(t, "forever", listPolicyRecords(runner)[0].Keep)
	receipts := runJSON[struct{ Purges []purgeRecord }](runner, "purge", "list").Purges
	require.Len(t, receipts, 2)
	for _, receipt := range receipts {
		require.Equal(t, [2]string{policy.PolicyID, "undone"}, [2]string{receipt.PolicyID, receipt.State})
	}
}

func TestListRetentionReturnsEachPolicyOnceAcrossPagesAndShards(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	newCommandRunner(t, cluster).waitForExit(exitSuccess, "shard", "split", "a/25")
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	prefixes := []string{"a/"}
	for index := range 40 {
		prefixes = append(prefixes, fmt.Sprintf("a/%02d/%s", index, strings.Repeat("x", 4000)))
	}
	var expected, actual []client.RetentionPolicy
	for _, prefix := range prefixes {
		policy, err := store.SetRetention(t.Context(), client.NewPrefixSpan([]byte(prefix)), time.Hour, client.RetentionOptions{})
		require.NoError(t, err)
		expected = append(expected, policy)
	}
	_, err = store.SetRetention(t.Context(), expected[0].Span, 0, client.RetentionOptions{})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	_, err = store.SetRetention(t.Context(), expected[0].Span, time.Minute, client.RetentionOptions{RefuseShortening: true})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	err = store.RemoveRetention(t.Context(), expected[0].Span, client.RetentionOptions{IfPolicyID: expected[1].ID})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	for policy, err := range store.ListRetention(t.Context(), expected[0].Span) {
		require.NoError(t, err)
		actual = append(actual, policy)
	}
	require.Equal(t, expected, actual)
}

func TestShorteningRetentionNeedsRangeDelete(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "range-delete", "--prefix", "chat/a/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "hold", "--prefix", "chat/b/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write,seal", "--prefix", "chat/c/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	cluster.requireExit(exitSuccess, "retention", "set", "--start", "c", "--end", "secret", "--keep", "30d", "--yes")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	user.requireExit(exitSuccess, "retention", "set", "--prefix", "chat/a/", "--keep", "1d", "--yes")
	user.requireExit(exitPermissionDenied, "retention", "set", "--prefix", "chat/a/", "--keep", "1h", "--yes", "--allow-large")
	user.requireExit(exitPermissionDenied, "retention", "set", "--prefix", "chat/b/", "--keep", "1d", "--yes")
	user.requireExit(exitSuccess, "retention", "set", "--prefix", "chat/b/", "--keep", "forever")
	user.requireExit(exitPermissionDenied, "retention", "remove", "--prefix", "chat/b/", "--yes")
	user.requireExit(exitPermissionDenied, "retention", "set", "--prefix", "chat/c/", "--keep", "forever")
	user.requireExit(exitPermissionDenied, "retention", "list")
	listed := user.requireExit(exitSuccess, "retention", "list", "--prefix", "chat/c/").stdout
	require.Contains(t, listed, "30d")
	require.NotContains(t, listed, "secret")
}

func TestRetentionIsSetForEachTupleOfAFile(t *testing.T) {
	t.Parallel()
	const channelCount = 1100
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 5}))
	runner.waitForExit(exitSuccess, "shard", "split", "--tuple", "12,500")
	var tuples strings.Builder
	for channel := range channelCount {
		fmt.Fprintf(&tuples, "12,%d,data\n", channel)
	}
	setPolicies := func(input string, flags ...string) int {
		return runner.runWithInput(input, append([]string{"retention", "set", "--tuples-from", "-", "--keep", "30d"}, flags...)...).exitCode
	}
	require.Equal(t, exitInvalidInput, setPolicies(tuples.String())) // It needs a confirmation.
	require.Equal(t, exitInvalidInput, setPolicies(tuples.String(), "--yes", "--dry-run"))
	require.Equal(t, exitInvalidInput, setPolicies(tuples.String()+"12,\"unterminated\n", "--yes"))
	require.Equal(t, exitInvalidInput, setPolicies(tuples.String()+"12", "--yes")) // A truncated line names the whole tenant.
	require.Equal(t, exitInvalidInput, setPolicies("12;7;data\n", "--yes"))
	require.Equal(t, exitInvalidInput, setPolicies("12\t7\tdata\n", "--yes"))
	require.Empty(t, listPolicyRecords(runner))

	require.Equal(t, exitSuccess, setPolicies("12,7,data\n\n12,7,data\n", "--yes"))
	require.Len(t, listPolicyRecords(runner), 1)
	require.Equal(t, exitSuccess, setPolicies(tuples.String(), "--yes"))
	policies := listPolicyRecords(runner)
	require.Len(t, policies, channelCount)
	for _, policy := range policies {
		require.Equal(t, "30d", policy.Keep)
	}

	require.Equal(t, exitSuccess, setPolicies("\"a;b\"\n", "--yes"))
	runner.requireExit(exitSuccess, "purge", "settings", "--max-shards", "1")
	require.Equal(t, exitInvalidInput, setPolicies("13\n12\n", "--yes")) // The limits of a purge apply to each span.
}
