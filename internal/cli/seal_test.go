package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func listSealRecords(runner commandRunner, spanArguments ...string) []sealRecord {
	return runJSON[map[string][]sealRecord](runner, append([]string{"seal", "list"}, spanArguments...)...)["seals"]
}

func TestSealRefusesPutsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{}))
	runner.requireExit(exitSuccess, "put", "a/1", "old")
	runner.requireExit(exitInvalidInput, "seal", "create")
	runner.requireExit(exitInvalidInput, "seal", "create", "--prefix", "a")
	runner.requireExit(exitInvalidInput, "seal", "remove", "--all", "--prefix", "")
	created := runJSON[sealRecord](runner, "seal", "create", "--prefix", "a/")
	require.Equal(t, []sealRecord{{Name: created.Name, Span: created.Span, State: "sealed"}}, listSealRecords(runner))
	require.Empty(t, listSealRecords(runner, "--prefix", "b/"))
	require.Contains(t, runner.requireExit(exitSealed, "put", "a/1", "new").stderr, "sealed")
	require.Contains(t, runner.requireExit(exitSuccess, "get", "a/1", "--at", fmt.Sprint(uint64(created.Timestamp))).stdout, "old")
	runner.requireExit(exitSuccess, "put", "a0", "neighbor")
	runner.requireExit(exitSuccess, "delete", "a/1")

	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/b/")
	runner.requireExit(exitSuccess, "seal", "remove", "--all", "--prefix", "a/b/")
	runner.requireExit(exitSuccess, "put", "a/b/1", "both seals have ended")
	runner.requireExit(exitSealed, "put", "a/c/1", "new")
	require.Len(t, listSealRecords(runner), 2)
}

func TestSealRemovalEndsOnlyTheNamedSeal(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("t/gone/m")}}))
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "t/", "--name", "retention")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "u/", "--name", "retention")
	purgeID := runJSON[purgeRecord](runner, "delete-range", "--prefix", "t/gone/", "--seal", "--yes").PurgeID
	for _, arguments := range [][]string{
		{"remove"}, {"remove", "--prefix", "t/"}, {"remove", ""}, {"remove", "", "--all"}, {"remove", "retention", "--all"},
		{"remove", "unknown"}, {"remove", "unknown", "--prefix", "t/"}, {"create", "--prefix", "v/", "--name", ""},
		{"create", "--prefix", "v/", "--name", strings.Repeat("n", pb.MaxPurgeNameBytes+1)}, {"create", "--prefix", "v/", "--name", "\xff"},
	} {
		runner.requireExit(exitInvalidInput, append([]string{"seal"}, arguments...)...)
	}
	require.Len(t, listSealRecords(runner), 3)

	remaining := runJSON[sealRemovalRecord](runner, "seal", "remove", "retention").Remaining
	require.Equal(t, listSealRecords(runner), remaining)
	require.Len(t, remaining, 1)
	require.Equal(t, purgeID, remaining[0].Name)
	for key, expected := range map[string]int{"t/a": exitSuccess, "t/gone/a": exitSealed, "t/gone/z": exitSealed, "u/a": exitSuccess} {
		runner.requireExit(expected, "put", key, "value")
	}
	runner.requireExit(exitSuccess, "seal", "remove", purgeID, "--prefix", "t/gone/z/")
	runner.requireExit(exitSuccess, "put", "t/gone/z/1", "value")
	runner.requireExit(exitSealed, "put", "t/gone/a", "value")
}

func TestSealsOfOneKeyAreLimited(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("t/m")}}))
	for index := range pb.MaxSealCountPerKey {
		runner.requireExit(exitSuccess, "seal", "create", "--prefix", "t/z/", "--name", fmt.Sprint(index))
	}
	for _, prefix := range []string{"t/z/", "t/"} { // The home shard refuses, and then a participant.
		require.Contains(t, runner.requireExit(exitInvalidInput, "seal", "create", "--prefix", prefix).stderr, "the limit is 64")
		require.Contains(t, runner.requireExit(exitInvalidInput, "delete-range", "--prefix", prefix, "--seal", "--yes").stderr, "the limit is 64")
	}
	runner.requireExit(exitSuccess, "put", "t/a", "value")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "t/", "--name", "0")
}

