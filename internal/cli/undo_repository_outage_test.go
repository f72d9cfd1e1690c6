package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// delayedAnswer confirms a question once beforeAnswer has returned.
type delayedAnswer struct{ beforeAnswer func() }

func (answer delayedAnswer) Read(buffer []byte) (int, error) {
	answer.beforeAnswer()
	return copy(buffer, "y\n"), io.EOF
}

func (runner commandRunner) runWithDelayedAnswer(beforeAnswer func(), arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := Run(append(arguments, runner.globalArguments...), delayedAnswer{beforeAnswer}, &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

// undoSetup has two rows under "a/" that reference has removed, in an export and in a backup.
type undoSetup struct {
	commandRunner
	directory, url, reference, exportPath string
}

func startUndoSetup(t *testing.T, isPolicy bool) undoSetup {
	t.Parallel()
	setup := undoSetup{directory: filepath.Join(t.TempDir(), "repository"), reference: "mistake"}
	setup.commandRunner, _ = startSingleNode(t, local.Options{})
	setup.url, setup.exportPath = "file://"+setup.directory, setup.exportRows("a/", 2)
	setup.requireExit(exitSuccess, "backup", "create", setup.url)
	if isPolicy {
		setup.reference = setup.startPolicy("a/").PolicyID
	} else {
		setup.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", setup.reference, "--yes")
	}
	return setup
}

func (setup undoSetup) listArguments(command string) []string {
	return map[string][]string{
		"purge":  {"purge", "undo", setup.reference},
		"import": {"import", setup.exportPath, "--undo", setup.reference},
		"backup": {"backup", "restore", setup.url, "--prefix", "a/", "--live", "--undo", setup.reference},
	}[command]
}

func (setup undoSetup) unmountRepository() {
	assert.NoError(setup.t, os.Rename(setup.directory, setup.directory+"-unmounted"))
}

func TestUndoChangesNothingDuringARepositoryOutage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"purge", "import", "backup", "purge of a policy", "import of a policy", "backup of a policy"} {
		t.Run(name, func(t *testing.T) {
			command, isPolicy := strings.CutSuffix(name, " of a policy")
			setup := startUndoSetup(t, isPolicy)
			arguments := setup.listArguments(command)
			if command != "import" {
				arguments = append(arguments, "--yes")
			}
			setup.unmountRepository()
			require.Contains(t, setup.requireNoUndo("a/", exitPreconditionFailed, arguments...).stderr, "cannot append to the ledger of "+setup.url)
			require.NoError(t, os.Rename(setup.directory+"-unmounted", setup.directory))
			setup.requireExit(exitSuccess, arguments...)
			require.Len(t, setup.readRows("scan", "--prefix", "a/"), 2)
		})
	}
}

func TestUndoStopsNoPolicyIfTheRepositoryFailsDuringTheQuestion(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"purge", "backup"} {
		t.Run(command, func(t *testing.T) {
			setup := startUndoSetup(t, true)
			expected := listPolicyRecords(setup.commandRunner, "--prefix", "a/")
			result := setup.runWithDelayedAnswer(func() {
				setup.unmountRepository()
				setup.waitForOutput("status", setup.directory+": ")
			}, setup.listArguments(command)...)
			require.Equal(t, exitPreconditionFailed, result.exitCode, result.stderr)
			require.Equal(t, expected, listPolicyRecords(setup.commandRunner, "--prefix", "a/"))
		})
	}
}
