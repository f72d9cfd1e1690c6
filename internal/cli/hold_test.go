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

func TestHoldDelaysOnlyTheErasureOfItsSpan(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "a/1", "held")
	runner.requireExit(exitSuccess, "put", "b/1", "other")
	hold := runJSON[holdRecord](runner, "hold", "create", "--prefix", "a/", "--name", "case")
	runner.requireExit(exitInvalidInput, "hold", "create", "--prefix", "b/", "--name", "case")
	runner.requireExit(exitInvalidInput, "hold", "create", "--prefix", "b/")
	runner.requireExit(exitInvalidInput, "purge", "release-hold", "case")

	held, other := runner.runPurgeAndWait("--prefix", "a/"), runner.runPurgeAndWait("--prefix", "b/")
	runner.requireExit(exitSuccess, "purge", "wait", other.PurgeID, "--require-empty")
	require.Equal(t, "case", runJSON[purgeRecord](runner, "purge", "status", held.PurgeID).Delays[0].Hold)
	require.Contains(t, runner.requireExit(exitSuccess, "get", "a/1", "--at", fmt.Sprint(held.CommitTimestamp-1)).stdout, "held")

	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	repeated, err := store.CreateHold(t.Context(), "case", client.NewPrefixSpan([]byte("a/")))
	require.NoError(t, err)
	require.Equal(t, hold.Timestamp, repeated.Timestamp)
	_, err = store.CreateHold(t.Context(), "unset", client.Span{})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	holds, err := store.ListHolds(t.Context())
	require.NoError(t, err)
	require.Len(t, holds, 1)

	runner.requireExit(exitSuccess, "hold", "release", "case")
	released, err := store.ReleaseHold(t.Context(), "case")
	require.NoError(t, err)
	require.Nil(t, released)
	runner.requireExit(exitSuccess, "put", "a/2", "newer")
	runner.requireExit(exitSuccess, "purge", "wait", held.PurgeID)
	runner.requireExit(exitCheckFailed, "purge", "wait", held.PurgeID, "--require-empty")
}

func TestLegalHoldNeedsItsPermission(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "read,write,range-delete", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "grant", "chat", "hold", "--prefix", "chat/a/")
	cluster.requireExit(exitSuccess, "role", "assign", "chat", "app")
	cluster.waitForExit(exitSuccess, "role", "wait")
	user := commandRunner{t, append([]string{"--user", "app"}, cluster.globalArguments...)}
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "secret/", "--name", "other")
	user.requireExit(exitPermissionDenied, "hold", "create", "--prefix", "chat/", "--name", "own")
	user.requireExit(exitSuccess, "hold", "create", "--prefix", "chat/a/", "--name", "own")
	require.NotContains(t, user.requireExit(exitSuccess, "hold", "list").stdout, "secret")
	require.NotContains(t, user.requireExit(exitPermissionDenied, "hold", "release", "other").stderr, "secret")
	user.requireExit(exitSuccess, "hold", "release", "own")
}

func TestReceiptKeepsItsDeadlineAndNeedsTheDirectory(t *testing.T) {
	t.Parallel()
	options := local.Options{Directory: t.TempDir(), NodeCount: 3}
	var deadlines []uint64
	for index, deadline := range []string{"5h", "6h", "7h"} {
		options.Settings = []string{"--erasure-deadline=" + deadline}
		cluster := localtest.StartCluster(t, options)
		runner := newCommandRunner(t, cluster)
		require.Eventually(t, func() bool {
			return strings.Contains(runner.runWithInput("", "purge", "settings").stdout, deadline)
		}, purgeTestTimeout, 100*time.Millisecond)
		runner.waitForExit(exitSuccess, "export", "--all") // Its hold makes every shard log the policy.
		runner.runPurgeAndWait("--prefix", "a/", "--name", fmt.Sprint(index))
		receipt := runJSON[purgeRecord](runner, "purge", "status", fmt.Sprint(index))
		require.EqualValues(t, time.Duration(5+index)*time.Hour, receipt.ErasureDeadline-receipt.CommitTimestamp)
		deadlines = append(deadlines, receipt.ErasureDeadline)
		for name, expected := range deadlines {
			require.Equal(t, expected, runJSON[purgeRecord](runner, "purge", "status", fmt.Sprint(name)).ErasureDeadline)
		}
		require.NoError(t, cluster.Nodes[1].Kill())
		require.NoError(t, cluster.Nodes[2].Kill())
		if index == 0 {
			require.Contains(t, runner.requireExit(exitUnavailable, "purge", "list", "--timeout", "5s").stderr, "directory shard")
		}
		require.NoError(t, cluster.Kill())
	}
}
