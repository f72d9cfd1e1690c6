package cli

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The base has "kept", "overwritten", "deleted" and "purged/base". The change files overwrite and delete those two, and put
// "added" and "purged/change". Only the ledger has the later purge of "purged/", whose name is "golden".
func TestRepositoryOfAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	directory, nodes := t.TempDir(), localtest.StartCluster(t, local.Options{NodeCount: 1})
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/repository-0.8.0")))
	runner := newCommandRunner(t, nodes)
	runner.requireExit(exitSuccess, "backup", "verify", "file://"+directory)
	runner.requireExit(exitSuccess, "backup", "restore", "file://"+directory, "--drill", "--yes")
	var actual []string
	for row, err := range dialNodes(t, nodes).Scan(t.Context(), client.NewSpan([]byte("a"), []byte("z")), client.ScanOptions{}).All() {
		require.NoError(t, err)
		actual = append(actual, string(row.Key)+"="+string(row.Value))
	}
	require.Equal(t, []string{"added=change", "kept=base", "overwritten=change"}, actual)
	require.Contains(t, runner.requireExit(exitSuccess, "purge", "list").stdout, "golden")
}
