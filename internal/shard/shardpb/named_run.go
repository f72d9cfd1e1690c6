package shardpb

import (
	"hash/crc32"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// ToNamedRun returns what a shard keeps of the receipt of a named purge.
func (receipt *Receipt) ToNamedRun() *NamedRun {
	id := &pb.RequestId{ClientId: receipt.Id.GetClientId(), Sequence: receipt.Id.GetSequence(), Timestamp: receipt.Id.GetTimestamp()}
	return &NamedRun{Id: id, Cutoff: receipt.Cutoff, CommitTimestamp: receipt.CommitTimestamp, SpanHash: ComputeSpanHash(receipt.Spans)}
}

// ComputeSpanHash returns the NamedRun.span_hash of spans, which may overlap.
func ComputeSpanHash(spans []*pb.Span) uint32 {
	return crc32.ChecksumIEEE(MustMarshal(&pb.WriteRequest{RangeDeletes: MergeSpans(spans)}))
}
