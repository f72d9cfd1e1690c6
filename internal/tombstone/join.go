package tombstone

import (
	"bytes"
	"slices"
)

// JoinFragments sorts tombstones in place, and joins the adjacent or overlapping spans of each range delete.
// The result hides the same versions, and lacks the keys at which Clip has divided a span.
func JoinFragments(tombstones []Tombstone) []Tombstone {
	slices.SortFunc(tombstones, func(first, second Tombstone) int { return compareTombstones(&first, &second) })
	joined := tombstones[:0]
	for _, next := range tombstones {
		if len(joined) == 0 || !joined[len(joined)-1].isContinuedBy(next) {
			joined = append(joined, next)
		} else if last := &joined[len(joined)-1]; !last.Span.ContainsSpan(next.Span) {
			last.Span.End = next.Span.End
		}
	}
	return joined
}

// isContinuedBy requires that next does not start before the tombstone.
func (tombstone *Tombstone) isContinuedBy(next Tombstone) bool {
	return tombstone.ID == next.ID && tombstone.Commit == next.Commit && tombstone.Cutoff == next.Cutoff &&
		(bytes.Equal(tombstone.Span.End, next.Span.Start) || tombstone.Span.EndsAfter(next.Span.Start))
}
