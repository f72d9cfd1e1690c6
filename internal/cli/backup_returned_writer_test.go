package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestTakeOverIsRefusedIfTheWriterReturnsDuringTheQuestion(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source, cluster := startSingleNode(t, local.Options{})
	target, _ := startSingleNode(t, local.Options{})
	source.requireExit(exitSuccess, "backup", "create", url)
	require.NoError(t, cluster.Nodes[0].Kill())
	result := target.runWithDelayedAnswer(func() {
		require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes[0]))
		source.waitForExit(exitSuccess, "put", "a", "value")
		source.requireExit(exitSuccess, "backup", "create", url)
	}, "backup", "restore", url, "--take-over")
	require.Equal(t, exitInvalidInput, result.exitCode, result.stderr)
	require.Contains(t, result.stderr, "has written to "+url)
	source.requireExit(exitSuccess, "backup", "create", url)
}
