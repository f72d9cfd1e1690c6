package shard

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestPreconditionMatchesAPurgeResolvedBelowTheReadThreshold(t *testing.T) {
	t.Parallel()
	// retryImportedRow returns the result of a write that conflicts with a prepared purge, and is retried after its commit at 30.
	retryImportedRow := func(readThreshold uint64) string {
		script := newScript(t, 0)
		script.runLine("10 split m")
		script.runLine("20 write [a,b) [n,o) cutoff:15 id:1")
		require.Regexp(t, "^at ", script.runLine("21 prepare id:1 shard:3"))
		require.Equal(t, "CONFLICT", script.runLine("22 write n1=imported not-purged:n1@5@12"))
		advance := &shardpb.AdvanceGC{Threshold: readThreshold, PassesUnresolvedWrites: true}
		script.commitCommand(firstShardID+1, 50, &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}})
		require.EqualValues(t, readThreshold, script.getState(firstShardID+1).GetReadThreshold())
		script.runLine("51 resolve id:1 commit:30 shard:3")
		return script.runLine("52 write n1=imported not-purged:n1@5@12")
	}
	require.Equal(t, "PRECONDITION_FAILED", retryImportedRow(29))
	assert.NotEqual(knownbug.ExpectFailure(t, "import-late-purge"), "commit 52", retryImportedRow(40))
}
