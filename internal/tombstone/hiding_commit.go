package tombstone

import (
	"bytes"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
)

// FindHidingCommit returns the lowest read timestamp at which the rule hides a version of key, or zero if that is
// above readTimestamp.
func (index *Index) FindHidingCommit(key []byte, origin, commit, readTimestamp hlc.Timestamp) hlc.Timestamp {
	cursor := index.NewHidingCursor(commit)
	lowest := cursor.FindHidingCommit(key, origin, commit)
	if lowest == hlc.MaxTimestamp || lowest > readTimestamp {
		return 0
	}
	return lowest
}

// HidingCursor finds when versions become hidden, for keys that do not descend. It is not safe for concurrent use.
type HidingCursor struct {
	levelCount int
	levels     [maxLevelCount]hidingPosition
	// laterStepCount counts the runs of updates that the searches for loaded versions have read.
	laterStepCount int
}

// hidingPosition is a leaf of a level, or -1, with its end and its latest cutoff.
type hidingPosition struct {
	level   *level
	leaf    int
	leafEnd []byte
	cutoff  hlc.Timestamp
}

// NewHidingCursor returns a cursor that may ignore the tombstones with a commit timestamp at or below committedAfter.
func (index *Index) NewHidingCursor(committedAfter hlc.Timestamp) (cursor HidingCursor) {
	for _, level := range index.getLevels() {
		if level != nil && level.getLastCommit() > committedAfter {
			cursor.levels[cursor.levelCount] = hidingPosition{level: level, leaf: -1}
			cursor.levelCount++
		}
	}
	return cursor
}

// FindHidingCommit returns the lowest read timestamp at which the rule hides a version of key, or hlc.MaxTimestamp.
func (cursor *HidingCursor) FindHidingCommit(key []byte, origin, commit hlc.Timestamp) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for index := cursor.levelCount - 1; index >= 0; index-- { // The largest level is usually the oldest.
		position := &cursor.levels[index]
		level := position.level
		if lowest <= level.records[0].commit || !CoversVersion(level.tree.maxCutoff, origin) {
			continue
		}
		if position.leaf < 0 || position.leafEnd != nil && bytes.Compare(key, position.leafEnd) >= 0 {
			position.leaf = level.findLeafAfter(key, position.leaf)
			position.leafEnd, position.cutoff = level.getBound(position.leaf+1), level.tree.getLatestCutoff(position.leaf)
		}
		if CoversVersion(position.cutoff, origin) {
			lowest = min(lowest, level.tree.findHidingCommit(position.leaf, origin, commit, &cursor.laterStepCount))
		}
	}
	return lowest
}

// findLeafAfter returns the leaf that holds key, which is above previousLeaf. That may be -1.
func (level *level) findLeafAfter(key []byte, previousLeaf int) int {
	low, high := previousLeaf+1, level.getLeafCount()
	if previousLeaf >= 0 {
		step := 1
		for ; low+step < high && bytes.Compare(level.getBound(low+step), key) <= 0; step *= 2 {
			low += step
		}
		high = min(high, low+step)
	}
	return level.findLeaf(key, low, high)
}

func (tree *cutoffTree) getLatestCutoff(leaf int) (cutoff hlc.Timestamp) {
	for tier, nodes := range tree.tiers {
		slot := leaf >> (tier * fanoutBits)
		cutoff = max(cutoff, nodes[slot/fanout].latest[slot%fanout])
	}
	return cutoff
}

// findFirstCommit returns the lowest commit timestamp of a tombstone over leaf that covers version.
func (tree *cutoffTree) findFirstCommit(leaf int, version hlc.Timestamp) hlc.Timestamp {
	commit := hlc.MaxTimestamp
	for tier, nodes := range tree.tiers {
		slot := leaf >> (tier * fanoutBits)
		commit = min(commit, nodes[slot/fanout].findFirstCommit(uint8(slot%fanout), version))
	}
	return commit
}

// findFirstCommit returns hlc.MaxTimestamp if no update of slot covers version.
func (node *node) findFirstCommit(slot uint8, version hlc.Timestamp) hlc.Timestamp {
	if CoversVersion(node.latest[slot], version) {
		snapshotCount := sort.Search(len(node.snapshots), func(position int) bool {
			return CoversVersion(node.snapshots[position][slot], version)
		})
		for _, update := range node.updates[snapshotCount*snapshotInterval:] {
			if update.containsSlot(slot) && CoversVersion(update.cutoff, version) {
				return update.commit
			}
		}
	}
	return hlc.MaxTimestamp
}
