package cli

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestUndoOfAPolicyHoldsEveryPurgeThatItMarks(t *testing.T) {
	t.Parallel()
	const middleRowCount = 600
	runner, cluster := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("a/x/"), []byte("a/y/"), []byte("a/z/")}})
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/x/", "--name", "first")
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/z/", "--name", "last")
	runner.putRow("a/x/1", "value")
	runner.putRow("a/z/1", "value")
	policyID := runner.startPolicy("a/").PolicyID
	restartWithShortHistory(t, cluster)
	// The shard between the held ones passes the timestamps of their purges, and then gets its own purge.
	runner.waitUntilForgotten("a/y/00000", runner.putRow("other", "value"))
	runner.requireExit(exitSuccess, "hold", "create", "--start", "a/y/", "--end", "a/z/", "--name", "middle")
	runner.exportRows("a/y/", middleRowCount)
	runner.waitUntil(func() bool {
		return len(runner.listPurgeRecords("a/y/")) > 0 && len(runner.readRows("scan", "--prefix", "a/y/")) == 0
	})

	arguments := append([]string{"purge", "undo", policyID}, runner.globalArguments...)
	isPrompted, isAnswered, exitCode := make(chan struct{}), make(chan struct{}), make(chan int, 1)
	var output bytes.Buffer
	go func() {
		exitCode <- Run(arguments, delayedConfirmation(func() { close(isPrompted); <-isAnswered }), &output, &output)
	}()
	select {
	case <-isPrompted:
	case <-exitCode:
		require.FailNow(t, "the undo ended before its prompt", output.String())
	}
	// The limit keeps the undo at the rows of a/y/.
	limitSpan := []string{"--start", "a/y/", "--end", "a/z/"}
	runner.requireExit(exitSuccess, append([]string{"limit", "set", "--rows-per-second", "1"}, limitSpan...)...)
	close(isAnswered)
	runner.waitUntil(func() bool {
		return !slices.ContainsFunc(runner.listPurgeRecords("a/"), func(purge purgeRecord) bool { return purge.State != "undone" })
	})
	listUndoHolds := func() []holdRecord {
		holds := runJSON[struct{ Holds []holdRecord }](runner, "hold", "list").Holds
		return slices.DeleteFunc(holds, func(hold holdRecord) bool { return !strings.HasPrefix(hold.Name, "undo-") })
	}
	holds := listUndoHolds()
	runner.requireExit(exitSuccess, append([]string{"limit", "remove"}, limitSpan...)...)
	require.Equal(t, exitSuccess, <-exitCode, &output)
	require.Len(t, runner.readRows("scan", "--prefix", "a/"), middleRowCount+2)
	require.Empty(t, listUndoHolds())
	require.LessOrEqual(t, len(holds), 3, "at most one hold for each shard")
	for _, key := range []string{"a/x/1", "a/y/00000", "a/z/1"} {
		for _, purge := range runner.listPurgeRecords(key) {
			isHeld := slices.ContainsFunc(holds, func(hold holdRecord) bool {
				return hold.Span.Start <= key && key < hold.Span.End && hold.Timestamp < purge.CommitTimestamp
			})
			assert.True(t, isHeld, "purge %s of %s, holds %+v", purge.PurgeID, key, holds)
		}
	}

	// A rerun cannot tell whether the rows of an undone purge beyond the history were loaded.
	first := runner.listPurgeRecords("a/x/1")[0]
	runner.requireExit(exitSuccess, "hold", "release", "first")
	runner.waitUntilForgotten("a/x/1", fmt.Sprint(first.CommitTimestamp))
	rerun := runner.runWithInput("", "purge", "undo", policyID, "--yes")
	assert.Equal(t, exitInvalidInput, rerun.exitCode, rerun.stderr)
	assert.Contains(t, rerun.stderr, first.PurgeID)
}
