package cli

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestRestoreNeedsAChoiceAndFencesARunningWriterOnlyOnRequest(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	startRunner := func() commandRunner {
		return newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1}))
	}
	source, drill, target := startRunner(), startRunner(), startRunner()
	source.requireExit(exitSuccess, "put", "a", "value")
	source.requireExit(exitSuccess, "backup", "create", url)
	require.Contains(t, drill.requireExit(exitInvalidInput, "backup", "restore", url, "--yes").stderr, "--drill")
	drill.requireExit(exitInvalidInput, "backup", "restore", url, "--drill", "--take-over", "--yes")
	drill.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	drill.waitForOutput("status", "its purges do not apply to "+url)

	done := make(chan struct{})
	var purges sync.WaitGroup
	purges.Go(func() { // Each purge makes the writer append.
		for ticker := time.Tick(200 * time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-ticker:
				source.runWithInput("", "delete-range", "--prefix", "b/", "--yes")
			}
		}
	})
	result := target.runWithInput("", "backup", "restore", url, "--take-over", "--yes")
	close(done)
	purges.Wait()
	require.Equal(t, exitInvalidInput, result.exitCode)
	require.Contains(t, result.stderr, "is still running")
	source.requireExit(exitSuccess, "backup", "create", url)
	target.requireExit(exitSuccess, "backup", "restore", url, "--take-over", "--fence-running-writer", "--yes")
	source.waitForOutput("status", "another cluster has taken over")
}

func TestRestoreThatRevokesItsCallerDoesNotClaimToBeRefused(t *testing.T) {
	t.Parallel()
	url, source, target := "file://"+t.TempDir(), startSecureCluster(t), startSecureCluster(t)
	source.requireExit(exitSuccess, "role", "assign", "monitor", "scraper")
	source.requireExit(exitSuccess, "backup", "create", url)
	target.requireExit(exitSuccess, "role", "assign", "admin", "app")
	result := target.runWithInput("", "backup", "restore", url, "--drill", "--yes", "--user", "app")
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
	require.Contains(t, result.stderr, "Purges through:")
}

func TestEveryNodeFinishesARestoreThatHasJustCompleted(t *testing.T) {
	t.Parallel()
	url, nodes := "file://"+t.TempDir(), localtest.StartCluster(t, local.Options{NodeCount: 3})
	source, target := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 1})), newCommandRunner(t, nodes)
	source.requireExit(exitSuccess, "backup", "create", url)
	target.requireExit(exitSuccess, "backup", "restore", url, "--drill", "--yes")
	for _, endpoint := range nodes.GetEndpoints() {
		commandRunner{t, []string{"--endpoints", endpoint}}.requireExit(exitSuccess, "recover", "finish", "--yes")
	}
	target.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", "new", "--yes")
}
