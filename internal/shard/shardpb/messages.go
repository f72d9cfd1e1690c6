package shardpb

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// MergeSpans returns the keys of validated spans as sorted, disjoint spans.
func MergeSpans(spans []*pb.Span) []*pb.Span {
	converted := make([]keyspan.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.GetKeySpan()
	}
	var merged []*pb.Span
	for _, span := range keyspan.Merge(converted) {
		merged = append(merged, pb.NewSpan(span))
	}
	return merged
}

// GetHull returns the smallest span that contains one or more sorted, disjoint spans.
func GetHull(spans []*pb.Span) keyspan.Span {
	return keyspan.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}
}

// MustMarshal encodes a message that the program built, which cannot fail.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}

// CopyAllFields returns a shallow copy of write.
func CopyAllFields(write *pb.WriteRequest) *pb.WriteRequest {
	copied := CopyWrite(write, write.Id, write.LowestUnansweredSequence, write.Cutoff)
	copied.HomePosition, copied.SealChange, copied.Plan = write.HomePosition, write.SealChange, write.Plan
	return copied
}

// CopyWrite returns a write that shares the operations of write, and has another ID and cutoff.
func CopyWrite(write *pb.WriteRequest, id *pb.RequestId, lowestUnanswered, cutoff uint64) *pb.WriteRequest {
	return &pb.WriteRequest{
		Id: id, LowestUnansweredSequence: lowestUnanswered, Cutoff: cutoff, AfterTimestamp: write.AfterTimestamp,
		Mutations: write.Mutations, RangeDeletes: write.RangeDeletes, Precondition: write.Precondition, Purge: write.Purge,
		Preconditions: write.Preconditions,
	}
}
