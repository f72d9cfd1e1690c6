// Package visibility indexes which versions of a span are visible at which timestamps, so that the cost of a
// scan follows the rows that it returns, and not the deleted versions between them.
//
// The index holds keys and timestamps, but no values and no positions in tables. It therefore stays valid through
// flushes and compactions. It is derived state, and is neither stored nor replicated. See journal/visibility-index.md.
//
//	timestamp
//	    ^   ┌───────┐        ┌─┐  ┌────┐
//	    |   │       │ ┌───┐  │ │  │    │
//	  R ┼ ─ │ ─ ─ ─ │ └───┘ ─│─│─ └────┘ ─    A read at R meets two of these five groups.
//	    |   └───────┘  ┌──┐  │ │
//	    |              └──┘  └─┘
//	    +--------------------------------> key
package visibility

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Group stands for all stored versions with a key in [FirstKey, LastKey] and a commit timestamp in [FirstCommit, LastCommit].
// Each is a put that is visible from its commit up to, but not including, Until, unless it has lost a tie.
// The groups that a read at one timestamp meets have disjoint key ranges.
type Group struct {
	FirstKey, LastKey       []byte
	FirstCommit, LastCommit hlc.Timestamp
	// Until is hlc.MaxTimestamp if the versions are visible at the region's ValidThrough.
	Until hlc.Timestamp
}

// HasOneKey reports whether the group is a single version.
func (group *Group) HasOneKey() bool { return bytes.Equal(group.FirstKey, group.LastKey) }

// Region holds the groups of every version in Span that is visible at a timestamp in [ValidFrom, ValidThrough]. It is immutable.
type Region struct {
	Span keyspan.Span
	// ValidFrom is positive.
	ValidFrom, ValidThrough hlc.Timestamp

	// segments divide the list of all groups, which is sorted by FirstKey.
	segments               []segmentReference
	segmentBytes           int64
	groupCount, endedCount int
}

// segmentReference repeats what an iterator needs to omit a segment without a cache miss.
type segmentReference struct {
	*segment
	hull interval
	// prefixMaxKey is the highest LastKey in this segment and all earlier ones.
	prefixMaxKey []byte
}

func (region *Region) appendSegment(added *segment) {
	reference := segmentReference{added, interval{added.union[0].from, added.union[len(added.union)-1].until}, added.maxKey}
	if count := len(region.segments); count > 0 && bytes.Compare(region.segments[count-1].prefixMaxKey, added.maxKey) > 0 {
		reference.prefixMaxKey = region.segments[count-1].prefixMaxKey
	}
	region.segments = append(region.segments, reference)
	region.groupCount, region.endedCount = region.groupCount+len(added.lifetimes), region.endedCount+added.endedCount
	region.segmentBytes += added.getMemoryBytes() + int64(unsafe.Sizeof(reference))
}

// GetMemoryBytes returns the memory of the region, in constant time.
func (region *Region) GetMemoryBytes() int64 {
	return int64(unsafe.Sizeof(*region)) + int64(len(region.Span.Start)+len(region.Span.End)) + region.segmentBytes
}

// IsSparse reports whether a latest scan without the region would skip several groups for each one that it returns.
func (region *Region) IsSparse() bool {
	const minEndedRatio = 8
	return region.endedCount >= minEndedRatio*(region.groupCount-region.endedCount)
}

// LimitValidity returns the region with a ValidThrough of at most timestamp, or nil if that is below ValidFrom.
// A write to Span that commits at or below ValidThrough requires this, with the preceding timestamp.
func (region *Region) LimitValidity(timestamp hlc.Timestamp) *Region {
	switch {
	case timestamp >= region.ValidThrough:
		return region
	case timestamp < region.ValidFrom:
		return nil
	}
	limited := *region
	limited.ValidThrough = timestamp
	return &limited
}

// JoinRegions returns the union of two regions with the same ValidThrough, of which left ends where right starts.
func JoinRegions(left, right *Region) *Region {
	joined := *left
	joined.Span.End, joined.ValidFrom = right.Span.End, max(left.ValidFrom, right.ValidFrom)
	joined.segments = append(make([]segmentReference, 0, len(left.segments)+len(right.segments)), left.segments...)
	for _, reference := range right.segments {
		joined.appendSegment(reference.segment)
	}
	return &joined
}

// LimitMemory returns the region without as much of its oldest history as maxBytes requires, or nil if its latest groups exceed that.
func (region *Region) LimitMemory(maxBytes int64) *Region {
	for region != nil && region.GetMemoryBytes() > maxBytes {
		region = region.RemoveOldestHistory()
	}
	return region
}

// RemoveOldestHistory returns the region without at least a third of the groups that are no longer visible, or nil if it has none.
func (region *Region) RemoveOldestHistory() *Region {
	var ends []hlc.Timestamp
	for _, reference := range region.segments {
		if reference.minUntil > region.ValidThrough {
			continue
		}
		for _, lifetime := range reference.lifetimes {
			if lifetime.until <= region.ValidThrough {
				ends = append(ends, lifetime.until)
			}
		}
	}
	if len(ends) == 0 {
		return nil
	}
	slices.Sort(ends)
	return region.removeHistory(max(ends[len(ends)/3], region.ValidFrom))
}

func (region *Region) removeHistory(validFrom hlc.Timestamp) *Region {
	writer := regionWriter{region: &Region{Span: region.Span, ValidFrom: validFrom, ValidThrough: region.ValidThrough}}
	for _, reference := range region.segments {
		if reference.minUntil > validFrom {
			writer.addSegment(reference.segment)
			continue
		}
		for index, lifetime := range reference.lifetimes {
			if lifetime.until > validFrom {
				writer.addGroup(reference.getGroup(index))
			}
		}
	}
	return writer.finishRegion()
}

// regionWriter divides a sorted sequence of groups into segments.
type regionWriter struct {
	region  *Region
	pending []Group
	// newBytes is the memory of the segments that the writer has made, and newGroupCount the number of their groups.
	newBytes      int64
	newGroupCount int
}

// addGroup retains the keys of group until finishRegion.
func (writer *regionWriter) addGroup(group Group) {
	writer.pending = append(writer.pending, group)
	if len(writer.pending) == maxSegmentGroupCount {
		writer.writeSegment(maxSegmentGroupCount / 2)
	}
}

// addSegment shares a segment of another region, unless that would leave a very small one before it.
func (writer *regionWriter) addSegment(shared *segment) {
	if count := len(writer.pending); count == 0 || count >= maxSegmentGroupCount/8 {
		writer.writeSegment(count)
		writer.region.appendSegment(shared)
		return
	}
	for index := range shared.lifetimes {
		writer.addGroup(shared.getGroup(index))
	}
}

func (writer *regionWriter) writeSegment(groupCount int) {
	if groupCount > 0 {
		written := newSegment(writer.pending[:groupCount])
		writer.region.appendSegment(written)
		writer.newBytes, writer.newGroupCount = writer.newBytes+written.getMemoryBytes(), writer.newGroupCount+groupCount
		writer.pending = writer.pending[:copy(writer.pending, writer.pending[groupCount:])]
	}
}

func (writer *regionWriter) finishRegion() *Region {
	writer.writeSegment(len(writer.pending))
	return writer.region
}
