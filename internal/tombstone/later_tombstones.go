package tombstone

import (
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// laterCutoff is the result of Cursor.SeekLater for every key in interval and every committedAfter in [from, until).
// Unless cutoff is zero, a tombstone over interval has it and commits at or above until.
type laterCutoff struct {
	cutoff, from, until hlc.Timestamp
	interval            keyspan.Span
}

// SeekLater is Seek for the tombstones with a commit timestamp above committedAfter. Its time is
// logarithmic in their number. It does not change the result of GetInterval.
func (cursor *Cursor) SeekLater(key []byte, committedAfter hlc.Timestamp) hlc.Timestamp {
	later := &cursor.later
	if later.from <= committedAfter && committedAfter < later.until && later.interval.ContainsKey(key) {
		return later.cutoff
	}
	*later = cursor.searchLater(key, committedAfter, false)
	return later.cutoff
}

// isCoveredLater reports whether the result of SeekLater covers origin. Like findCeiling, it first bounds the results
// of a whole tier-0 node, which serves a scan of visible rows for up to fanout leaves.
func (cursor *Cursor) isCoveredLater(key []byte, origin, committedAfter hlc.Timestamp) bool {
	ceiling := &cursor.laterCeiling
	if ceiling.until == 0 || committedAfter < ceiling.from || !ceiling.interval.ContainsKey(key) {
		*ceiling = cursor.searchLater(key, committedAfter, true)
	}
	return CoversVersion(ceiling.cutoff, origin) && CoversVersion(cursor.SeekLater(key, committedAfter), origin)
}

// searchLater returns the result of SeekLater, or if isCeiling is set the highest one of any leaf in the tier-0 nodes of key.
func (cursor *Cursor) searchLater(key []byte, committedAfter hlc.Timestamp, isCeiling bool) laterCutoff {
	cursor.searchCount++
	later := laterCutoff{from: committedAfter, until: hlc.MaxTimestamp}
	for position := range cursor.levelCount {
		level := cursor.levels[position].level
		if level.getLastCommit() <= committedAfter {
			continue
		}
		leaf := level.findLeaf(key, 0, level.getLeafCount())
		startLeaf, endLeaf := leaf, leaf+1
		if isCeiling {
			startLeaf, endLeaf = leaf/fanout*fanout, min((leaf/fanout+1)*fanout, level.getLeafCount())
		}
		later.interval = later.interval.Intersect(keyspan.Span{Start: level.getBound(startLeaf), End: level.getBound(endLeaf)})
		for tier := range level.tree.tiers {
			node, slot := level.tree.getSlot(tier, leaf)
			if isCeiling && tier == 0 {
				slot = anySlot
			} else if node.latest[slot] < max(later.cutoff, 1) {
				continue
			}
			end := node.countUpdatesThrough(cursor.readTimestamp)
			for first := node.countUpdatesThrough(committedAfter); first < end; cursor.laterStepCount++ {
				cutoff, length := node.getRun(first, end-first, slot)
				if cutoff != 0 && cutoff >= later.cutoff { // The update with that cutoff is not before the first one of its run.
					later.cutoff, later.until = cutoff, node.updates[first].commit
				}
				first += length
			}
		}
	}
	return later
}

// GetLaterInterval is GetInterval for the last SeekLater.
func (cursor *Cursor) GetLaterInterval() keyspan.Span { return cursor.later.interval }

func (update *update) containsSlot(slot uint8) bool {
	return update.startSlot <= slot && slot < update.endSlot
}

// getSlot returns the node and slot of leaf in tier.
func (tree *cutoffTree) getSlot(tier, leaf int) (_ *node, slot uint8) {
	position := leaf >> (tier * fanoutBits)
	return &tree.tiers[tier][position/fanout], uint8(position % fanout)
}

// findHidingCommit returns the lowest commit timestamp of a tombstone over leaf that hides a version, or hlc.MaxTimestamp.
// It adds the runs that it reads to *stepCount.
func (tree *cutoffTree) findHidingCommit(leaf int, origin, commit hlc.Timestamp, stepCount *int) hlc.Timestamp {
	lowest := tree.findFirstCommit(leaf, origin)
	if lowest > commit {
		return lowest
	}
	lowest = hlc.MaxTimestamp
	for tier := range tree.tiers {
		node, slot := tree.getSlot(tier, leaf)
		if !CoversVersion(node.latest[slot], origin) {
			continue
		}
		for first, maxLength := node.countUpdatesThrough(commit), len(node.updates); first < len(node.updates); *stepCount++ {
			cutoff, length := node.getRun(first, min(maxLength, len(node.updates)-first), slot)
			if !CoversVersion(cutoff, origin) {
				first += length
			} else if maxLength = length - 1; maxLength == 0 { // Otherwise the search descends into the run.
				lowest = min(lowest, node.updates[first].commit)
				break
			}
		}
	}
	return lowest
}

// ListOverlapping returns the tombstones that overlap span and committed in (committedAfter, readTimestamp], in no
// particular order. Their keys alias the index. The time is linear in the tombstones above committedAfter.
func (index *Index) ListOverlapping(span keyspan.Span, committedAfter, readTimestamp hlc.Timestamp) (overlapping []Tombstone) {
	for _, level := range index.getLevels() {
		if level == nil || span.IsEmpty() {
			continue
		}
		firstLeaf := level.findLeaf(span.Start, 0, level.getLeafCount())
		endLeaf := sort.Search(level.getLeafCount(), func(leaf int) bool { return !span.EndsAfter(level.getBound(leaf)) })
		for position := len(level.records) - 1; position >= 0 && level.records[position].commit > committedAfter; position-- {
			record := &level.records[position]
			if int(record.startLeaf) < endLeaf && int(record.endLeaf) > firstLeaf && record.commit <= readTimestamp {
				overlapping = append(overlapping, level.getTombstone(record))
			}
		}
	}
	return overlapping
}
