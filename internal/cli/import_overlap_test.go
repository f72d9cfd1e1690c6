package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// exportRows loads rowCount rows, and returns the path of their export.
func (runner commandRunner) exportRows(prefix string, rowCount int) string {
	path := filepath.Join(runner.t.TempDir(), "export.jsonl")
	runner.requireExit(exitSuccess, "import", writeTestFile(runner.t, makeImportLines(prefix, rowCount)))
	runner.requireExit(exitSuccess, "export", "--prefix", prefix, path)
	return path
}

// fixCutoff returns the cutoff of a purge that begins now.
func (runner commandRunner) fixCutoff(prefix string) string {
	return fmt.Sprint(runJSON[map[string]any](runner, "delete-range", "--prefix", prefix, "--dry-run")["cutoff"])
}

// waitForFirstChunk waits until an import has overwritten all but ten rows of a/ after cutoff.
func (runner commandRunner) waitForFirstChunk(cutoff string) {
	require.Eventually(runner.t, func() bool {
		return runJSON[map[string]any](runner, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--dry-run")["row_count"] == 10.0
	}, 2*time.Minute, 50*time.Millisecond)
}

// startImport writes rows to an import, and waits for its first chunk. The returned function writes the rest of
// the input, and waits for the command.
func (runner commandRunner) startImport(rows, cutoff string) (finishImport func(rest string) commandResult) {
	reader, writer := io.Pipe()
	var stdout, stderr bytes.Buffer
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- Run(append([]string{"import", "-", "--overwrite", "--output", "json"}, runner.globalArguments...), reader, &stdout, &stderr)
		_ = reader.Close()
	}()
	_, err := io.WriteString(writer, rows)
	require.NoError(runner.t, err)
	runner.waitForFirstChunk(cutoff)
	return func(rest string) commandResult {
		_, err := io.WriteString(writer, rest)
		require.NoError(runner.t, errors.Join(err, writer.Close()))
		code := <-exitCode
		return commandResult{code, stdout.String(), stderr.String()}
	}
}

const footerStart = `{"tidemark_export_end"`

func TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	const rowCount = maxChunkRowCount + 10
	rows, footer, _ := strings.Cut(readTestFile(t, runner.exportRows("a/", rowCount)), footerStart)
	cutoff := runner.fixCutoff("a/")
	runner.requireExit(exitSuccess, "put", "a/00000", "overwritten")
	finishImport := runner.startImport(rows, cutoff)
	runner.requireExit(exitSuccess, "put", "a/00001", "edited")
	runner.requireExit(exitSuccess, "put", "a/new", "sent")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")

	result := finishImport(footerStart + footer)
	require.Equal(t, exitFailure, result.exitCode, result.stderr)
	require.Contains(t, result.stderr, "all rows are done, but a purge ran during the import, whose undo has given a new timestamp to 1 row (a/00000)")
	remaining := runner.readRows("scan", "--prefix", "a/")
	require.Equal(t, []string{"a/00000=overwritten", "a/00001=edited", "a/new=sent"}, remaining[:min(4, len(remaining))])
	var counts importCounts
	require.NoError(t, json.Unmarshal([]byte(result.stdout), &counts))
	require.Equal(t, importCounts{ImportedCount: 1, PurgedCount: rowCount - 1}, counts)
}

func TestImportDoesNotOfferToSkipRowsThatItRemoved(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	rows := makeImportLines("a/", maxChunkRowCount+10)
	runner.requireExit(exitSuccess, "import", writeTestFile(t, rows))
	first, rest, _ := strings.Cut(rows, "\n")
	reader, writer := io.Pipe()
	var stderr bytes.Buffer
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- Run(append([]string{"import", "-", "--overwrite"}, runner.globalArguments...), reader, io.Discard, &stderr)
		_ = reader.Close()
	}()
	_, err := io.WriteString(writer, first+"\n")
	require.NoError(t, err)
	cutoff := runner.fixCutoff("a/") // It follows the start of the import, and precedes its writes.
	_, err = io.WriteString(writer, rest)
	require.NoError(t, err)
	runner.waitForFirstChunk(cutoff)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	require.NoError(t, writer.Close())

	require.Equal(t, exitInvalidInput, <-exitCode, &stderr)
	require.Contains(t, stderr.String(), "do not skip them")
	require.NotContains(t, stderr.String(), "--skip-rows")
}

