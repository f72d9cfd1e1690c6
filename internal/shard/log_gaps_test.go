package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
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

// The scheduler also logs UnloggedGaps, but a checkpoint before its entry would lose them.
func TestVersionEntryLogsTheEarlierGapsAndTheOneThatItEnds(t *testing.T) {
	start := hlc.MinValidTimestamp.Add(time.Hour)
	machine := newTestNode(t, 0).machines[firstShardID]
	machine.state.ClusterVersion, machine.state.HighestTimestamp = uint32(version.LogGaps)-1, start+200
	machine.state.Rejoins, machine.recoveryTimestamp = Rejoins{{Timestamp: uint64(start + 200)}}, start+200
	machine.state.UnloggedGaps = machine.state.UnloggedGaps.AddGap(start, start+100, nil)
	data, _ := machine.state.EncodeVersionEntry(version.BaselineClusterVersion, start+300)
	_, err := machine.Apply([]raft.Entry{makeEntry(0, data)}, false)
	require.NoError(t, err)

	checkpoint, err := DecodeMetadata(encodeMetadata(machine.GetState(), &machine.results))
	require.NoError(t, err)
	require.EqualValues(t, version.BaselineClusterVersion, checkpoint.ClusterVersion)
	for offset, isInGap := range map[hlc.Timestamp]bool{50: true, 150: false, 250: true} {
		require.Equal(t, isInGap, LogGaps(checkpoint.LogGaps).MayLackPurge("", uint64(start+offset)), "offset %d", offset)
	}
}
