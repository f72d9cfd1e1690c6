package tombstone

import "github.com/wilvane/tidemark/internal/hlc"

// FindBySequence returns the latest tombstone with a commit timestamp above committedAfter whose request ID has sequence.
// Its keys alias the index. The time is linear in the tombstones above committedAfter.
func (index *Index) FindBySequence(sequence uint64, committedAfter hlc.Timestamp) (latest Tombstone, isFound bool) {
	for _, level := range index.getLevels() {
		if level == nil {
			continue
		}
		for position := len(level.records) - 1; position >= 0 && level.records[position].commit > committedAfter; position-- {
			if record := &level.records[position]; record.id.Sequence == sequence {
				latest, isFound, committedAfter = level.getTombstone(record), true, record.commit
			}
		}
	}
	return latest, isFound
}
