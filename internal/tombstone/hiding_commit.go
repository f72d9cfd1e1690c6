package tombstone

import "github.com/wilvane/tidemark/internal/hlc"

// FindHidingCommit returns the lowest read timestamp at which the rule hides a version of key, or zero if that is
// above readTimestamp.
func (index *Index) FindHidingCommit(key []byte, origin, commit, readTimestamp hlc.Timestamp) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, level := range index.getLevels() {
		if level != nil && level.records[0].commit <= readTimestamp && CoversVersion(level.tree.maxCutoff, origin) {
			lowest = min(lowest, level.tree.findHidingCommit(level.findLeaf(key, 0, level.getLeafCount()), origin, commit))
		}
	}
	if lowest == hlc.MaxTimestamp || lowest > readTimestamp {
		return 0
	}
	return lowest
}