func TestImportRestoresNoDeletedRow(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})

	t.Run("a purge that commits after the import", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		path := runner.exportRows("a/", 1)
		cutoff := runner.fixCutoff("a/")
		runner.requireExit(exitSuccess, "import", path, "--overwrite")
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
		assert.Empty(knownbug.ExpectFailure(t, "import-concurrent-purge"), runner.readRows("scan", "--prefix", "a/"))
	})

	t.Run("a point delete", func(t *testing.T) {
		runner := newCommandRunner(t, cluster)
		path := runner.exportRows("b/", 1)
		runner.requireExit(exitSuccess, "delete", "b/00000")
		runner.requireExit(exitSuccess, "import", path)
		require.Empty(t, runner.readRows("scan", "--prefix", "b/"))
	})

	t.Run("a purge in another cluster", func(t *testing.T) {
		source, target := newCommandRunner(t, cluster), newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
		path := source.exportRows("c/", 1)
		source.runPurgeAndWait("--prefix", "c/")
		target.requireExit(exitSuccess, "import", path)
		assert.Empty(knownbug.ExpectFailure(t, "import-restores-deleted-rows"), target.readRows("scan", "--prefix", "c/"))
	})
}

func TestImportUndoesItsWritesInASealedSpan(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	rows, footer, _ := strings.Cut(readTestFile(t, runner.exportRows("a/", maxChunkRowCount+10)), footerStart)
	cutoff := runner.fixCutoff("a/")
	runner.requireExit(exitSuccess, "put", "a/00000", "overwritten")
	finishImport := runner.startImport(rows, cutoff)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "a/")
	result := finishImport(footerStart + footer)
	require.Zero(t, len(runner.readRows("scan", "--prefix", "a/")))
	require.Equal(t, exitFailure, result.exitCode)
	require.Contains(t, result.stderr, "may be lost, first that of a/00000")
}

// newTestImporter returns an importer with --overwrite whose export was made at exportTimestamp.
func newTestImporter(t *testing.T, cluster *local.Cluster, exportTimestamp client.Timestamp) *importer {
	command := &app{stderr: io.Discard, endpoints: cluster.GetEndpoints(), timeout: time.Minute, cutoffTimeout: time.Minute}
	t.Cleanup(func() {
		for _, cleanup := range command.cleanups {
			cleanup()
		}
	})
	load := &importer{
		app: command, ctx: t.Context(), flags: &importFlags{overwritesRows: true}, chunkKeys: map[string]bool{},
		purges: purgeFilter{app: command, span: &keyspan.Span{}, exportTimestamp: exportTimestamp, knownPurgeIDs: map[string]bool{}},
	}
	var dialError, journalError error
	load.cluster, dialError = command.dialClient(t.Context())
	load.journal, journalError = command.createImportJournal()
	require.NoError(t, errors.Join(dialError, journalError))
	return load
}

// importOverlappedRow overwrites the live row a/1 between a purge's cutoff and its commit.
func importOverlappedRow(t *testing.T, cluster *local.Cluster) (commandRunner, *importer) {
	runner := newCommandRunner(t, cluster)
	exported, err := strconv.ParseUint(runJSON[writeOutput](runner, "put", "a/1", "exported").CommitTimestamp, 10, 64)
	require.NoError(t, err)
	cutoff := runner.fixCutoff("a/")
	runner.requireExit(exitSuccess, "put", "a/1", "live")
	load := newTestImporter(t, cluster, client.Timestamp(exported))
	load.addRow(client.Row{Key: []byte("a/1"), Value: []byte("exported"), Timestamp: client.Timestamp(exported)})
	load.sendChunk()
	load.finishChunk()
	require.NoError(t, load.failure)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	return runner, load
}

func TestRowThatAnImportRestoredDoesNotSurviveASecondPurge(t *testing.T) {
	t.Parallel()
	runner, load := importOverlappedRow(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	cutoff := runner.fixCutoff("a/")
	require.NoError(t, load.refreshReceipts(t.Context()))
	require.Equal(t, []string{"a/1=live"}, runner.readRows("scan", "--prefix", "a/"))
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	require.True(t, load.checkImportedRows(t.Context()))
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
	require.Equal(t, importCounts{PurgedCount: 1}, load.counts)
}

func TestImportUndoesAWriteThatHasLeftTheHistory(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, load := importOverlappedRow(t, cluster)
	now := runner.fixCutoff("a/")
	require.NoError(t, cluster.Kill())
	localtest.StartCluster(t, local.Options{Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), Settings: []string{"--history=2s", "--erasure-deadline=10s"}})
	require.Eventually(t, func() bool {
		return runner.runWithInput("", "get", "a/1", "--at", now).exitCode == exitInvalidInput
	}, 2*time.Minute, 50*time.Millisecond)
	require.True(t, load.checkImportedRows(t.Context()))
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
	require.ErrorIs(t, load.restoreError, client.ErrBelowGCThreshold)
}

