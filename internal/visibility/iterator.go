package visibility

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Iterator yields the groups that overlap a span and have a version that is visible at one timestamp. The zero value yields none.
type Iterator struct {
	span      keyspan.Span
	timestamp hlc.Timestamp
	isReverse bool

	// The groups [low, high) of current, and all of segments, remain.
	segments  []segmentReference
	current   *segment
	low, high int
}

// NewIterator returns an iterator in key order or its reverse. timestamp is in [ValidFrom, ValidThrough].
func (region *Region) NewIterator(span keyspan.Span, timestamp hlc.Timestamp, isReverse bool) Iterator {
	segments := region.segments
	firstIndex := sort.Search(len(segments), func(index int) bool { return bytes.Compare(segments[index].prefixMaxKey, span.Start) >= 0 })
	segments = segments[firstIndex:]
	segments = segments[:sort.Search(len(segments), func(index int) bool { return !span.EndsAfter(segments[index].getFirstKey()) })]
	return Iterator{span: span, timestamp: timestamp, isReverse: isReverse, segments: segments}
}

// NextGroup sets group, whose keys must not be modified, or returns false at the end.
func (iterator *Iterator) NextGroup(group *Group) bool {
	for {
		index, isFound := iterator.takeVisibleIndex()
		if !isFound {
			if !iterator.enterSegment() {
				return false
			}
			continue
		}
		*group = iterator.current.getGroup(index)
		isBefore, isAfter := bytes.Compare(group.LastKey, iterator.span.Start) < 0, !iterator.span.EndsAfter(group.FirstKey)
		if !isBefore && !isAfter {
			return true
		}
		if isBefore == iterator.isReverse {
			*iterator = Iterator{}
		}
	}
}

func (iterator *Iterator) takeVisibleIndex() (index int, isFound bool) {
	if iterator.low == iterator.high {
		return 0, false
	}
	lifetimes, low, timestamp := iterator.current.lifetimes[:iterator.high], iterator.low, iterator.timestamp
	if iterator.isReverse {
		for index = len(lifetimes) - 1; index >= low; index-- {
			if lifetimes[index].containsTimestamp(timestamp) {
				iterator.high = index
				return index, true
			}
		}
	} else {
		for index = low; index < len(lifetimes); index++ {
			if lifetimes[index].containsTimestamp(timestamp) {
				iterator.low = index + 1
				return index, true
			}
		}
	}
	iterator.low = iterator.high
	return 0, false
}

// enterSegment moves to the next segment that has a visible group, or returns false.
func (iterator *Iterator) enterSegment() bool {
	for segments := iterator.segments; len(segments) > 0; {
		next := &segments[0]
		if iterator.isReverse {
			next, segments = &segments[len(segments)-1], segments[:len(segments)-1]
		} else {
			segments = segments[1:]
		}
		if next.hull.containsTimestamp(iterator.timestamp) && next.hasVisibleGroup(iterator.timestamp) {
			iterator.segments, iterator.current, iterator.low, iterator.high = segments, next.segment, 0, len(next.lifetimes)
			return true
		}
	}
	iterator.segments = nil
	return false
}
