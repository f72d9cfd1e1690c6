package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestRecoveryGivesUpOnlyThePreparedAndLaterPurges(t *testing.T) {
	t.Parallel()
	const shardID, keptCommit, laterCommit = firstShardID + 1, 1000, 1001
	for _, test := range []struct {
		preparedCount       int
		listsPurges, isKept bool
	}{{1, true, true}, {1, false, false}, {maxUnresolvedPurgeCount, true, true}, {maxUnresolvedPurgeCount + 1, true, false}} {
		script := newScript(t, 0)
		script.runLine("10 split m")
		for index := 1; index <= test.preparedCount; index++ {
			script.runLine(fmt.Sprintf("%d write [a,b) [n,o) cutoff:5 id:%d", 10+2*index, index))
			require.Regexp(t, "^at ", script.runLine(fmt.Sprintf("%d prepare id:%d shard:3", 11+2*index, index)))
		}
		require.Contains(t, script.runLine(fmt.Sprint(keptCommit, " write [x,y) cutoff:5")), fmt.Sprint("commit ", keptCommit))
		rejoin := &shardpb.Rejoin{Epoch: 1, IsFirstEntry: true, ListsUnresolvedPurges: test.listsPurges}
		script.commitCommand(shardID, 2000, &shardpb.Command{Kind: &shardpb.Command_Rejoin{Rejoin: rejoin}})
		state := script.getState(shardID)
		mayBeGivenUp := func(id tombstone.RequestID, commit hlc.Timestamp) bool {
			return state.Descriptor.MayHaveGivenUp(&pb.Purge{Id: shardpb.MakePurgeID(id, commit), CommitTimestamp: uint64(commit), Spans: []*pb.Span{{}}})
		}
		require.Equal(t, !test.isKept, mayBeGivenUp(tombstone.RequestID{}, keptCommit), "%+v", test)
		require.True(t, mayBeGivenUp(tombstone.RequestID{}, laterCommit))
		require.Len(t, state.Prepared, test.preparedCount)
		for _, prepared := range state.Prepared {
			require.True(t, mayBeGivenUp(prepared.GetRequestID(), hlc.Timestamp(prepared.Timestamp+1)))
		}
	}
}
