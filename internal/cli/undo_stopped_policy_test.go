package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// An undo that fails between its two changes leaves the policy stopped, and its purges without marks.
func TestUndoOfAStoppedPolicyReturnsItsRows(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{})
	runner.exportRows("policy/", 2)
	expected := runner.readRows("scan", "--prefix", "policy/")
	purge := runner.startPolicy("policy/")
	runner.requireExit(exitSuccess, "retention", "set", "--prefix", "policy/", "--keep", "forever")
	runner.requireExit(exitSuccess, "purge", "undo", purge.PolicyID, "--yes")
	require.Len(t, expected, 2)
	require.Equal(t, expected, runner.readRows("scan", "--prefix", "policy/"))
}
