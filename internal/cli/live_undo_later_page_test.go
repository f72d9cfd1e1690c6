package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// Each shard has its own base, and so its own page. Some of the five nodes have not loaded the ledger for an earlier call.
func TestLiveUndoWhoseLaterPageFindsNoRepositoryHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	const shardCount = 30
	setup := undoSetup{directory: filepath.Join(t.TempDir(), "repository"), reference: "mistake"}
	options := local.Options{NodeCount: 5}
	for index := range shardCount {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "a/%02d/", index))
	}
	setup.commandRunner, setup.url = newCommandRunner(t, localtest.StartCluster(t, options)), "file://"+setup.directory
	for _, prefix := range options.SplitKeys {
		setup.requireExit(exitSuccess, "put", string(prefix)+"1", "row")
	}
	setup.requireExit(exitSuccess, "backup", "schedule", setup.url)
	setup.requireExit(exitSuccess, "backup", "create", setup.url)
	setup.requireExit(exitSuccess, "delete-range", "--prefix", "a/", "--name", setup.reference, "--yes")

	results := make(chan commandResult, 1)
	go func() {
		results <- setup.runWithDelayedAnswer(func() {}, append(setup.listArguments("backup"), "--yes")...)
	}()
	for deadline := time.Now().Add(time.Minute); len(setup.readRows("scan", "--prefix", "a/00/")) == 0; {
		require.True(t, time.Now().Before(deadline), "the first row has not returned")
	}
	setup.unmountRepository()
	require.NoError(t, os.Mkdir(setup.directory, 0o700))
	result := <-results
	require.Less(t, len(setup.readRows("scan", "--prefix", "a/")), shardCount)
	require.Equal(t, exitOutcomeUnknown, result.exitCode, result.stderr)
}
