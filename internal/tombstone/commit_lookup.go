package tombstone

import (
	"sort"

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

// GetLastCommit returns the highest commit timestamp, or zero for the empty index.
func (index *Index) GetLastCommit() (highest hlc.Timestamp) {
	for _, level := range index.getLevels() {
		if level != nil {
			highest = max(highest, level.getLastCommit())
		}
	}
	return highest
}

// CountAfter returns the number of tombstones with a commit timestamp above committedAfter, in logarithmic time.
func (index *Index) CountAfter(committedAfter hlc.Timestamp) (count int) {
	for _, level := range index.getLevels() {
		if level != nil && level.getLastCommit() > committedAfter {
			records := level.records
			count += len(records) - sort.Search(len(records), func(position int) bool { return records[position].commit > committedAfter })
		}
	}
	return count
}

// SampleTombstones passes about sampleCount tombstones to visit, each with the number that it represents. Their keys alias the index.
func (index *Index) SampleTombstones(sampleCount int, visit func(sampled Tombstone, weight int)) {
	const multiplier = 2654435761 // It keeps the choice from aliasing with periodic deletes.
	stratumSize := 1 + index.GetCount()/sampleCount
	for _, level := range index.getLevels() {
		for start := 0; level != nil && start < len(level.records); start += stratumSize {
			weight := min(stratumSize, len(level.records)-start)
			visit(level.getTombstone(&level.records[start+(start*multiplier>>16)%weight]), weight)
		}
	}
}