func TestInterruptedImportJournalsItsWritesInFlight(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	load := newTestImporter(t, cluster, client.NewTimestamp(time.Now()))
	ctx, interrupt := context.WithCancel(t.Context())
	load.ctx, load.purges.receipts.refreshTime = ctx, time.Now().Add(time.Hour)
	load.addRow(client.Row{Key: []byte("a/1")})
	require.NoError(t, cluster.Nodes[0].SendSignal(syscall.SIGSTOP))
	load.sendChunk()
	interrupt()
	time.AfterFunc(500*time.Millisecond, func() { _ = cluster.Nodes[0].SendSignal(syscall.SIGCONT) })
	load.finishChunk()
	require.Len(t, load.journal.chunks, 1)
}

func TestImportUndoesRowsThatItsJournalCouldNotStore(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	exported, err := strconv.ParseUint(runJSON[writeOutput](runner, "put", "a/1", "exported").CommitTimestamp, 10, 64)
	require.NoError(t, err)
	cutoff, load := runner.fixCutoff("a/"), newTestImporter(t, cluster, client.Timestamp(exported))
	require.NoError(t, load.journal.file.Close())
	load.addRow(client.Row{Key: []byte("a/1"), Timestamp: client.Timestamp(exported)})
	load.sendChunk()
	load.finishChunk()
	require.ErrorContains(t, load.failure, "write the import's journal")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	require.True(t, load.checkImportedRows(t.Context()))
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
}

func TestUndoOutlastsTheContextOfItsImport(t *testing.T) {
	t.Parallel()
	runner, load := importOverlappedRow(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	require.NoError(t, load.purges.listReceipts(t.Context()))
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.NoError(t, load.undoOverlappedRows(expired))
	require.Equal(t, []string{"a/1=live"}, runner.readRows("scan", "--prefix", "a/"))
}

// The cluster receives the same requests in both cases, and the rule keeps a row that is written after the cutoff.
func TestPurgeWithAnEarlyCutoffTakesItsPositionAmongAnImportsRows(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	for prefix, isOneImport := range map[string]bool{"one/": true, "two/": false} {
		before, after := runner.putRow(prefix+"before", "exported"), runner.putRow(prefix+"after", "exported")
		cutoff, exportTimestamp := runner.fixCutoff(prefix), runner.putRow("b", "later").Timestamp
		load := newTestImporter(t, cluster, exportTimestamp)
		load.importRows(t, before)
		if !isOneImport {
			require.True(t, load.checkImportedRows(t.Context()))
			load = newTestImporter(t, cluster, exportTimestamp)
		}
		runner.requireExit(exitSuccess, "delete-range", "--prefix", prefix, "--cutoff", cutoff, "--yes")
		load.importRows(t, after)
		require.True(t, load.checkImportedRows(t.Context()))
		require.NoError(t, load.failure)
		require.True(t, load.purges.hasEarlyCutoff)
		require.Equal(t, []string{prefix + "before=exported"}, runner.readRows("scan", "--prefix", prefix))
	}
}

// importRows writes rows, and waits for their results.
func (load *importer) importRows(t *testing.T, rows ...client.Row) {
	for _, row := range rows {
		load.addRow(row)
	}
	load.sendChunk()
	load.finishChunk()
	require.NoError(t, load.failure)
}

// putRow returns the row that it has written.
func (runner commandRunner) putRow(key, value string) client.Row {
	timestamp, err := strconv.ParseUint(runJSON[writeOutput](runner, "put", key, value).CommitTimestamp, 10, 64)
	require.NoError(runner.t, err)
	return client.Row{Key: []byte(key), Value: []byte(value), Timestamp: client.Timestamp(timestamp)}
}

func TestUndoCountsEachRowOfARepeatedKeyOnce(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner := newCommandRunner(t, cluster)
	deleted, restored := runner.putRow("a/1", "exported"), runner.putRow("a/2", "exported")
	firstCutoff := runner.fixCutoff("a/")
	runner.putRow("a/2", "live")
	secondCutoff, load := runner.fixCutoff("a/"), newTestImporter(t, cluster, restored.Timestamp)
	load.importRows(t, deleted, restored, deleted, restored, deleted)
	for _, cutoff := range []string{firstCutoff, secondCutoff} {
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
		require.True(t, load.checkImportedRows(t.Context()))
		require.Equal(t, importCounts{PurgedCount: 5}, load.counts)
	}
	require.Empty(t, runner.readRows("scan", "--prefix", "a/"))
}
