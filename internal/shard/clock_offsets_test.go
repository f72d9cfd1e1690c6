package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

func TestClockOffsetIsRemovedOnlyIfUnchanged(t *testing.T) {
	state := new(State)
	first := []*shardpb.ClockOffset{{BootId: 1, Offset: 5, Time: 1}}
	state.addClockOffsets(first)
	state.addClockOffsets([]*shardpb.ClockOffset{{BootId: 1, Offset: 6, Time: 2}})
	state.applyChangeClockOffsets(&shardpb.ChangeClockOffsets{Removed: first})
	expected := []*shardpb.ClockOffset{{BootId: 1, Offset: 5, Time: 2}}
	require.Equal(t, expected, state.ClockOffsets)
	state.applyChangeClockOffsets(&shardpb.ChangeClockOffsets{Removed: expected})
	require.Empty(t, state.ClockOffsets)
}

func TestExcessClockOffsetsKeepTheLowestTimestamp(t *testing.T) {
	state := new(State)
	var added []*shardpb.ClockOffset
	for index := range int64(maxClockCount + 6) {
		added = append(added, &shardpb.ClockOffset{BootId: uint64(index + 1), Offset: 100 + index, Time: 7})
		state.addClockOffsets(added[index:])
		require.LessOrEqual(t, len(state.ClockOffsets), maxClockCount)
	}
	require.Equal(t, append([]*shardpb.ClockOffset{{Offset: 107}}, added[7:]...), state.ClockOffsets)
}

func TestHigherClockOffsetsRenewNoLowOneUntilTheListIsFull(t *testing.T) {
	state, low := new(State), &shardpb.ClockOffset{IsElapsedTime: true, Offset: 5, Time: 1}
	state.addClockOffsets([]*shardpb.ClockOffset{low})
	for index := range int64(maxClockOffsetCount) {
		require.Equal(t, low, state.ClockOffsets[0])
		state.addClockOffsets([]*shardpb.ClockOffset{{IsElapsedTime: true, Offset: (index + 1) * int64(time.Minute), Time: index + 2}})
	}
	require.Equal(t, []*shardpb.ClockOffset{{IsElapsedTime: true, Offset: 5, Time: 5}}, state.ClockOffsets)
}
