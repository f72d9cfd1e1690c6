package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestPreconditionMatchesAPurgeResolvedBelowTheReadThreshold(t *testing.T) {
	t.Parallel()
	// retryImportedRow returns the result of a write that conflicts with a prepared purge, and is retried after its commit at 30.
	retryImportedRow := func(readThreshold, checkedThrough uint64) string {
		script := newScript(t, 0)
		script.runLine("10 split m")
		script.runLine("20 write [a,b) [n,o) cutoff:15 id:1")
		require.Regexp(t, "^at ", script.runLine("21 prepare id:1 shard:3"))
		require.Equal(t, "CONFLICT", script.runLine("22 write n1=imported not-purged:n1@5@12"))
		advance := &shardpb.AdvanceGC{Threshold: readThreshold, PassesUnresolvedWrites: true}
		script.commitCommand(firstShardID+1, 50, &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}})
		require.EqualValues(t, readThreshold, script.getState(firstShardID+1).GetReadThreshold())
		script.runLine("51 resolve id:1 commit:30 shard:3")
		request := script.parseWrite(scriptLine{words: []string{"n1=imported"}})
		request.Precondition = &pb.Precondition{
			Key: []byte("n1"), IfNotPurged: &pb.PurgeMatch{VersionTimestamp: 5, CommittedAfter: 12, CheckedThrough: checkedThrough},
		}
		return formatResult(script.commitCommand(firstShardID+1, 52, &shardpb.Command{Kind: &shardpb.Command_Write{Write: request}}))
	}
	require.Equal(t, "PRECONDITION_FAILED", retryImportedRow(29, 19))
	require.Equal(t, "BELOW_GC_THRESHOLD 40", retryImportedRow(40, 19))
	require.Equal(t, "BELOW_GC_THRESHOLD 40", retryImportedRow(40, 39))
	require.Equal(t, "commit 52", retryImportedRow(40, 40), "the caller has checked the receipt")
	require.Equal(t, "commit 52", retryImportedRow(40, 0), "entries of older releases have no checked_through")
}
