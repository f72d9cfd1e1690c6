package repair

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
)

// RemoveMergedBounds narrows each span of the LossRecord that ends inside a shard, because that former bound may be a deleted key.
// getShardStart returns the start key of the shard that has key, in the key space of shard id. done runs once the file is current.
func (manager *Manager) RemoveMergedBounds(getShardStart func(id identity.ShardID, key []byte) []byte, done func()) {
	record := &manager.Loss
	for id, span := range record.completeShards {
		if span.IsUnbounded() || span.IsEmpty() {
			continue
		}
		end := getShardStart(id, span.End)
		if bytes.Compare(end, span.Start) <= 0 { // An empty span would mean that the shard itself is not intact.
			end = append(slices.Clip(span.Start), 0)
		}
		if !bytes.Equal(end, span.End) {
			span.End = end
			record.completeShards[id], record.isChanged = span, true
		}
	}
	if !record.hasLoss || !record.isChanged && !record.isSaving {
		done()
		return
	}
	record.isChanged, record.waiters = true, append(record.waiters, done)
	manager.SaveLossRecord()
}
