package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestShardMergeKeepsRowsAndSeals(t *testing.T) {
	t.Parallel()
	runner := newCommandRunner(t, localtest.StartCluster(t, local.Options{NodeCount: 6, Settings: []string{"--disable-balancing=true"}}))
	halves := runJSON[shardList](runner, "shard", "split", "m").Shards
	targetID, sourceID := fmt.Sprint(halves[0].ID), fmt.Sprint(halves[1].ID)
	runner.requireExit(exitSuccess, "shard", "move", sourceID, "--from", fmt.Sprint(halves[1].Voters[0]), "--to", "6")
	runner.requireExit(exitSuccess, "put", "m/1", "value")
	runner.requireExit(exitSuccess, "seal", "create", "--prefix", "x/")

	merged := runJSON[shardList](runner, "shard", "merge", targetID).Shards
	require.Len(t, merged, 1)
	require.Equal(t, []string{targetID, "", ""}, []string{fmt.Sprint(merged[0].ID), merged[0].Start, merged[0].End})
	require.Len(t, runJSON[shardList](runner, "shard", "list", "--all").Shards, 1)
	require.Contains(t, runner.requireExit(exitSuccess, "get", "m/1").stdout, "value")
	require.Contains(t, runner.runWithInput("", "put", "x/1", "value").stderr, "sealed")
	for _, shardID := range []string{targetID, sourceID, "x"} {
		runner.requireExit(exitInvalidInput, "shard", "merge", shardID)
	}
}
