package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestUndoOfManyKeysWhoseHoldsAreTooOldMarksNothing(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete,read-held", "a/")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "case")
	cluster.putRow("a/0000", "value")
	var deletes strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&deletes, `{"op": "delete", "key": "a/%04d"}`+"\n", index)
	}
	cluster.requireExit(exitSuccess, "batch", writeTestFile(t, deletes.String()), "--name", "mistake")
	require.NoError(t, cluster.Kill())
	localtest.StartCluster(t, local.Options{
		Directory: filepath.Dir(cluster.Nodes[0].DataDirectory), CertsDirectory: cluster.certsDirectory,
		Settings: []string{"--history=2s", "--erasure-deadline=10s"}, MemoryBytes: 256 << 20,
	})
	for range 2 { // A reader's hold ends 3 s after its timestamp.
		cluster.waitUntilForgotten("other", cluster.putRow("other", "value"))
	}
	result := cluster.runWithInput("", "purge", "undo", "mistake", "--yes", "--user", "app")
	require.Equal(t, exitPermissionDenied, result.exitCode, result.stderr)
	assert.Contains(t, result.stderr, "no hold permission")
	assert.NotEqual(t, "undone", runJSON[purgeRecord](cluster.commandRunner, "purge", "status", "mistake").State)
	cluster.requireExit(exitSuccess, "purge", "undo", "mistake", "--yes")
	cluster.requireRows("a/", "a/0000=value")
}
