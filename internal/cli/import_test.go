package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportNeitherRestoresNorDropsRowsSilently(t *testing.T) {
	t.Parallel()
	targetCluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	sourceCluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runCase := func(name string, test func(t *testing.T, target, source commandRunner)) {
		t.Run(name, func(t *testing.T) { test(t, newCommandRunner(t, targetCluster), newCommandRunner(t, sourceCluster)) })
	}
	hourAgo := time.Now().Add(-time.Hour).Format(time.RFC3339)

	runCase("a purge in another cluster than the export's", func(t *testing.T, target, source commandRunner) {
		path := source.exportRows("a/", 1)
		purge := target.runPurgeAndWait("--prefix", "a/")
		// The clocks of the source are a century ahead.
		ahead := writeTestFile(t, strings.ReplaceAll(readTestFile(t, path), `timestamp":"1`, `timestamp":"5`))
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "so pass --exported-at with the time")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", ahead).stderr, "so pass --exported-at with the time")
		target.requireImport(importCounts{Purged: 1, Lowered: 1}, ahead, "--exported-at", hourAgo)
		target.requireRows("a/")
		target.requireImport(importCounts{Loaded: 1}, path, "--exported-at", fmt.Sprint(purge.CommitTimestamp))

		require.NoError(t, os.Truncate(path, int64(strings.Index(readTestFile(t, path), "\n")+1)))
		require.Contains(t, target.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume").stderr, "export of cluster")
	})

	runCase("an export of release 0.1.0 names no cluster", func(t *testing.T, target, _ commandRunner) {
		export := readTestFile(t, target.exportRows("old/", 1))
		path := writeTestFile(t, regexp.MustCompile(`"cluster_id":"\d+",`).ReplaceAllString(export, ""))
		target.requireImport(importCounts{Superseded: 1}, path)
		target.runPurgeAndWait("--prefix", "old/")
		// The export may come from a restored cluster, so its own time is no safe advice.
		stderr := target.requireExit(exitInvalidInput, "import", path).stderr
		require.Regexp(t, `pass --exported-at with .*"Rows as of".*own time, 1\d+, is right only if`, stderr)
		require.NotRegexp(t, `--exported-at \d`, stderr)
	})

	runCase("a file without timestamps after a purge", func(t *testing.T, target, _ commandRunner) {
		path := writeTestFile(t, `{"key": "b/1", "value": "1"}`)
		target.requireImport(importCounts{Loaded: 1}, path)
		target.runPurgeAndWait("--prefix", "b/", "--written-before", "90d")
		target.requireImport(importCounts{Superseded: 1}, path)
		target.runPurgeAndWait("--prefix", "b/")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "whether it is older than that deletion")
		target.requireImport(importCounts{Purged: 1}, path, "--skip-purged")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path, "--exported-at", "2200-01-01T00:00:00Z").stderr, "at most")
		target.requireRows("b/")
	})

	runCase("a file without a header after a point delete", func(t *testing.T, target, _ commandRunner) {
		path := writeTestFile(t, `{"key": "f/1", "value": "1"}`)
		target.requireImport(importCounts{Loaded: 1}, path)
		deleted := runJSON[writeOutput](target, "delete", "f/1")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "--exported-at")
		target.requireImport(importCounts{Deleted: 1}, path, "--skip-purged")
		target.requireImport(importCounts{Deleted: 1}, path, "--exported-at", hourAgo)
		target.requireImport(importCounts{Loaded: 1}, path, "--exported-at", deleted.CommitTimestamp)
	})

	runCase("a file with old timestamps and no header after a purge", func(t *testing.T, target, _ commandRunner) {
		target.runPurgeAndWait("--prefix", "g/")
		path := writeTestFile(t, `{"key": "g/1", "value": "1", "timestamp": "1520000000000000000"}`)
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "whether it is older than that deletion")
	})

	runCase("an export of an idle span after the target's purge", func(t *testing.T, target, source commandRunner) {
		source.requireExit(exitSuccess, "put", "h/1", "value")
		purge := target.runPurgeAndWait("--prefix", "h/")
		exported := runJSON[map[string]any](source, "export", "--prefix", "h/", filepath.Join(t.TempDir(), "export.jsonl"))
		require.Greater(t, exported["read_timestamp"], fmt.Sprint(purge.CommitTimestamp))
	})

	runCase("retention before the load", func(t *testing.T, target, _ commandRunner) {
		target.runPurgeAndWait("--prefix", "c/", "--written-before", "90d")
		undated := writeTestFile(t, `{"key": "c/3", "value": "undated"}`)
		target.requireImport(importCounts{Purged: 1}, undated, "--exported-at", hourAgo, "--timestamp", "2019-01-01T00:00:00Z")
		target.requireImport(importCounts{Loaded: 1}, undated, "--exported-at", hourAgo)
		dated := writeTestFile(t, `{"key": "c/1", "value": "2018", "timestamp": "1520000000000000000"}
			{"key": "d/1", "value": "2018", "timestamp": "1520000000000000000"}
			{"key": "c/2", "value": "new", "timestamp": "5000000000000000000"}`)
		target.requireImport(importCounts{Loaded: 2, Purged: 1, Lowered: 1}, dated, "--exported-at", hourAgo)
		target.requireRows("c/", "c/2=new", "c/3=undated")
	})

	runCase("retention after the load", func(t *testing.T, target, _ commandRunner) {
		var lines strings.Builder
		for _, dayCount := range []int{10, 40, 4000, 6000} {
			timestamp := time.Now().AddDate(0, 0, -dayCount).Format(time.RFC3339)
			fmt.Fprintf(&lines, `{"key": "r/%d", "value": "days", "timestamp": %q}`+"\n", dayCount, timestamp)
		}
		target.requireImport(importCounts{Loaded: 4}, writeTestFile(t, lines.String()))
		target.runPurgeAndWait("--prefix", "r/", "--written-before", "5000d")
		target.requireRows("r/", "r/10=days", "r/40=days", "r/4000=days")
		target.runPurgeAndWait("--prefix", "r/", "--written-before", "30d")
		target.requireRows("r/", "r/10=days")
	})

	runCase("a tuple key keeps its origin for preconditions", func(t *testing.T, target, _ commandRunner) {
		path := writeTestFile(t, `{"tuple": [12, "general"], "value": "1", "timestamp": "2018-03-02T15:13:20+01:00"}`)
		target.requireImport(importCounts{Loaded: 1}, path)
		target.requireExit(exitSuccess, "put", "--tuple", "12,general", "2", "--if-timestamp", "1520000000000000000")
	})

	runCase("only an as-of time lets a file replace rows", func(t *testing.T, target, _ commandRunner) {
		target.putRow("k/1", "stored")
		path := writeTestFile(t, `{"key": "k/1", "value": "file"}`)
		target.requireImport(importCounts{Superseded: 1}, path)
		for flag, replacement := range map[string]string{
			"--overwrite": "--exported-at now", "--restore-purged": "--undo", "--restore-deleted": "--allow-lost-deletes",
		} {
			require.Contains(t, target.requireExit(exitInvalidInput, "import", path, flag).stderr, replacement)
		}
		target.requireImport(importCounts{Loaded: 1}, path, "--exported-at", "now", "--timestamp", "now", "--rate", "1MiB")
		target.requireRows("k/", "k/1=file")
	})

	runCase("fewer rows than the footer counts", func(t *testing.T, target, _ commandRunner) {
		lines := strings.SplitAfter(readTestFile(t, target.exportRows("e/", 1)), "\n")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", writeTestFile(t, lines[0]+lines[2])).stderr, "footer counts 1")
	})
}

func TestLargeSortedFileIsLoadedWholeInSections(t *testing.T) {
	t.Parallel()
	const rowCount = 55_000 // The file has two sections.
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("a/3")}}))
	path := runner.exportRows("a/", rowCount)
	purge := runner.runPurgeAndWait("--prefix", "a/")
	runner.requireExit(exitSuccess, "delete", "a/54999")
	runner.requireImport(importCounts{Loaded: rowCount - 1, Deleted: 1}, path, "--undo", purge.PurgeID)
}
