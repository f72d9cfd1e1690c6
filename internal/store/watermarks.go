package store

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// GetWatermarks returns the watermarks of the node's files, and of the snapshots that may become files.
// A shard that is behind the erasure schedule, as under a hold, lowers only those of its own keys.
func (store *Store) GetWatermarks() watermark.Map {
	builder := watermark.NewBuilder(store.erasure.GetTarget(store.options.Clock.GetPhysicalTime()))
	store.engine.AddWatermarks(builder)
	builder.AddAllKeys(min(store.log.GetLowestTimestamp(), store.log.GetSetAsideTimestamp()))
	store.receiver.AddWatermarks(builder)
	store.sender.AddWatermarks(builder)
	return builder.BuildMap()
}

// GetErasedThrough returns the node's lowest watermark. It is MaxTimestamp if the node holds no data.
func (store *Store) GetErasedThrough() hlc.Timestamp { return store.GetWatermarks().GetLowest() }

func (store *Store) sampleErasedThrough() {
	store.lowestWatermarks = watermark.ComputeMin(store.lowestWatermarks, store.GetWatermarks())
}

// TakeWatermarks returns the lowest watermarks since the previous call, which are zero on the first,
// and the current ones.
func (store *Store) TakeWatermarks() (lowest, current watermark.Map) {
	current = store.GetWatermarks()
	lowest, store.lowestWatermarks = watermark.ComputeMin(store.lowestWatermarks, current), current
	return lowest, current
}

// ListIncomingSnapshots returns the state of each snapshot that the node has accepted and not installed yet.
func (store *Store) ListIncomingSnapshots() []*shard.State { return store.receiver.ListStates() }
