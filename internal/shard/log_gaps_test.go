package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

func makeRejoinedState(clusterVersion uint32, rejoinTimestamp hlc.Timestamp) *State {
	return &State{
		Descriptor: &pb.ShardDescriptor{Id: uint64(identity.DirectoryShardID) + 1}, ClusterVersion: clusterVersion, HighestTimestamp: rejoinTimestamp,
		Rejoins: Rejoins{{Timestamp: uint64(rejoinTimestamp)}},
	}
}

func TestLogGapNeedsItsGateAndAnEarlierTimestamp(t *testing.T) {
	start := hlc.MinValidTimestamp.Add(time.Hour)
	for _, state := range []*State{
		makeRejoinedState(uint32(version.LogGaps)-1, start), makeRejoinedState(uint32(version.LogGaps), hlc.MinValidTimestamp+1),
	} {
		state.recordLogGap(start + 100)
		require.Empty(t, state.LogGaps)
	}
}

func TestPreparedPurgeIsKeptAcrossALogGapOnlyOnceItIsApplied(t *testing.T) {
	start := hlc.MinValidTimestamp.Add(time.Hour)
	part := &pb.WriteRequest{Id: &pb.RequestId{Sequence: 1}, RangeDeletes: []*pb.Span{{}}}
	state, suffix := makeRejoinedState(uint32(version.LogGaps), start), shardpb.GetIDSuffix(part.Id)
	state.Prepared = []*PreparedWrite{{Part: part, Timestamp: uint64(start - 10)}}
	state.recordLogGap(start + 100)
	unresolved := state.LogGaps
	state.resolveInLogGaps(state.Prepared[0])
	for _, commit := range []uint64{uint64(start - 5), uint64(start + 5)} {
		require.True(t, unresolved.MayLackPurge(suffix, commit))
		require.False(t, state.LogGaps.MayLackPurge(suffix, commit))
	}
}

func TestManyLogGapsCoverOnlyTheirOwnTimes(t *testing.T) {
	const gapCount = 48
	start := hlc.MinValidTimestamp.Add(time.Hour)
	var gaps LogGaps
	for index := range hlc.Timestamp(gapCount) {
		gaps = gaps.AddGap(start+100*index, start+100*index+50, nil)
	}
	for index := range hlc.Timestamp(gapCount) {
		require.True(t, gaps.MayLackPurge("", uint64(start+100*index+1)), "gap %d", index)
		require.False(t, gaps.MayLackPurge("", uint64(start+100*index+75)), "after gap %d", index)
	}
}
