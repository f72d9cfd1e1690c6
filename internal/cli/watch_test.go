package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestWatchPrintsEachKindOfEvent(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	runWrite := func(arguments ...string) (result map[string]any, commit string) {
		result = runJSON[map[string]any](runner, arguments...)
		return result, fmt.Sprint(result["commit_timestamp"])
	}
	_, start := runWrite("put", "a/0", "before")
	_, put := runWrite("put", "a/1", "\xff")
	_, deleted := runWrite("delete", "a/1")
	runWrite("put", "b/1", "outside")
	purge, end := runWrite("delete-range", "--prefix", "a/", "--yes")
	runWrite("put", "a/2", "after")
	output := runner.requireExit(exitSuccess, "watch", "--prefix", "a/", "--from", start, "--until", end).stdout
	lines := strings.Split(strings.TrimSuffix(output, "\n"), "\n")
	require.Regexp(t, `^{"op":"resolved","timestamp":"`+end+`","cluster_id":"\d+"}$`, lines[len(lines)-1])
	require.Equal(t, []string{
		`{"op":"put","key":"a/1","value_hex":"ff","timestamp":"` + put + `","origin":"` + put + `"}`,
		`{"op":"delete","key":"a/1","timestamp":"` + deleted + `"}`,
		fmt.Sprintf(`{"op":"delete_range","start":"a/","end":"a0","cutoff":%q,"timestamp":%q,"purge_id":%q}`, purge["cutoff"], end, purge["purge_id"]),
	}, slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, `"resolved"`) }))

	for message, flags := range map[string][]string{
		"below the feed's start": {"--from", end, "--until", start},
		"discard the copy":       {"--from", start, "--cluster-id", "1"},
		"in the future":          {"--from", time.Now().Add(time.Hour).Format(time.RFC3339)},
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, append([]string{"watch", "--prefix", "a/"}, flags...)...).stderr, message)
	}
}

func TestStatusCountsTheFeedsOfPartitions(t *testing.T) {
	t.Parallel()
	nodes := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("a/5")}})
	runner := newCommandRunner(t, nodes)
	require.Equal(t, []spanRecord{{Start: "a/", End: "a/5"}, {Start: "a/5", End: "a0"}},
		runJSON[map[string][]spanRecord](runner, "watch", "partitions", "--prefix", "a/", "--count", "3")["partitions"])
	require.Contains(t, runner.requireExit(exitInvalidInput, "watch", "partitions", "--all").stderr, "count is 0")
	require.NotContains(t, runner.requireExit(exitSuccess, "status").stdout, "Feeds:")
	for _, err := range dialNodes(t, nodes).Watch(t.Context(), client.NewSpan([]byte("a/"), []byte("a/5")), client.WatchOptions{}) {
		require.NoError(t, err)
		require.Regexp(t, `Feeds: +1, at most [\d.]+ s behind`, runner.requireExit(exitSuccess, "status").stdout)
		break
	}
}

func TestRevocationEndsAFeed(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "reader", "read", "--prefix", "a/")
	cluster.requireExit(exitSuccess, "role", "assign", "reader", "app")
	cluster.requireExit(exitSuccess, "role", "wait")
	user, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), TLS: cluster.loadConfig("app")})
	require.NoError(t, err)
	defer user.Close()
	_, err = user.ListPartitions(t.Context(), client.NewPrefixSpan([]byte("b/")), 2)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	for _, err = range user.Watch(t.Context(), client.NewPrefixSpan([]byte("b/")), client.WatchOptions{}) {
		break
	}
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	revokeRole := sync.OnceFunc(func() {
		cluster.requireExit(exitSuccess, "role", "unassign", "reader", "app")
		cluster.requireExit(exitSuccess, "put", "a/1", "secret")
	})
	var event client.Event
	for event, err = range user.Watch(t.Context(), client.NewPrefixSpan([]byte("a/")), client.WatchOptions{}) {
		require.Empty(t, event.Key)
		revokeRole()
	}
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}