func TestSealedPurgeChecksItsArgumentsAndLimitsBeforeItSeals(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	runPurge := func(exitCode int, arguments ...string) string {
		return runner.requireExit(exitCode, append([]string{"delete-range", "--prefix", "a/", "--yes"}, arguments...)...).stdout
	}
	runPurge(exitSuccess, "--name", "unsealed")
	runner.requireExit(exitSuccess, "put", "a/1", "a value above the limit")
	runPurge(exitInvalidInput, "--seal", "--name", "unsealed")
	runPurge(exitInvalidInput, "--seal", "--written-before", "1h")
	runPurge(exitInvalidInput, "--seal", "--cutoff", "2024-01-01T00:00:00Z")
	require.Contains(t, runPurge(exitSuccess, "--seal", "--dry-run", "--name", "offboard"), "1 row")
	runner.changePurgeSettings(cluster, "--max-size", "1")
	runPurge(exitInvalidInput, "--seal")
	runPurge(exitInvalidInput, "--seal", "--name", "offboard")
	require.Empty(t, listSealRecords(runner))

	runPurge(exitSuccess, "--seal", "--name", "offboard", "--allow-large")
	require.NotContains(t, runner.requireExit(exitSuccess, "scan", "--prefix", "a/").stdout, "a/1")
	runner.requireExit(exitSealed, "put", "a/1", "late")
	runPurge(exitInvalidInput, "--name", "offboard", "--allow-large")
	runner.requireExit(exitSuccess, "seal", "remove", "offboard")
	require.Contains(t, runPurge(exitSuccess, "--seal", "--name", "offboard"), "Already run")
	runner.requireExit(exitSuccess, "put", "a/1", "new")
}

func TestManySealsSurviveASplitAndARestart(t *testing.T) {
	t.Parallel()
	options := local.Options{Directory: t.TempDir()}
	var expected []client.Span
	var batch client.Batch
	for tenant := range 10_000 { // They fill several blocks and pages.
		expected = append(expected, client.NewPrefixSpan(fmt.Appendf(nil, "tenant/%05d/", tenant)))
		batch.DeleteRange(expected[tenant])
	}
	batch.SealSpans()
	for _, isRestart := range []bool{false, true} {
		cluster := localtest.StartCluster(t, options)
		store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
		require.NoError(t, err)
		if !isRestart {
			preview, err := store.CheckPurge(t.Context(), &batch)
			require.NoError(t, err)
			put, err := store.Put(t.Context(), []byte("tenant/00001/a"), nil)
			require.NoError(t, err)
			result, err := store.Write(t.Context(), &batch)
			require.NoError(t, err)
			require.True(t, client.Timestamp(preview.Cutoff) < put.CommitTimestamp && put.CommitTimestamp <= result.Cutoff)
			newCommandRunner(t, cluster).waitForExit(exitSuccess, "shard", "split", "tenant/05000/m")
		}
		actual, err := store.ListSeals(t.Context(), client.NewPrefixSpan([]byte("tenant/")))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = store.Put(t.Context(), []byte("tenant/05000/z"), nil)
		require.ErrorIs(t, err, client.ErrSealed)
		_, err = store.CreateSeal(t.Context(), client.Span{})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		store.Close()
		require.NoError(t, cluster.Kill())
	}
}

func TestSealNeedsItsPermission(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write,range-delete", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "seal", "--prefix", "chat/a/", "--prefix", "files/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	cluster.requireExit(exitSuccess, "seal", "create", "--start", "d", "--end", "secret")
	user.requireExit(exitPermissionDenied, "seal", "create", "--prefix", "chat/")
	user.requireExit(exitPermissionDenied, "seal", "remove", "--all", "--prefix", "chat/")
	user.requireExit(exitPermissionDenied, "seal", "list")
	user.requireExit(exitPermissionDenied, "delete-range", "--prefix", "chat/", "--seal", "--yes")
	user.requireExit(exitPermissionDenied, "delete-range", "--prefix", "files/", "--seal", "--yes")
	require.Empty(t, listSealRecords(user, "--prefix", "chat/"))
	require.NotContains(t, user.requireExit(exitSuccess, "seal", "list", "--prefix", "files/").stdout, "secret")
	user.requireExit(exitSuccess, "delete-range", "--prefix", "chat/a/", "--seal", "--yes")
	user.requireExit(exitSealed, "put", "chat/a/1", "late")
	user.requireExit(exitSuccess, "seal", "remove", "--all", "--prefix", "chat/a/")
	cluster.requireExit(exitSuccess, "role", "revoke", "chat", "seal", "--prefix", "chat/a/")
	user.requireExit(exitPermissionDenied, "seal", "create", "--prefix", "chat/a/")
}
