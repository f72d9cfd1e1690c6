package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/local"
)

func TestUndoOfAPolicyWhosePlannedPurgesLeaveTheHistoryLoadsItsLaterPurge(t *testing.T) {
	t.Parallel()
	runner, cluster := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("a/y/")}})
	runner.putRow("a/x/1", "value")
	first := runner.startPolicy("a/")
	result := runner.runWithDelayedAnswer(func() {
		restartWithShortHistory(t, cluster)
		runner.waitUntilForgotten("a/x/1", fmt.Sprint(first.CommitTimestamp))
		runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/y/", "--name", "case") // It keeps the later purge readable at any speed.
		runner.putRow("a/y/1", "value")
		runner.waitUntil(func() bool { return len(runner.listPurgeRecords("a/y/1")) > 0 })
	}, "purge", "undo", first.PolicyID)
	assert.Equal(t, exitSuccess, result.exitCode, result.stderr)
	assert.Contains(t, result.stderr, "so they are not undone: "+first.PurgeID)
	runner.requireRows("a/", "a/y/1=value")
}
