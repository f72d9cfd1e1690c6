package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// expireBases removes the bases that start with one of startKeys from the catalog of a repository without a writer.
func expireBases(t *testing.T, url string, startKeys map[string]bool) {
	store, err := objectstore.Open(t.Context(), url)
	require.NoError(t, err)
	opened, err := repository.Open(store, nil)
	require.NoError(t, err)
	ledger, err := opened.LoadLedger()
	require.NoError(t, err)
	segment := &backuppb.Segment{Summary: ledger.State.Summary}
	for _, run := range ledger.State.Catalog.Runs {
		if startKeys[string(run.Span.Start)] {
			segment.Expiries = append(segment.Expiries, &backuppb.StreamExpiry{Stream: run.Stream, Sequence: objectstore.Unlimited})
		}
	}
	require.NoError(t, ledger.AppendSegment(segment, 1, 1000))
}

func TestRestoreListsEachSpanThatItLeavesOut(t *testing.T) {
	t.Parallel()
	const missingCount = 25 // A status lists 20 spans.
	url, isMissing := "file://"+t.TempDir(), map[string]bool{}
	var splitKeys [][]byte
	var expectedSpans []string
	for index := range 2 * missingCount {
		key := fmt.Sprintf("k/%02d", index)
		splitKeys, isMissing[key] = append(splitKeys, []byte(key)), index%2 == 0
		if isMissing[key] {
			expectedSpans = append(expectedSpans, fmt.Sprintf("%s k/%02d 0", key, index+1))
		}
	}
	nodes := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: splitKeys})
	source := newCommandRunner(t, nodes)
	for _, key := range splitKeys {
		source.putRow(string(key), "value")
	}
	source.requireExit(exitSuccess, "backup", "create", url)
	require.Contains(t, source.requireExit(exitInvalidInput, "backup", "restore", url, "--prefix", "k/", "--live", "--allow-stale", "--allow-missing",
		"--yes").stderr, "a live restore does not take")
	require.NoError(t, nodes.Nodes[0].Kill())
	expireBases(t, url, isMissing)

	restore := []string{"backup", "restore", url, "--drill", "--yes"}
	target, _ := startSingleNode(t, local.Options{})
	require.Contains(t, target.requireExit(exitInvalidInput, append(restore, "--allow-stale")...).stderr, "has no base")
	require.Contains(t, target.requireExit(exitInvalidInput, append(restore, "--allow-missing")...).stderr, "needs --allow-stale")
	restore = append(restore, "--allow-stale", "--allow-missing")
	require.Contains(t, target.requireExit(exitInvalidInput, append(restore, "--start", "k/00", "--end", "k/01")...).stderr, "has no base")

	result := target.requireExit(exitSuccess, restore...)
	require.Equal(t, missingCount, strings.Count(result.stderr, "No base:"))
	require.Equal(t, missingCount, strings.Count(result.stdout, "No base:"))
	rows := target.requireExit(exitSuccess, "scan", "--prefix", "k/").stdout
	for key, isLeftOut := range isMissing {
		require.Equal(t, !isLeftOut, strings.Contains(rows, key), key)
	}
	other, _ := startSingleNode(t, local.Options{})
	var actualSpans []string
	for _, stale := range runProto(other, new(pb.Restore), restore...).StaleSpans {
		actualSpans = append(actualSpans, fmt.Sprintf("%s %s %d", stale.Span.Start, stale.Span.End, stale.Timestamp))
	}
	require.Equal(t, expectedSpans, actualSpans)
}
