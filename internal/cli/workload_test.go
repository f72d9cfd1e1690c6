package cli

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/workload"
	"github.com/wilvane/tidemark/tuple"
)

func TestWorkloadRunReportsAndChecks(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	arguments := []string{"workload", "run", "--rate=500", "--duration=2s", "--tenants=20", "--rows-per-range-delete=50"}
	report := runJSON[map[string]any](runner, append(arguments, "--shards=3", "--clients=3", "--get-share=0.3", "--page-rows=5",
		"--older-page-share=0.5", "--key-padding=100", "--small-range-delete-share=0.5")...)
	for _, field := range []string{
		"rows_per_second", "cpu_microseconds_per_call", "rows_per_core_second", "write_p99_ms", "read_p99_ms", "longest_write_ms",
	} {
		require.Positive(t, report[field], field)
	}
	require.Equal(t, 0.0, report["violation_count"])
	require.Positive(t, report["check"].(map[string]any)["read_row_count"])

	report = runJSON[map[string]any](runner, append(arguments, "--sessions=5", "--clients=2", "--get-share=0.3", "--skip-cpu")...)
	require.Equal(t, 0.0, report["violation_count"])
	require.Positive(t, report["check"].(map[string]any)["session_read_count"])

	// Range deletes that the generator does not know of look like lost rows.
	other, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
	require.NoError(t, err)
	defer other.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = other.DeleteRange(ctx, workload.GetSpan())
		}
	}()
	require.Contains(t, runner.requireExit(exitCheckFailed, arguments...).stdout, "lost_row")
}

func TestFullPostsAreCheckedAndCounted(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	report := runJSON[workload.Report](newCommandRunner(t, cluster),
		"workload", "run", "--full-posts", "--rate=1000", "--duration=2s", "--tenants=20", "--rows-per-range-delete=0", "--shards=3")
	require.Zero(t, report.ErrorCount)
	require.Positive(t, report.Check.ReadCount)

	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
	require.NoError(t, err)
	defer store.Close()
	const kindNonce, kindAuthor, kindTotal = 3, 4, 6
	counts := map[int64]int64{}
	for row, err := range store.Scan(t.Context(), workload.GetSpan(), client.ScanOptions{}).All() {
		require.NoError(t, err)
		elements, err := tuple.Unpack(row.Key)
		require.NoError(t, err)
		if kind := elements[2].(int64); kind == kindTotal {
			counts[kind] += int64(binary.BigEndian.Uint64(row.Value))
		} else {
			counts[kind]++
		}
	}
	require.Positive(t, counts[kindTotal])
	require.Equal(t, counts[kindNonce], counts[kindTotal])
	require.Equal(t, counts[kindAuthor], counts[kindTotal])
}

func TestWorkloadRefusesBadFlags(t *testing.T) {
	runner := commandRunner{t: t}
	for flag, expected := range map[string]string{
		"--profile=chat":      `profile is "chat"`,
		"--rate=-1":           "rate is -1",
		"--tenants=0":         "tenant count is 0",
		"--duration=0s":       "--duration is 0",
		"--value-size=5MiB":   "value size is 5242880",
		"--generator-index=1": "generator index is 1",
		"--clients=0":         "--clients is 0",
		"--callers=-1":        "caller count is -1",
		"--page-rows=0":       "page row count is 0",
		"--burst-factor=5":    "burst factor is 5 and rate is 0",
		"--burst-period=0s":   "burst period 0s",
		"--shards=-2":         "--shards is -2",
	} {
		require.Contains(t, runner.requireExit(exitInvalidInput, "workload", "run", flag).stderr, expected)
	}
	require.Len(t, strings.Fields(runner.requireExit(exitSuccess, "workload", "split-keys", "--shards=4", "--tenants=100").stdout), 3)
}

func TestDemoPassesAndLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	var stdout, stderr bytes.Buffer
	require.Equal(t, exitSuccess, Run([]string{"demo", "--step-duration=200ms"}, nil, &stdout, &stderr), stderr.String())
	require.Contains(t, stdout.String(), "PASSED")
	require.Contains(t, stderr.String(), "spans 2 shards")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
