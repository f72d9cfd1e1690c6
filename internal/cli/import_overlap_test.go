package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// importRow loads one row whose origin is its as-of time.
func (runner commandRunner) importRow(expected importCounts, key, value, asOf string) {
	runner.t.Helper()
	runner.requireImport(expected, writeTestFile(runner.t, fmt.Sprintf(`{"key": %q, "value": %q}`, key, value)), "--exported-at", asOf)
}

// Each case is named after the journal's entry for the bug that a client-side rollback had in it.
func TestImportsBetweenACutoffAndItsCommit(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	loaded, superseded, purged := importCounts{Loaded: 1}, importCounts{Superseded: 1}, importCounts{Purged: 1}
	// early is a timestamp from before the case. prefix is also its only key.
	for name, runCase := range map[string]func(runner commandRunner, prefix, early string){
		"import-concurrent-purge": func(runner commandRunner, prefix, _ string) {
			runner.putRow(prefix, "replaced")
			asOf, commitPurge := runner.fixCutoff(prefix), runner.beginPurge(prefix)
			runner.importRow(loaded, prefix, "purged", asOf)
			commitPurge()
			runner.requireRows(prefix)
		},
		"import-skips-restored-copy": func(runner commandRunner, prefix, early string) {
			commitFirst := runner.beginPurge(prefix)
			runner.putRow(prefix, "live")
			commitSecond := runner.beginPurge(prefix)
			runner.importRow(superseded, prefix, "exported", early)
			commitFirst()
			commitSecond()
			runner.requireRows(prefix)
			runner.importRow(loaded, prefix, "new", "now")
			runner.requireRows(prefix, prefix+"=new")
		},
		"import-skips-undone-rows": func(runner commandRunner, prefix, early string) {
			commitPurge := runner.beginPurge(prefix)
			runner.importRow(loaded, prefix, "purged", early)
			runner.importRow(loaded, prefix, "new", "now")
			commitPurge()
			runner.requireRows(prefix, prefix+"=new")
		},
		"backup-overwrite-before-undo": func(runner commandRunner, prefix, early string) {
			commitPurge := runner.beginPurge(prefix)
			runner.importRow(loaded, prefix, "purged", early)
			path := runner.exportPrefix(prefix)
			commitPurge()
			runner.requireImport(purged, path)
			runner.requireRows(prefix)
		},
		"backup-restores-undone-rows": func(runner commandRunner, prefix, early string) {
			commitPurge := runner.beginPurge(prefix)
			runner.importRow(loaded, prefix, "purged", early)
			beforeCommit := runner.exportPrefix(prefix)
			commitPurge()
			afterCommit := runner.exportPrefix(prefix)
			runner.putRow(prefix, "edited")
			runner.requireImport(purged, beforeCommit, afterCommit, "--allow-lost-deletes")
			runner.requireRows(prefix, prefix+"=edited")
		},
		"undo-renews-finished-rows": func(runner commandRunner, prefix, early string) {
			commitFirst := runner.beginPurge(prefix)
			runner.importRow(loaded, prefix, "purged", early)
			runner.importRow(loaded, prefix, "finished", "now")
			commitFirst()
			commitSecond := runner.beginPurge(prefix)
			runner.importRow(purged, prefix, "purged", early)
			runner.requireRows(prefix, prefix+"=finished")
			commitSecond()
			runner.requireRows(prefix)
		},
		"undo-renews-restored-rows": func(runner commandRunner, prefix, early string) {
			commitFirst := runner.beginPurge(prefix)
			runner.putRow(prefix, "live")
			runner.importRow(superseded, prefix, "exported", early)
			commitFirst()
			commitSecond := runner.beginPurge(prefix)
			runner.importRow(purged, prefix, "exported", early)
			runner.requireRows(prefix, prefix+"=live")
			commitSecond()
			runner.requireRows(prefix)
		},
		"overwrite-restores-deleted": func(runner commandRunner, prefix, _ string) {
			runner.putRow(prefix, "deleted")
			path := runner.exportPrefix(prefix)
			runner.requireExit(exitSuccess, "delete", prefix)
			runner.putRow(prefix, "rewritten")
			runner.requireImport(importCounts{Deleted: 1}, path)
			runner.requireImport(superseded, path, "--exported-at", "now")
			runner.requireRows(prefix, prefix+"=rewritten")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runner := newCommandRunner(t, cluster)
			runCase(runner, name+"/", runner.putRow("clock", name))
		})
	}
}

func TestPurgeDuringAnImportRemovesItsEarlierAndLaterRows(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	asOf, commitPurge := runner.putRow("clock", "1"), runner.beginPurge("a/")
	runner.putRow("a/00000", "live")
	finishImport := runner.startImport(makeImportLines("a/", importer.FirstBatchRowCount), "a/00001", "--exported-at", asOf)
	runner.putRow("a/00001", "edited")
	commitPurge()
	result := finishImport(makeImportLines("a/late/", 10))
	require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	runner.requireRows("a/", "a/00000=live", "a/00001=edited")
}
