package tombstone

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// HiddenSet describes versions that the rule hides: those in Interval whose origin Cutoff covers, and that committed
// below CommitBound. The zero value is empty.
type HiddenSet struct {
	Interval            keyspan.Span
	Cutoff, CommitBound hlc.Timestamp
}

// CoversVersions reports whether the set has every version in Interval with at most maxOrigin and maxCommit.
func (set *HiddenSet) CoversVersions(maxOrigin, maxCommit hlc.Timestamp) bool {
	return maxCommit < set.CommitBound && CoversVersion(set.Cutoff, maxOrigin)
}

// FindHiddenSet returns a set around a hidden version of key that has the commit timestamp commit.
func (cursor *Cursor) FindHiddenSet(key []byte, commit hlc.Timestamp) HiddenSet {
	if cutoff := cursor.Seek(key); CoversVersion(cutoff, commit) { // A tombstone commits above its cutoff.
		return HiddenSet{cursor.interval, cutoff, cutoff + 1}
	}
	cutoff := cursor.SeekLater(key, commit)
	return HiddenSet{cursor.later.interval, cutoff, cursor.later.until}
}
