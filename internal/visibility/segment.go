package visibility

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/wilvane/tidemark/internal/hlc"
)

// maxSegmentGroupCount trades the segments that a scan tests against the groups that it tests in each, and that an update copies.
const maxSegmentGroupCount = 256

// interval holds the read timestamps [from, until).
type interval struct{ from, until hlc.Timestamp }

func (bounds interval) containsTimestamp(timestamp hlc.Timestamp) bool {
	return timestamp-bounds.from < bounds.until-bounds.from // Also false, by overflow, below from.
}

// segment is an immutable, non-empty list of groups, sorted by FirstKey.
type segment struct {
	// union holds the timestamps of all lifetimes, as sorted and disjoint intervals.
	union []interval
	// lifetimes and records have one element for each group.
	lifetimes []interval
	records   []groupRecord
	keys      []byte

	// maxKey is the highest LastKey.
	maxKey []byte
	// lastChange is the highest timestamp at which a version becomes visible or ceases to be.
	lastChange, minUntil hlc.Timestamp
	// endedCount is the number of groups that are no longer visible.
	endedCount int
}

// groupRecord locates a group's first key, which its last key follows. lastKeyLength is zero if both are equal.
type groupRecord struct {
	lastCommit                    hlc.Timestamp
	keyOffset                     uint32
	firstKeyLength, lastKeyLength uint16
}

func newSegment(groups []Group) *segment {
	result := &segment{lifetimes: make([]interval, len(groups)), records: make([]groupRecord, len(groups)), minUntil: hlc.MaxTimestamp}
	keyBytes := 0
	for index := range groups {
		group, record := &groups[index], &result.records[index]
		*record = groupRecord{lastCommit: group.LastCommit, keyOffset: uint32(keyBytes), firstKeyLength: uint16(len(group.FirstKey))}
		if !group.HasOneKey() {
			record.lastKeyLength = uint16(len(group.LastKey))
		}
		keyBytes += int(record.firstKeyLength) + int(record.lastKeyLength)
		result.lifetimes[index] = interval{group.FirstCommit, group.Until}
		result.minUntil, result.lastChange = min(result.minUntil, group.Until), max(result.lastChange, group.LastCommit)
		if group.Until != hlc.MaxTimestamp {
			result.lastChange = max(result.lastChange, group.Until)
			result.endedCount++
		}
	}
	result.keys = make([]byte, 0, keyBytes)
	maxKeyIndex := len(groups) - 1
	for index := range groups {
		group, lastKeyLength := &groups[index], result.records[index].lastKeyLength
		result.keys = append(append(result.keys, group.FirstKey...), group.LastKey[:lastKeyLength]...)
		if lastKeyLength != 0 && bytes.Compare(group.LastKey, groups[maxKeyIndex].LastKey) > 0 {
			maxKeyIndex = index
		}
	}
	result.maxKey, result.union = result.getGroup(maxKeyIndex).LastKey, computeUnion(result.lifetimes)
	return result
}

// computeUnion sorts the starts and the ends separately. The union has a gap wherever the nth end precedes the next start.
func computeUnion(lifetimes []interval) []interval {
	var startBuffer, endBuffer [maxSegmentGroupCount]hlc.Timestamp
	starts, ends := startBuffer[:0], endBuffer[:0]
	for _, lifetime := range lifetimes {
		// Neighbors often overlap, which leaves little to sort.
		if last := len(starts) - 1; last >= 0 && lifetime.from <= ends[last] && starts[last] <= lifetime.until {
			starts[last], ends[last] = min(starts[last], lifetime.from), max(ends[last], lifetime.until)
		} else {
			starts, ends = append(starts, lifetime.from), append(ends, lifetime.until)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	var unionBuffer [maxSegmentGroupCount]interval
	union := unionBuffer[:0]
	for index, start := range starts {
		if index == 0 || ends[index-1] < start {
			union = append(union, interval{from: start})
		}
		union[len(union)-1].until = ends[index]
	}
	return append(make([]interval, 0, len(union)), union...)
}

func (current *segment) getMemoryBytes() int64 {
	intervalBytes := (len(current.union) + len(current.lifetimes)) * int(unsafe.Sizeof(interval{}))
	return int64(int(unsafe.Sizeof(*current)) + intervalBytes + len(current.records)*int(unsafe.Sizeof(groupRecord{})) + len(current.keys))
}

func (current *segment) getFirstKey() []byte { return current.keys[:current.records[0].firstKeyLength] }

func (current *segment) getGroup(index int) Group {
	record, lifetime := &current.records[index], current.lifetimes[index]
	firstEnd := record.keyOffset + uint32(record.firstKeyLength)
	firstKey := current.keys[record.keyOffset:firstEnd:firstEnd]
	lastKey := firstKey
	if lastEnd := firstEnd + uint32(record.lastKeyLength); lastEnd > firstEnd {
		lastKey = current.keys[firstEnd:lastEnd:lastEnd]
	}
	return Group{firstKey, lastKey, lifetime.from, record.lastCommit, lifetime.until}
}

func (current *segment) hasVisibleGroup(timestamp hlc.Timestamp) bool {
	candidates := current.union
	for len(candidates) > 1 {
		if middle := len(candidates) / 2; candidates[middle].from <= timestamp {
			candidates = candidates[middle:]
		} else {
			candidates = candidates[:middle]
		}
	}
	return candidates[0].containsTimestamp(timestamp)
}
