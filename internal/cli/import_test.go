package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestImportNeitherRestoresNorDropsRowsSilently(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	target, source := newCommandRunner(t, cluster), newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	exportRow := func(runner commandRunner, prefix string) string {
		path := filepath.Join(t.TempDir(), "export.jsonl")
		runner.requireExit(exitSuccess, "put", prefix+"1", "value")
		runner.requireExit(exitSuccess, "export", "--prefix", prefix, path)
		return path
	}
	hourAgo := time.Now().Add(-time.Hour).Format(time.RFC3339)

	t.Run("a purge in another cluster than the export's", func(t *testing.T) {
		path := exportRow(source, "a/")
		purge := target.runPurgeAndWait("--prefix", "a/")
		// The clocks of the source are a century ahead.
		ahead := writeTestFile(t, strings.ReplaceAll(readTestFile(t, path), `timestamp":"1`, `timestamp":"5`))
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "only clocks can order the two")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", ahead).stderr, "only clocks can order the two")
		require.Equal(t, importCounts{PurgedCount: 1}, runJSON[importCounts](target, "import", ahead, "--exported-at", hourAgo))
		require.Empty(t, target.readRows("scan", "--prefix", "a/"))
		require.Equal(t, importCounts{ImportedCount: 1}, runJSON[importCounts](target, "import", path, "--exported-at", fmt.Sprint(purge.CommitTimestamp)))

		require.NoError(t, os.Truncate(path, int64(strings.Index(readTestFile(t, path), "\n")+1)))
		require.Contains(t, target.requireExit(exitInvalidInput, "export", "--prefix", "a/", path, "--resume").stderr, "export of cluster")
	})

	t.Run("a file without timestamps after a purge", func(t *testing.T) {
		path := writeTestFile(t, `{"key": "b/1", "value": "1"}`)
		require.Equal(t, importCounts{ImportedCount: 1}, runJSON[importCounts](target, "import", path))
		target.runPurgeAndWait("--prefix", "b/", "--written-before", "90d")
		require.Equal(t, importCounts{ExistingCount: 1}, runJSON[importCounts](target, "import", path))
		target.runPurgeAndWait("--prefix", "b/")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "whether it is older than the purge")
		require.Equal(t, importCounts{PurgedCount: 1}, runJSON[importCounts](target, "import", path, "--skip-purged"))
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path, "--exported-at", "2200-01-01T00:00:00Z").stderr, "at most")
		require.Empty(t, target.readRows("scan", "--prefix", "b/"))
	})

	t.Run("a file with old timestamps and no header after a purge", func(t *testing.T) {
		target.runPurgeAndWait("--prefix", "g/")
		path := writeTestFile(t, `{"key": "g/1", "value": "1", "timestamp": "1520000000000000000"}`)
		require.Contains(t, target.requireExit(exitInvalidInput, "import", path).stderr, "whether it is older than the purge")
	})

	t.Run("an export of an idle span after the target's purge", func(t *testing.T) {
		source.requireExit(exitSuccess, "put", "h/1", "value")
		purge := target.runPurgeAndWait("--prefix", "h/")
		exported := runJSON[map[string]any](source, "export", "--prefix", "h/", filepath.Join(t.TempDir(), "export.jsonl"))
		require.Greater(t, exported["read_timestamp"], fmt.Sprint(purge.CommitTimestamp))
	})

	t.Run("retention after the export", func(t *testing.T) {
		target.runPurgeAndWait("--prefix", "c/", "--written-before", "90d")
		undated := writeTestFile(t, `{"key": "c/1", "value": "today"}`)
		require.Contains(t, target.requireExit(exitInvalidInput, "import", undated, "--exported-at", hourAgo).stderr, "has no timestamp")
		dated := writeTestFile(t, `{"key": "c/1", "value": "2018", "timestamp": "1520000000000000000"}
			{"key": "d/1", "value": "2018", "timestamp": "1520000000000000000"}
			{"key": "c/2", "value": "new", "timestamp": "5000000000000000000"}`)
		require.Equal(t, importCounts{ImportedCount: 2, PurgedCount: 1}, runJSON[importCounts](target, "import", dated, "--exported-at", hourAgo))
		require.Equal(t, []string{"c/2=new"}, target.readRows("scan", "--prefix", "c/"))
	})

	t.Run("fewer rows than the footer counts", func(t *testing.T) {
		lines := strings.SplitAfter(readTestFile(t, exportRow(target, "e/")), "\n")
		require.Contains(t, target.requireExit(exitInvalidInput, "import", writeTestFile(t, lines[0]+lines[2])).stderr, "footer counts 1")
	})

	t.Run("a purge whose receipt is not listed yet", func(t *testing.T) {
		store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
		require.NoError(t, err)
		defer store.Close()
		written, err := store.Put(t.Context(), []byte("f/1"), nil)
		require.NoError(t, err)
		target.runPurgeAndWait("--prefix", "f/")
		for _, overwritesRows := range []bool{false, true} {
			load := &importer{
				app: &app{stderr: io.Discard}, ctx: context.Background(), cluster: store, chunkKeys: map[string]bool{},
				flags:  &importFlags{overwritesRows: overwritesRows},
				purges: purgeFilter{exportTimestamp: written.CommitTimestamp, receipts: listedReceipts{refreshTime: time.Now().Add(time.Hour)}},
			}
			load.addRow(client.Row{Key: []byte("f/1"), Timestamp: written.CommitTimestamp})
			load.sendChunk()
			load.finishChunk()
			require.NoError(t, load.failure)
			require.Equal(t, importCounts{PurgedCount: 1}, load.counts)
		}
	})
}
