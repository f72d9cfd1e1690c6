// Package clockhistory measures the age of a timestamp in elapsed time, so that no step of the wall clocks makes a row or
// a file expire early. journal/clock-history.md has the design.
package clockhistory

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/purge/purgepb"
)

const (
	// offsetTolerance is the difference up to which two offsets count as the lower one.
	offsetTolerance = 100 * time.Millisecond
	// minStoredStep is the step above which the leader writes the setting at once. Timestamps that stand still reach it once a second.
	minStoredStep  = 750 * time.Millisecond
	maxOffsetCount = 32
)

// observation is a node's lowest next timestamp less a clock's time, and that clock's time at which this was last observed.
// The clock is the elapsed time in a message, and otherwise the node's monotonic clock.
type observation struct{ offset, endTime time.Duration }

// history is immutable. Both fields ascend, because a later and lower offset makes an observation irrelevant.
type history []observation

// addObservations returns a history that has, for every age, at most the lowest offset of known and added.
func (known history) addObservations(now time.Duration, added ...observation) history {
	sorted := slices.SortedFunc(slices.Values(slices.Concat(known, added)), func(left, right observation) int {
		return cmp.Or(cmp.Compare(left.offset, right.offset), cmp.Compare(right.endTime, left.endTime))
	})
	var merged history
	for _, next := range sorted {
		switch last := len(merged) - 1; {
		case last >= 0 && next.endTime <= merged[last].endTime:
		case last >= 0 && next.offset-merged[last].offset <= offsetTolerance:
			merged[last].endTime = next.endTime
		default:
			merged = append(merged, next)
		}
	}
	for len(merged) > maxOffsetCount {
		// The cost of removing an observation is the delay that this adds, relative to the ages that it affects.
		getCost := func(index int) float64 {
			return float64(merged[index].offset-merged[index-1].offset) / float64(max(now-merged[index].endTime, 1))
		}
		cheapest := 1
		for index := 2; index < len(merged); index++ {
			if getCost(index) < getCost(cheapest) {
				cheapest = index
			}
		}
		merged[cheapest-1].endTime = merged[cheapest].endTime
		merged = slices.Delete(merged, cheapest, cheapest+1)
	}
	return merged
}

// getLastOffset returns zero for an empty history.
func (known history) getLastOffset() time.Duration {
	if len(known) == 0 {
		return 0
	}
	return known[len(known)-1].offset
}

// findLowestOffset considers the observations that have lasted until startTime or later.
func (known history) findLowestOffset(startTime time.Duration) (_ time.Duration, isFound bool) {
	index := slices.IndexFunc(known, func(next observation) bool { return next.endTime >= startTime })
	if index < 0 {
		return 0, false
	}
	return known[index].offset, true
}

// shiftTime returns the same observations for a clock that is ahead by difference.
func (known history) shiftTime(difference time.Duration) history {
	shifted := make(history, len(known))
	for index, next := range known {
		shifted[index] = observation{next.offset - difference, next.endTime + difference}
	}
	return shifted
}

func decodeHistory(message *purgepb.ClockHistory) (decoded history) {
	for _, next := range message.GetOffsets() {
		decoded = append(decoded, observation{time.Duration(next.Offset), time.Duration(next.EndTime)})
	}
	return decoded
}

func encodeHistory(known history, now time.Duration) *purgepb.ClockHistory {
	message := &purgepb.ClockHistory{ElapsedTime: int64(now)}
	for _, next := range known {
		message.Offsets = append(message.Offsets, &purgepb.ClockOffset{Offset: int64(next.offset), EndTime: int64(next.endTime)})
	}
	return message
}

// Steps describes the steps of the clocks up to one moment. It is immutable, and its zero value has no step.
type Steps struct {
	history history
	// current is the observation of that moment.
	current observation
	// minStep is the difference up to which the offsets of right clocks vary.
	minStep time.Duration
}

// GetForwardStep returns by how much the reference time is ahead of the lowest one that any moment of the last age implies.
// A timestamp has that age only once it is older than the sum of both.
func (steps Steps) GetForwardStep(age time.Duration) time.Duration {
	offset, isFound := steps.history.findLowestOffset(steps.current.endTime - age)
	if !isFound || steps.current.offset-offset <= steps.minStep {
		return 0
	}
	return steps.current.offset - offset
}
