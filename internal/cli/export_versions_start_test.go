package cli

import (
	"bufio"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The export's first timestamp leaves the history before its hold is created.
func TestExportOfVersionsStartsAtItsLateHold(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	runner := newCommandRunner(t, cluster)
	timestamp, err := strconv.ParseUint(runner.putRow("a/1", "value"), 10, 64)
	require.NoError(t, err)
	runner.requireExit(exitSuccess, "delete-range", "--prefix", "b/", "--name", "later", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", "later")

	command := &app{stderr: io.Discard, endpoints: cluster.GetEndpoints(), timeout: time.Minute, cutoffTimeout: time.Minute}
	t.Cleanup(func() {
		for _, cleanup := range command.cleanups {
			cleanup()
		}
	})
	export := &exporter{
		app: command, output: bufio.NewWriter(io.Discard), isLatest: true, hasVersions: true,
		header: &rowfile.Header{Version: rowfile.VersionsFormatVersion, ReadTimestamp: timestamp, HoldID: "export-test"},
	}
	export.cluster, err = command.dialClient(t.Context())
	require.NoError(t, err)
	hold, err := export.holdTimestamp(t.Context(), time.Hour)
	require.NoError(t, err)
	defer func() { require.NoError(t, hold.stopRenewals(false)) }()
	require.NoError(t, export.writeVersions(t.Context()))
	require.EqualValues(t, 1, export.rowCount)
}
