package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func readTestFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func makeImportLines(prefix string, count int) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, "{\"key\": \"%s%05d\", \"value\": \"%0300d\"}\n", prefix, index, index)
	}
	return lines.String()
}

func TestExportAndImport(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{SplitKeys: [][]byte{[]byte("large/03000")}}))
	exportTo := func(arguments ...string) string {
		path := filepath.Join(t.TempDir(), "export.jsonl")
		runner.requireExit(exitSuccess, append([]string{"export", path}, arguments...)...)
		return path
	}

	t.Run("any bytes return unchanged", func(t *testing.T) {
		for key, value := range map[string]string{"00": "", "0001ff": "fffe00", "00e282ac": "efbbbf0d0a22e280a83c"} {
			runner.requireExit(exitSuccess, "put", "--hex", key, value)
		}
		expected, path := runner.readRows("scan", "--hex", "--prefix", "00"), exportTo("--hex", "--prefix", "00")
		purge := runner.runPurgeAndWait("--hex", "--prefix", "00")
		runner.requireImport(importCounts{Loaded: 3}, path, "--undo", purge.PurgeID, "--hex")
		require.Equal(t, expected, runner.readRows("scan", "--hex", "--prefix", "00"))
	})

	t.Run("existing and purged rows are left out", func(t *testing.T) {
		runner.runPurgeAndWait("--prefix", "a/")
		first := runJSON[writeOutput](runner, "put", "a/covered", "1")
		for _, key := range []string{"a/above-cutoff", "a/edited"} {
			runner.requireExit(exitSuccess, "put", key, "1")
		}
		path := exportTo("--prefix", "a/")
		runner.runPurgeAndWait("--start", "a", "--end", "b", "--cutoff", first.CommitTimestamp)
		runner.requireExit(exitSuccess, "delete", "a/above-cutoff")
		runner.requireExit(exitSuccess, "put", "a/edited", "2")
		for name, content := range listSavedForms(t, readTestFile(t, path)) {
			require.Equal(t, importCounts{Superseded: 1, Deleted: 1, Purged: 1}, runJSON[importCounts](runner, "import", writeTestFile(t, content)), name)
		}
		runner.requireRows("a/", "a/edited=2")

		rowsOnly := writeTestFile(t, strings.Join(strings.Split(readTestFile(t, path), "\n")[1:4], "\n"))
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", rowsOnly).stderr, "--exported-at")
		foreign := writeTestFile(t, `{"key": "a/foreign", "value": "1"}`)
		require.Equal(t, importCounts{Purged: 1}, runJSON[importCounts](runner, "import", foreign, "--exported-at", first.CommitTimestamp))
		require.Equal(t, importCounts{Loaded: 1}, runJSON[importCounts](runner, "import", foreign, "--exported-at", "now"))
	})

	t.Run("a repeated key keeps its highest timestamp, or else its first row", func(t *testing.T) {
		var lines strings.Builder
		for index := range 20 {
			fmt.Fprintf(&lines, "{\"key\": \"repeated\", \"value\": \"%d\"}\n", index)
		}
		require.Equal(t, importCounts{Loaded: 1, Superseded: 19}, runJSON[importCounts](runner, "import", writeTestFile(t, lines.String())))
		require.Equal(t, []string{"repeated=0"}, runner.readRows("get", "repeated"))
		runner.requireImport(importCounts{Loaded: 1, Superseded: 2}, writeTestFile(t, `
			{"key": "dated", "value": "old", "timestamp": "2021-01-01T00:00:00Z"}
			{"key": "dated", "value": "newest", "timestamp": "2023-01-01T00:00:00Z"}
			{"key": "dated", "value": "newer", "timestamp": "2022-01-01T00:00:00Z"}`), "--exported-at", "now")
		require.Equal(t, []string{"dated=newest"}, runner.readRows("get", "dated"))
	})

	t.Run("interrupted runs resume", func(t *testing.T) {
		lines := makeImportLines("large/", 6000)
		result := runner.requireExit(exitInvalidInput, "import", writeTestFile(t, lines[:len(lines)*5/6+10]))
		require.Contains(t, result.stderr, "line 5001")
		require.Contains(t, result.stderr, "5,000 rows before that are done")
		require.Equal(t, loadRecord{Counts: importCounts{Loaded: 1000, Superseded: 10}, SkippedCount: 4990, ExistingCount: 10, ImportedCount: 1000},
			runJSON[loadRecord](runner, "import", writeTestFile(t, lines), "--skip-rows", "4990"))

		path := exportTo("--prefix", "large/")
		expected := readTestFile(t, path)
		require.Equal(t, 6002, strings.Count(expected, "\n"))
		runner.runPurgeAndWait("--prefix", "large/")
		require.Contains(t, runner.requireExit(exitInvalidInput, "export", "--prefix", "large/", path).stderr, "--resume")
		require.Contains(t, runner.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume").stderr, "differs from the flags")
		for _, length := range []int{strings.Index(expected, "\n") + 1, len(expected) / 3, len(expected) - 5, len(expected)} {
			require.NoError(t, os.Truncate(path, int64(length)))
			runner.requireExit(exitSuccess, "export", "--prefix", "large/", path, "--resume")
			require.True(t, expected == readTestFile(t, path), "resumed after %d bytes", length)
		}
		withoutFooter := writeTestFile(t, expected[:strings.Index(expected, `{"tidemark_export_end"`)])
		require.Contains(t, runner.requireExit(exitInvalidInput, "import", withoutFooter).stderr, "incomplete")
		require.Empty(t, runner.readRows("scan", "--prefix", "large/"))
		for _, content := range []string{"notes", "notes\n"} {
			unrelated := writeTestFile(t, content)
			runner.requireExit(exitInvalidInput, "export", "--all", unrelated, "--resume")
			require.Equal(t, content, readTestFile(t, unrelated))
		}
		require.NotContains(t, runner.requireExit(exitSuccess, "purge", "settings").stdout, "GC hold")
	})

	t.Run("bad lines are named", func(t *testing.T) {
		for expected, line := range map[string]string{
			`"value" is missing`: `{"key": "k"}`,
			"key has 0 bytes":    `{"key": "", "value": ""}`,
			`"op"`:               `{"op": "put", "key": "k", "value": ""}`,
			"the unit is":        `{"key": "k", "value": "", "timestamp": "1700000000"}`,
			"has version 2":      `{"tidemark_export": {"version": 2}}`,
		} {
			stderr := runner.requireExit(exitInvalidInput, "import", writeTestFile(t, "\n"+line)).stderr
			require.Contains(t, stderr, "line 2")
			require.Contains(t, stderr, expected)
		}
	})
}

