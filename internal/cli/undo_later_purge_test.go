package cli

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestUndoOfAPolicyHoldsThePurgeThatCommitsDuringItsPrompt(t *testing.T) {
	t.Parallel()
	const firstRowCount, laterKey = 600, "policy/b/later"
	runner, _ := startSingleNode(t, local.Options{})
	runner.requireExit(exitSuccess, "shard", "split", "policy/b/")
	runner.exportRows("policy/a/", firstRowCount)
	arguments := append([]string{"purge", "undo", runner.startPolicy("policy/").PolicyID}, runner.globalArguments...)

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
	// The limit keeps the undo at the rows of the first purge.
	limitSpan := []string{"--start", "policy/", "--end", "policy/b/"}
	runner.requireExit(exitSuccess, append([]string{"limit", "set", "--rows-per-second", "1"}, limitSpan...)...)
	runner.putRow(laterKey, "value")
	runner.waitUntil(func() bool { return len(runner.listPurgeRecords(laterKey)) > 0 })
	close(isAnswered)

	runner.waitUntil(func() bool { return runner.listPurgeRecords(laterKey)[0].State == "undone" })
	holds := runJSON[struct{ Holds []holdRecord }](runner, "hold", "list").Holds
	runner.requireExit(exitSuccess, append([]string{"limit", "remove"}, limitSpan...)...)
	require.Equal(t, exitSuccess, <-exitCode, &output)
	require.True(t, slices.ContainsFunc(holds, func(hold holdRecord) bool { return hold.Span.Start <= laterKey && laterKey < hold.Span.End }), "%+v", holds)
	require.Len(t, runner.readRows("scan", "--prefix", "policy/"), firstRowCount+1)
	require.Empty(t, runJSON[struct{ Holds []holdRecord }](runner, "hold", "list").Holds)
}
