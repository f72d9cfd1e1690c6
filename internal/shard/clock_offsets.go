package shard

import (
	"math"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	maxClockOffsetCount = 4
	// maxClockCount allows for several boots of each voter, because no replica can date an offset that has lost its clock.
	maxClockCount = 32
	// maxJoinedClockRise keeps a low offset apart from later, higher ones. It could otherwise not be removed while writes renew those.
	maxJoinedClockRise = time.Second
)

func (state *State) applyChangeClockOffsets(command *shardpb.ChangeClockOffsets) {
	state.ClockOffsets = slices.DeleteFunc(slices.Clone(state.ClockOffsets), func(stored *shardpb.ClockOffset) bool {
		return slices.ContainsFunc(command.GetRemoved(), stored.IsEqual)
	})
	state.addClockOffsets(command.GetAdded())
}

// addClockOffsets joins all offsets of a clock if there are more than maxClockOffsetCount. Beyond maxClockCount, the first ones
// lose their clocks. Both can only make rows count as younger.
func (state *State) addClockOffsets(added []*shardpb.ClockOffset) {
	offsets := joinClockOffsets(slices.Concat(state.ClockOffsets, added), maxJoinedClockRise)
	if len(offsets) > maxClockOffsetCount {
		offsets = joinClockOffsets(offsets, math.MaxInt64)
	}
	if len(offsets) > maxClockCount {
		for index, next := range offsets[:len(offsets)-maxClockCount+1] {
			offsets[index] = &shardpb.ClockOffset{Offset: next.Offset + next.Time}
		}
		offsets = joinClockOffsets(offsets, math.MaxInt64)
	}
	state.ClockOffsets = offsets
}

// joinClockOffsets joins each offset with the first earlier one of its clock that it exceeds by at most maxRise.
// The result has the lower offset and the later time.
func joinClockOffsets(offsets []*shardpb.ClockOffset, maxRise time.Duration) (joined []*shardpb.ClockOffset) {
	for _, next := range offsets {
		index := slices.IndexFunc(joined, func(earlier *shardpb.ClockOffset) bool {
			return next.HasSameClock(earlier) && time.Duration(next.Offset-earlier.Offset) <= maxRise
		})
		if index < 0 {
			joined = append(joined, next)
			continue
		}
		joined[index] = &shardpb.ClockOffset{
			IsElapsedTime: next.IsElapsedTime, BootId: next.BootId,
			Offset: min(joined[index].Offset, next.Offset), Time: max(joined[index].Time, next.Time),
		}
	}
	return joined
}
