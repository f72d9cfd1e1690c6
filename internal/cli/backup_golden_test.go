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
	rows, purges := restoreGoldenRepository(t, "0.8.0")
	require.Equal(t, []string{"added=change", "kept=base", "overwritten=change"}, rows)
	require.Contains(t, purges, "golden")
}

// The first writer's base has "kept", "overwritten" and "purged/base". It then puts "overwritten" and "purged/change", purges "purged/"
// under the name "first", and puts "rolled-back". The second writer takes over at the time before that purge, of which release 0.9.0
// keeps no record. It puts "added", "removed/row" and "overwritten", and purges "removed/" under the name "second".
func TestTakeOverOfAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for release, rolledBackCommitTimestamp := range map[string]string{"0.9.0": "1799549078328473260", "0.10.0": "1799550634873795826"} {
		t.Run(release, func(t *testing.T) {
			rows, purges := restoreGoldenRepository(t, release)
			require.Equal(t, []string{"added=second", "kept=base", "overwritten=second"}, rows)
			require.Regexp(t, "(?s)second.*first", purges)

			rows, _ = restoreGoldenRepository(t, release, "--at", rolledBackCommitTimestamp)
			require.Equal(t, []string{"kept=base", "overwritten=first", "rolled-back=first"}, rows)
		})
	}
}

// The first writer's base has "kept", "overwritten", "deleted" and "purged/base". It then puts "overwritten" and "purged/change", purges
// "purged/" under the name "first", and puts "before-recovery". After a power loss, three of its five nodes run "recover". The successor
// cannot write to bases/, so only its change files have its writes: it puts "added" and "overwritten", deletes "deleted", puts
// "removed/row", and purges "removed/" under the name "second".
func TestSuccessorOfAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	const predecessorCommitTimestamp, successorCommitTimestamp = "1799560558613250966", "1799560591003914314" // Of "before-recovery" and "added".
	rows, purges := restoreGoldenRepository(t, "0.11.0")
	require.Equal(t, []string{"added=second", "before-recovery=first", "kept=base", "overwritten=second"}, rows)
	require.Regexp(t, "(?s)second.*first", purges)

	rows, _ = restoreGoldenRepository(t, "0.11.0", "--at", successorCommitTimestamp)
	require.Equal(t, []string{"added=second", "before-recovery=first", "deleted=base", "kept=base", "overwritten=first"}, rows)

	rows, _ = restoreGoldenRepository(t, "0.11.0", "--at", predecessorCommitTimestamp)
	require.Equal(t, []string{"before-recovery=first", "deleted=base", "kept=base", "overwritten=first"}, rows)
}

// restoreGoldenRepository verifies the repository of release, and restores it with flags. purges is the output of "purge list".
func restoreGoldenRepository(t *testing.T, release string, flags ...string) (rows []string, purges string) {
	t.Helper()
	directory, nodes := t.TempDir(), localtest.StartCluster(t, local.Options{NodeCount: 1})
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/repository-"+release)))
	runner := newCommandRunner(t, nodes)
	runner.requireExit(exitSuccess, "backup", "verify", "file://"+directory)
	runner.requireExit(exitSuccess, append([]string{"backup", "restore", "file://" + directory, "--drill", "--yes"}, flags...)...)
	for row, err := range dialNodes(t, nodes).Scan(t.Context(), client.NewSpan([]byte("a"), []byte("z")), client.ScanOptions{}).All() {
		require.NoError(t, err)
		rows = append(rows, string(row.Key)+"="+string(row.Value))
	}
	return rows, runner.requireExit(exitSuccess, "purge", "list").stdout
}

// Two shards have a base with "kept", "overwritten", "deleted", "purged/base", "sealed/base" and "undone/base". The writer then changes
// "overwritten" and "deleted", puts "added" and "purged/change", and adds 5 to "counter". It purges those three prefixes under the names
// "golden", "sealed" (with a seal) and "mistake", undoes the last, and creates the hold "case-17" and a policy.
func TestRepositoryOfTheBaselineIsRestored(t *testing.T) {
	t.Parallel()
	const overwriteCommitTimestamp = "1799596815786614727"
	rows, purges := restoreGoldenRepository(t, "0.13.0")
	require.Equal(t, []string{
		"added=change", "counter=\x00\x00\x00\x00\x00\x00\x00\x05\x18\xf9s\xc4\xf8\x96}_", "kept=base", "overwritten=change", "undone/base=base",
	}, rows)
	require.Regexp(t, "(?s)mistake.*sealed.*golden", purges)

	rows, _ = restoreGoldenRepository(t, "0.13.0", "--at", overwriteCommitTimestamp, "--undo", "mistake")
	require.Equal(t, []string{"deleted=base", "kept=base", "overwritten=change", "undone/base=base"}, rows)
}
