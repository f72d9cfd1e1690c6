package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The held shard starts at the successor of the interrupted file's last key.
func TestResumedExportOfVersionsStartsTheNextShardAtItsThreshold(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=2s", "--erasure-deadline=4s"}})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "hold", "create", "--hex", "--start", "612f3100", "--end", "612f39", "--name", "case")
	runner.putRow("a/1", "current")
	runner.putRow("a/2", "held")
	runner.requireExit(exitSuccess, "delete-range", "--start", "a/2", "--end", "a/3", "--yes")
	runner.requireExit(exitSuccess, "purge", "wait", runner.runPurgeAndWait("--prefix", "a/0/", "--prefix", "a/z/").PurgeID)

	// This hold stands for that of an interrupted export, which keeps the header's start timestamp readable.
	runner.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "interrupted")
	exported := runner.requireExit(exitSuccess, "export", "--prefix", "a/", "--versions").stdout
	lines := strings.SplitAfter(exported, "\n")
	require.Len(t, lines, 5)
	path := writeTestFile(t, strings.Join(lines[:2], ""))
	runner.requireExit(exitSuccess, "export", "--prefix", "a/", "--versions", path, "--resume")
	assert.Equal(t, exported, readTestFile(t, path))
}
