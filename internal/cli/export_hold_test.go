package cli

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/rowfile"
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
	timestamp, err := strconv.ParseUint(runner.putRow("a/1", "value"), 10, 64)
	require.NoError(t, err)
	command := &app{stderr: progress, endpoints: cluster.GetEndpoints(), timeout: time.Minute}
	t.Cleanup(func() {
		for _, cleanup := range command.cleanups {
			cleanup()
		}
	})
	header := &rowfile.Header{Version: rowfile.RowsFormatVersion, ReadTimestamp: timestamp, HoldID: "export-test"}
	hold, err := (&exporter{app: command, header: header}).holdTimestamp(t.Context(), 20*time.Second)
	require.NoError(t, err)
	defer func() { require.Error(t, hold.stopRenewals(true)) }()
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
