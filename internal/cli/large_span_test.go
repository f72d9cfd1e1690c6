package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestTenantAboveTheSizeLimitIsVerifiedAndExpired(t *testing.T) {
	t.Parallel()
	const batchCount, channelCount = 20, 1000
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, MemoryBytes: 64 << 20})
	runner := newCommandRunner(t, cluster)
	var commitTimestamps []string
	for batch := range batchCount { // Each has about 2 MB.
		var lines strings.Builder
		for channel := range channelCount {
			fmt.Fprintf(&lines, `{"op": "put", "key": "t/%04d/%02d", "value": "%02000d"}`+"\n", channel, batch, 0)
		}
		commitTimestamps = append(commitTimestamps, runJSON[writeOutput](runner, "batch", writeTestFile(t, lines.String())).CommitTimestamp)
	}
	require.EqualValues(t, batchCount*channelCount, runJSON[map[string]any](runner, "verify")["row_count"])

	runner.changePurgeSettings(cluster, "--max-size", "10MB")
	refusal := runner.requireExit(exitInvalidInput, "delete-range", "--prefix", "t/", "--cutoff", commitTimestamps[6], "--yes")
	require.Contains(t, refusal.stderr, "above the limit")
	for index := 2; index < batchCount; index += 3 { // Rows that an earlier purge has removed do not count.
		runner.requireExit(exitSuccess, "delete-range", "--prefix", "t/", "--cutoff", commitTimestamps[index], "--yes")
	}
	require.EqualValues(t, 2*channelCount, runJSON[map[string]any](runner, "verify")["row_count"])
}
