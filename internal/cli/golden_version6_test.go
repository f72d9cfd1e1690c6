package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// The writer puts "k/first", and then "k/lost". All voters of its data shard return to disks from between the two, and it puts "k/later".
// After the new base that this causes, it puts "k/last", and purges "purged/" under the name "last".
func TestGoldenRepositoryHasTheStateOfVersion6(t *testing.T) {
	t.Parallel()
	const lostCommitTimestamp = "1799570548124026258"
	rows, purges := restoreGoldenRepository(t, "0.12.0")
	require.Equal(t, []string{"k/first=1", "k/last=1", "k/later=1"}, rows)
	require.Contains(t, purges, "last")
	rows, _ = restoreGoldenRepository(t, "0.12.0", "--at", lostCommitTimestamp)
	require.Equal(t, []string{"k/first=1", "k/lost=1"}, rows)

	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/repository-0.12.0")))
	runner, _ := startSingleNode(t, local.Options{})
	require.Len(t, runJSON[struct{ Periods []any }](runner, "backup", "list", "file://"+directory).Periods, 2, "the log gap ends a period")

	// Only counted_streams shows that the stream had this file.
	const newestChangeFile = "changes/18f95be0acab1092-38390ba242296d2f-5ae6b4149b884e0c-changes/0000000004-18f95be0acab1092"
	require.NoError(t, os.Remove(filepath.Join(directory, newestChangeFile)))
	result := runner.runWithInput("", "backup", "verify", "file://"+directory)
	require.NotEqual(t, exitSuccess, result.exitCode)
	require.Contains(t, result.stderr, "1 of the newest change files")
}
