package tombstone

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// HasCommitIn reports whether a tombstone that overlaps span has a commit timestamp in (since, through].
// The time is linear in the tombstones above since.
func (index *Index) HasCommitIn(span keyspan.Span, since, through hlc.Timestamp) bool {
	for _, level := range index.getLevels() {
		if level == nil {
			continue
		}
		for position := len(level.records) - 1; position >= 0 && level.records[position].commit > since; position-- {
			if record := &level.records[position]; record.commit <= through && level.getTombstone(record).Span.Overlaps(span) {
				return true
			}
		}
	}
	return false
}
