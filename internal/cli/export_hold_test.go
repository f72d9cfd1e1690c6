package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// lineNotifier sends each write to its channel, unless that is full.
type lineNotifier chan string

func (lines lineNotifier) Write(line []byte) (int, error) {
	select {
	case lines <- string(line):
	default:
	}
	return len(line), nil
}

func TestExportDoesNotRecreateAReleasedHold(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1})
	runner, progress := newCommandRunner(t, cluster), make(lineNotifier, 1)
	written := runner.putRow("a/1", "value")
	command := newTestImporter(t, cluster, 0).app
	command.stderr = progress
	export := &exporter{app: command, header: &exportHeader{Version: exportFormatVersion, ReadTimestamp: uint64(written.Timestamp), HoldID: "export-test"}}
	releaseHold, err := export.holdTimestamp(t.Context(), 20*time.Second)
	require.NoError(t, err)
	defer releaseHold(true)
	runner.requireExit(exitSuccess, "hold", "release", "export-test")

	for hasEnded := false; !hasEnded; {
		select {
		case line := <-progress:
			require.Contains(t, line, "was released or has expired")
			hasEnded = true
		case <-time.After(100 * time.Millisecond):
		}
		require.NotContains(t, runner.requireExit(exitSuccess, "hold", "list").stdout, "export-test")
	}
}