func TestExportHoldsHistoryAndDelaysErasure(t *testing.T) {
	t.Parallel()
	const history = 5 * time.Second
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{Settings: []string{"--history=" + history.String(), "--erasure-deadline=7s"}}))
	const rowCount = 12_000 // More than the export reads ahead of its output.
	runner.requireExit(exitSuccess, "import", writeTestFile(t, makeImportLines("a/", rowCount)), "--exported-at", "now", "--allow-lost-deletes")

	reader, writer := io.Pipe()
	go func() {
		exitCode := Run(append([]string{"export", "--prefix", "a/", "--hold", "20s"}, runner.globalArguments...), nil, writer, io.Discard)
		writer.CloseWithError(fmt.Errorf("exit code %d", exitCode))
	}()
	_, err := reader.Read(make([]byte, 4096))
	require.NoError(t, err)
	purge := runner.runPurgeAndWait("--prefix", "a/")
	time.Sleep(history + 2*time.Second)
	status := runJSON[purgeRecord](runner, "purge", "status", purge.PurgeID)
	require.Equal(t, "gc_hold", status.Delays[0].Reason)

	rest, err := io.ReadAll(reader)
	require.EqualError(t, err, "exit code 0")
	require.Equal(t, rowCount+1, strings.Count(string(rest), "\n"))
	require.Equal(t, "erased", runJSON[purgeRecord](runner, "purge", "wait", purge.PurgeID).State)
	runner.requireExit(exitInvalidInput, "purge", "release-hold", "export-unknown")
}
