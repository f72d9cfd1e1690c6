package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestUndoWhosePurgeLeavesTheHistoryAtItsPromptLeavesNoHold(t *testing.T) {
	t.Parallel()
	runner, cluster := startSingleNode(t, local.Options{})
	runner.putRow("a/1", "value")
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "mistake", "--yes")
	timestamp := runner.putRow("a/2", "value")
	result := runner.runWithDelayedAnswer(func() {
		restartWithShortHistory(t, cluster)
		runner.waitUntilForgotten("a/2", timestamp)
	}, "purge", "undo", "mistake")
	require.Equal(t, exitInvalidInput, result.exitCode, result.stderr)
	assert.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}
