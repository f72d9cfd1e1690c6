package shard

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// GetUnresolvedWatermark returns a timestamp below the commit of every prepared and pending write, or
// MaxTimestamp. It is the erasure watermark of their values, which may lie outside the shard's span.
func (state *State) GetUnresolvedWatermark() hlc.Timestamp {
	watermark := hlc.MaxTimestamp
	for _, prepared := range state.Prepared {
		watermark = min(watermark, hlc.Timestamp(prepared.Timestamp-1))
		if prepared.PendingTimestamp != 0 { // A delayed duplicate holds values that are older than its own timestamp.
			watermark = min(watermark, hlc.Timestamp(prepared.PendingTimestamp))
		}
	}
	for _, pending := range state.Pending {
		watermark = min(watermark, hlc.Timestamp(pending.Timestamp-1))
	}
	return watermark
}

// Field numbers of shardpb.Metadata.
const (
	metadataHighestTimestampField = 5
	metadataPendingField          = 8
	metadataPreparedField         = 9
)

// InspectMetadata returns GetUnresolvedWatermark and HighestTimestamp of a checkpoint, or zeros if
// metadata is malformed. It skips the deduplication results, which are most of the metadata.
func InspectMetadata(metadata []byte) (watermark, highestTimestamp hlc.Timestamp) {
	var decoded shardpb.Metadata
	for len(metadata) > 0 {
		number, _, size := protowire.ConsumeField(metadata)
		isNeeded := number == metadataHighestTimestampField || number == metadataPendingField || number == metadataPreparedField
		if size < 0 || isNeeded && decoded.UnmarshalVT(metadata[:size]) != nil {
			return 0, 0
		}
		metadata = metadata[size:]
	}
	state := State{Prepared: decoded.Prepared, Pending: decoded.Pending}
	return state.GetUnresolvedWatermark(), hlc.Timestamp(decoded.HighestTimestamp)
}
