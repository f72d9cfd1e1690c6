package shard

import "github.com/wilvane/tidemark/internal/hlc"

// SummarizeMetadata returns a checkpoint's metadata without its cross-shard writes, receipts, seals, policies and
// deduplication results, whose size has no bound, and the erasure watermark of those writes.
func SummarizeMetadata(metadata []byte) (summary []byte, unresolvedWatermark hlc.Timestamp, err error) {
	decoded, err := DecodeMetadata(metadata)
	if err != nil {
		return nil, 0, err
	}
	unresolvedWatermark = importState(decoded).GetUnresolvedWatermark()
	decoded.Prepared, decoded.Pending, decoded.Receipts, decoded.Clients, decoded.SealBlocks = nil, nil, nil, nil, nil
	decoded.SealRemovals, decoded.RetentionBlocks = nil, nil
	summary, err = decoded.MarshalVT()
	return summary, unresolvedWatermark, err
}
