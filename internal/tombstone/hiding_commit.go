package tombstone

import "github.com/wilvane/tidemark/internal/hlc"

// FindHidingCommit returns the lowest read timestamp at which the rule hides a version of key, or zero if that is
// above readTimestamp. It searches the index three times if the result is hint, and otherwise up to 67 times.
func (index *Index) FindHidingCommit(key []byte, version, readTimestamp, hint hlc.Timestamp) hlc.Timestamp {
	isHidden := func(timestamp hlc.Timestamp) bool {
		cursor := index.NewCursor(timestamp)
		return cursor.IsHidden(key, version)
	}
	if !isHidden(readTimestamp) {
		return 0
	}
	if isHidden(hint) && !isHidden(hint-1) {
		return hint
	}
	visible, hidden := version, readTimestamp
	for hidden-visible > 1 {
		if middle := visible + (hidden-visible)/2; isHidden(middle) {
			hidden = middle
		} else {
			visible = middle
		}
	}
	return hidden
}
