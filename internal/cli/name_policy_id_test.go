package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestNameInTheFormOfAPolicyIDIsRefused(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	runner.putRow("chat/1", "expired")
	runner.putRow("files/1", "value")
	name := runner.startPolicy("chat/").PolicyID
	result := runner.requireExit(exitInvalidInput, "delete-range", "--prefix", "files/", "--name", name, "--yes", "--cutoff-timeout", "10s")
	require.Contains(t, result.stderr, "the form of a policy ID")
	runner.requireRows("files/", "files/1=value")
}
