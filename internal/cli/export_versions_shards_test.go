package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// A hold keeps the GC threshold of the middle shard below those of its neighbors.
func TestExportOfVersionsStartsAtEachShardsThreshold(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	runner := newCommandRunner(t, cluster)
	write := func(arguments ...string) string { return runJSON[writeOutput](runner, arguments...).CommitTimestamp }
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/held/", "--name", "case")
	write("put", "a/before", "expired")
	write("put", "a/later", "expired")
	before, later := write("put", "a/before", "current"), write("put", "a/later", "current")
	first, edit := write("put", "a/held/1", "first"), write("put", "a/held/1", "edited")
	purge := write("delete-range", "--prefix", "a/held/", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", runner.runPurgeAndWait("--prefix", "a/a/", "--prefix", "a/z/").PurgeID)

	exported := runner.requireExit(exitSuccess, "export", "--prefix", "a/", "--versions").stdout
	lines := strings.SplitAfter(exported, "\n")
	require.Equal(t, fmt.Sprintf(`{"key":"a/before","value":"current","timestamp":%q}
{"key":"a/held/1","value":"edited","timestamp":%q,"deleted_timestamp":%q}
{"key":"a/held/1","value":"first","timestamp":%q,"overwritten_timestamp":%q}
{"key":"a/later","value":"current","timestamp":%q}
{"tidemark_export_end":{"row_count":4}}
`, before, edit, purge, first, edit, later), strings.Join(lines[1:], ""))

	// The export has released its hold, so only the held keys remain readable at its start timestamp.
	exported = runner.requireExit(exitSuccess, "export", "--hex", "--start", "612f68656c642f31", "--end", "612f68656c642f3100", "--versions").stdout
	lines = strings.SplitAfter(exported, "\n")
	require.Len(t, lines, 5)
	for lineCount := 1; lineCount <= 3; lineCount++ {
		path := writeTestFile(t, strings.Join(lines[:lineCount], ""))
		runner.requireExit(exitSuccess, "export", "--hex", "--start", "612f68656c642f31", "--end", "612f68656c642f3100", path, "--resume", "--versions")
		require.Equal(t, exported, readTestFile(t, path))
	}
}
