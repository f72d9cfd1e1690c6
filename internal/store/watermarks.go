package store

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// GetWatermarks returns the watermarks of the node's files, and of the snapshots that may become files.
// A shard that is behind the erasure schedule, as under a hold, lowers only those of its own keys.
func (store *Store) GetWatermarks() watermark.Map {
	builder := watermark.NewBuilder(store.getErasureTarget(store.options.Clock.GetPhysicalTime()))
	store.engine.AddWatermarks(builder)
	builder.AddAllKeys(min(store.log.GetLowestTimestamp(), store.log.GetSetAsideTimestamp()))
	for _, snapshot := range store.incoming {
		builder.AddSpan(snapshot.spec.Span, snapshot.erasedThrough)
		builder.AddAllKeys(snapshot.unresolvedWatermark)
	}
	for _, transfer := range store.outgoing.transfers {
		if transfer.reader != nil { // It pins its tables, but not the manifest that holds its metadata.
			erasedThrough, _ := shard.InspectMetadata(transfer.reader.GetMetadata())
			builder.AddAllKeys(erasedThrough)
		}
	}
	return builder.BuildMap()
}

// GetErasedThrough returns the node's lowest watermark. It is MaxTimestamp if the node holds no data.
func (store *Store) GetErasedThrough() hlc.Timestamp { return store.GetWatermarks().GetLowest() }

func (store *Store) sampleErasedThrough() {
	store.maintenance.erasure.lowest = watermark.ComputeMin(store.maintenance.erasure.lowest, store.GetWatermarks())
}

// TakeWatermarks returns the lowest watermarks since the previous call, which are zero on the first,
// and the current ones.
func (store *Store) TakeWatermarks() (lowest, current watermark.Map) {
	current = store.GetWatermarks()
	lowest, store.maintenance.erasure.lowest = watermark.ComputeMin(store.maintenance.erasure.lowest, current), current
	return lowest, current
}

// ListIncomingSnapshots returns the state of each snapshot that the node has accepted and not installed yet.
func (store *Store) ListIncomingSnapshots() (states []*shard.State) {
	for _, snapshot := range store.incoming {
		states = append(states, snapshot.state)
	}
	return states
}
