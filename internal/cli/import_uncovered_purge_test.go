package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestImportMarksNoPurgeWhoseCutoffPrecedesItsRows(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	cutoff := runner.putRow("a/old", "value")
	runner.putRow("a/new/1", "value")
	newPath, fullPath := runner.exportPrefix("a/new/"), runner.exportPrefix("a/")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--cutoff", cutoff, "--name", "expiry", "--yes")
	require.Contains(t, runner.requireNoUndo("a/", exitSuccess, "import", newPath, "--undo", "expiry").stderr, "not marked undone")

	runner.requireExit(exitSuccess, "import", fullPath, "--undo", "expiry") // The origin of a/old equals the cutoff.
	runner.requireRows("a/", "a/new/1=value", "a/old=value")
}

func TestImportMarksAPurgeThatListsAKeyAboveItsCutoff(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	runner.putRow("a/1", "value")
	path := runner.exportPrefix("a/")
	runner.requireExit(exitSuccess, "batch", writeTestFile(t, `{"op": "delete", "key": "a/1"}`+"\n"), "--name", "mistake")
	runner.requireExit(exitSuccess, "import", path, "--undo", "mistake")
	runner.requireRows("a/", "a/1=value")
}
