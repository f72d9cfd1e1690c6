package cli

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// delayedConfirmation runs itself before it answers a prompt.
type delayedConfirmation func()

func (beforeAnswer delayedConfirmation) Read(buffer []byte) (int, error) {
	beforeAnswer()
	return copy(buffer, "y\n"), io.EOF
}

func TestRetentionChangeIsRefusedIfAnExemptionEndsDuringItsPrompt(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", "a/legal/", "--keep", "forever")
	var removal commandResult
	answer := delayedConfirmation(func() { removal = runner.runWithInput("", "retention", "remove", "--prefix", "a/legal/") })
	var output bytes.Buffer
	exitCode := Run(slices.Concat([]string{"retention", "set", "--prefix", "a/", "--keep", "1h"}, runner.globalArguments), answer, &output, &output)
	require.Equal(t, exitSuccess, removal.exitCode, removal.stderr)
	require.Equal(t, exitPreconditionFailed, exitCode, output.String())
	require.Empty(t, listPolicyRecords(runner))
}

func TestRemovalOfAnExemptionIsRefusedIfTheEnclosingPolicyChangesDuringItsPrompt(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", "a/legal/", "--keep", "forever")
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", "a/", "--keep", "365d", "--yes")
	var shortening commandResult
	answer := delayedConfirmation(func() {
		shortening = runner.runWithInput("", "retention", "set", "--prefix", "a/", "--keep", "1h", "--yes")
	})
	var output bytes.Buffer
	exitCode := Run(slices.Concat([]string{"retention", "remove", "--prefix", "a/legal/"}, runner.globalArguments), answer, &output, &output)
	require.Equal(t, exitSuccess, shortening.exitCode, shortening.stderr)
	require.Equal(t, exitPreconditionFailed, exitCode, output.String())
	require.Len(t, listPolicyRecords(runner), 2)
}
