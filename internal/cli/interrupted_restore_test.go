package cli

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

// It signals its own process, and so is not parallel.
func TestInterruptedRestoreOfAClusterHasAnUnknownOutcome(t *testing.T) {
	source, _ := startSingleNode(t, local.Options{})
	directory, value := filepath.Join(t.TempDir(), "repository"), rand.Text()
	source.putRow("a/1", value)
	source.requireExit(exitSuccess, "backup", "create", "file://"+directory)
	path := listFilesWith(t, directory, value)[0]
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600)) // The restore blocks when it opens this file.

	target, targetCluster := startSingleNode(t, local.Options{})
	results := make(chan commandResult, 1)
	go func() {
		results <- target.runWithInput("", "backup", "restore", "file://"+directory, "--drill", "--yes")
	}()
	target.waitUntil(func() bool {
		return len(results) > 0 || strings.Contains(strings.ToLower(target.runWithInput("", "status").stdout), "restore")
	})
	require.Empty(t, results)
	require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGINT))
	result := <-results
	require.NoError(t, targetCluster.Kill())
	require.Contains(t, result.stderr, "context canceled")
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
}
