package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

func TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	const rowCount = maxChunkRowCount + 10
	rows, footer, _ := strings.Cut(readTestFile(t, runner.exportRows("a/", rowCount)), `{"tidemark_export_end"`)
	cutoff := runner.fixCutoff("a/")

	reader, writer := io.Pipe()
	var stdout, stderr bytes.Buffer
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- Run(append([]string{"import", "-", "--overwrite", "--output", "json"}, runner.globalArguments...), reader, &stdout, &stderr)
		_ = reader.Close()
	}()
	_, err := io.WriteString(writer, rows)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return runJSON[map[string]any](runner, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--dry-run")["row_count"] == 10.0
	}, 2*time.Minute, 50*time.Millisecond, "the first chunk is not written")
	runner.requireExit(exitSuccess, "put", "a/00001", "edited")
	runner.requireExit(exitSuccess, "put", "a/new", "sent")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--yes")
	_, err = io.WriteString(writer, `{"tidemark_export_end"`+footer)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	require.Equal(t, exitSuccess, <-exitCode, stderr.String())
	remaining := runner.readRows("scan", "--prefix", "a/")
	require.Equal(t, []string{"a/00001=edited", "a/new=sent"}, remaining[:min(3, len(remaining))])
	var counts importCounts
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &counts))
	require.Equal(t, importCounts{ImportedCount: 1, PurgedCount: rowCount - 1}, counts)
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
		assert.Empty(knownbug.ExpectFailure(t, "import-restores-deleted-rows"), runner.readRows("scan", "--prefix", "b/"))
	})

	t.Run("a purge in another cluster", func(t *testing.T) {
		source, target := newCommandRunner(t, cluster), newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
		path := source.exportRows("c/", 1)
		source.runPurgeAndWait("--prefix", "c/")
		target.requireExit(exitSuccess, "import", path)
		assert.Empty(knownbug.ExpectFailure(t, "import-restores-deleted-rows"), target.readRows("scan", "--prefix", "c/"))
	})
}
