package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
)

func TestImportStopsANamedPolicyInAShardWithoutItsReceipts(t *testing.T) {
	t.Parallel()
	runner, _ := startSingleNode(t, local.Options{SplitKeys: [][]byte{[]byte("a/m")}})
	runner.putRow("a/z", "value")
	purge := runner.startPolicy("a/")
	runner.requireImport(importCounts{Loaded: 3}, writeTestFile(t, makeImportLines("a/b", 3)), "--exported-at", "now", "--undo", purge.PolicyID)
	require.Equal(t, "forever", listPolicyRecords(runner)[0].Keep)
}
