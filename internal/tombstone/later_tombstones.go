package tombstone

import (
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// laterCutoff is the result of Cursor.SeekLater for every key in interval and every committedAfter in [from, until).
type laterCutoff struct {
	cutoff, from, until hlc.Timestamp
	interval            keyspan.Span
}

// SeekLater is Seek for the tombstones with a commit timestamp above committedAfter. Unless the last result
// applies, its time is linear in those near key. It does not change the result of GetInterval.
func (cursor *Cursor) SeekLater(key []byte, committedAfter hlc.Timestamp) hlc.Timestamp {
	later := &cursor.later
	if later.from <= committedAfter && committedAfter < later.until && later.interval.ContainsKey(key) {
		return later.cutoff
	}
	cursor.searchCount++
	*later = laterCutoff{from: committedAfter, until: hlc.MaxTimestamp}
	for position := range cursor.levelCount {
		level := cursor.levels[position].level
		if level.records[len(level.records)-1].commit <= committedAfter {
			continue
		}
		leaf := level.findLeaf(key, 0, level.getLeafCount())
		later.interval = later.interval.Intersect(keyspan.Span{Start: level.getBound(leaf), End: level.getBound(leaf + 1)})
		for tier := range level.tree.tiers {
			updates, slot := level.tree.listLaterUpdates(tier, leaf, max(later.cutoff, 1), committedAfter)
			for _, update := range updates {
				if update.commit > cursor.readTimestamp {
					break
				}
				if update.containsSlot(slot) && update.cutoff >= later.cutoff {
					later.cutoff, later.until = update.cutoff, update.commit
				}
			}
		}
	}
	return later.cutoff
}

// GetLaterInterval is GetInterval for the last SeekLater.
func (cursor *Cursor) GetLaterInterval() keyspan.Span { return cursor.later.interval }

func (update *update) containsSlot(slot uint8) bool {
	return update.startSlot <= slot && slot < update.endSlot
}

// listLaterUpdates returns the slot of leaf in tier, and the updates of its node above committedAfter.
// It returns none if no update of that slot covers origin.
func (tree *cutoffTree) listLaterUpdates(tier, leaf int, origin, committedAfter hlc.Timestamp) (_ []update, slot uint8) {
	position := leaf >> (tier * fanoutBits)
	node, slot := &tree.tiers[tier][position/fanout], uint8(position%fanout)
	if node.lastCommit <= committedAfter || !CoversVersion(node.latest[slot], origin) {
		return nil, slot
	}
	first := sort.Search(len(node.updates), func(index int) bool { return node.updates[index].commit > committedAfter })
	return node.updates[first:], slot
}

// findHidingCommit returns the lowest commit timestamp of a tombstone over leaf that hides a version, or hlc.MaxTimestamp.
func (tree *cutoffTree) findHidingCommit(leaf int, origin, commit hlc.Timestamp) hlc.Timestamp {
	lowest := tree.findFirstCommit(leaf, origin)
	if lowest > commit {
		return lowest
	}
	lowest = hlc.MaxTimestamp
	for tier := range tree.tiers {
		updates, slot := tree.listLaterUpdates(tier, leaf, origin, commit)
		for _, update := range updates {
			if update.containsSlot(slot) && CoversVersion(update.cutoff, origin) {
				lowest = min(lowest, update.commit)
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
