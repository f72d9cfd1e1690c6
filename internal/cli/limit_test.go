package cli

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRateLimitRefusesOnlyTheRowsOfItsSpan(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "limit", "set", "--prefix", "a/", "--rows-per-second", "500")
	runner.requireExit(exitInvalidInput, "limit", "set", "--prefix", "b/")
	runner.requireExit(exitInvalidInput, "limit", "set", "--prefix", "b/", "--rows-per-second", "1000000001")
	runner.requireExit(exitInvalidInput, "limit", "set", "--prefix", "a/b/", "--rows-per-second", "5")
	runner.requireExit(exitInvalidInput, "limit", "remove", "--prefix", "a/b/")
	require.Contains(t, runner.requireExit(exitSuccess, "status").stdout, "Rate limits:")

	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout, CutoffTimeout: time.Minute})
	require.NoError(t, err)
	defer store.Close()
	span := client.NewPrefixSpan([]byte("a/"))
	require.ErrorIs(t, store.SetRateLimit(t.Context(), client.Span{}, 1), client.ErrInvalidArgument)
	require.NoError(t, store.SetRateLimit(t.Context(), span, 1))
	limits := runJSON[map[string][]rateLimitRecord](runner, "limit", "list")["limits"]
	require.Len(t, limits, 1)
	require.EqualValues(t, 1, limits[0].RowsPerSecond)

	var batch client.Batch // Its debt outlasts the test.
	for index := range 10_000 {
		batch.Put(fmt.Append(nil, "a/", index), nil)
	}
	_, err = store.Write(t.Context(), &batch)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		_, err = store.Get(ctx, []byte("a/1"), client.ReadOptions{})
		return err == nil || errors.Is(err, client.ErrOverloaded)
	}, time.Minute, time.Millisecond)
	require.ErrorContains(t, err, "rate limit of 1 rows per second")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = store.MultiScan(ctx, []client.Span{client.NewPrefixSpan([]byte("b/")), span}, client.MultiScanOptions{Limit: 1})
	require.Error(t, err)
	runner.requireExit(exitSuccess, "put", "b/1", "other")
	_, err = store.DeleteRange(t.Context(), client.NewPrefixSpan([]byte("a/2")))
	require.NoError(t, err)

	runner.requireExit(exitSuccess, "limit", "remove", "--prefix", "a/")
	runner.requireExit(exitSuccess, "get", "a/1")
	require.NoError(t, store.RemoveRateLimit(t.Context(), span))
	list, err := store.ListRateLimits(t.Context())
	require.NoError(t, err)
	require.Empty(t, list.Limits)
}

func TestMultiScanUnderARateLimitEndsAfterTheRowsOfOneSecond(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), Timeout: purgeTestTimeout})
	require.NoError(t, err)
	defer store.Close()
	var batch client.Batch
	for index := range 1000 {
		batch.Put(fmt.Append(nil, "a/", index), nil)
	}
	_, err = store.Write(t.Context(), &batch)
	require.NoError(t, err)
	span := client.NewPrefixSpan([]byte("a/"))
	require.NoError(t, store.SetRateLimit(t.Context(), span, 100))
	newCommandRunner(t, cluster).waitForOutput("status", "Rate limits:")
	pages, err := store.MultiScan(t.Context(), []client.Span{span, span}, client.MultiScanOptions{Limit: 1000})
	require.NoError(t, err)
	for _, page := range pages {
		require.Equal(t, 50, len(page.Rows))
		require.True(t, page.HasMore)
	}
}
