package shard

import (
	"slices"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const maxClockOffsetCount = 4

func (state *State) applyChangeClockOffsets(command *shardpb.ChangeClockOffsets) {
	state.ClockOffsets = slices.DeleteFunc(slices.Clone(state.ClockOffsets), func(stored *shardpb.ClockOffset) bool {
		return slices.ContainsFunc(command.GetRemoved(), stored.IsEqual)
	})
	state.addClockOffsets(command.GetAdded())
}

// addClockOffsets keeps the lowest offset and the latest time of each clock. Beyond maxClockOffsetCount, the first entries
// lose their clocks, which can only make their rows count as younger.
func (state *State) addClockOffsets(added []*shardpb.ClockOffset) {
	var offsets []*shardpb.ClockOffset
	for _, next := range slices.Concat(state.ClockOffsets, added) {
		if index := slices.IndexFunc(offsets, next.HasSameClock); index >= 0 {
			offsets[index] = &shardpb.ClockOffset{
				IsElapsedTime: next.IsElapsedTime, BootId: next.BootId,
				Offset: min(offsets[index].Offset, next.Offset), Time: max(offsets[index].Time, next.Time),
			}
		} else {
			offsets = append(offsets, next)
		}
	}
	if len(offsets) > maxClockOffsetCount {
		state.ClockOffsets = nil
		for index, next := range offsets[:len(offsets)-maxClockOffsetCount+1] {
			offsets[index] = &shardpb.ClockOffset{Offset: next.Offset + next.Time}
		}
		state.addClockOffsets(offsets)
		return
	}
	state.ClockOffsets = offsets
}
