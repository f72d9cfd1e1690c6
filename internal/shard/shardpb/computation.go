package shardpb

import (
	"bytes"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// GetMutationSpan returns the keys that a mutation of request, or of a part, may write.
func GetMutationSpan(request *pb.WriteRequest, mutation *pb.Mutation) keyspan.Span {
	if request.Plan.GetIsExact() && mutation.HasStampedKey() {
		return keyspan.FromKey(pb.SubstituteTimestamp(mutation.Key, mutation.Computation.KeyTimestampOffset, request.Plan.MinTimestamp))
	}
	return mutation.GetKeySpan(request.Plan.GetMinTimestamp())
}

// MayWriteIn reports whether a mutation of request, or of a part, may write a key of span.
func MayWriteIn(request *pb.WriteRequest, mutation *pb.Mutation, span keyspan.Span) bool {
	if mutation.HasStampedKey() {
		return GetMutationSpan(request, mutation).Overlaps(span)
	}
	return span.ContainsKey(mutation.Key)
}

// findRow returns the row of key among sorted rows, or nil.
func findRow(rows []*pb.Row, key []byte) *pb.Row {
	index, isFound := slices.BinarySearchFunc(rows, key, func(row *pb.Row, key []byte) int { return bytes.Compare(row.Key, key) })
	if !isFound {
		return nil
	}
	return rows[index]
}

// Evaluation is the result of a write's preconditions and adds.
type Evaluation struct {
	// Counters has the new value of each added key, in key order.
	Counters []*pb.Row
	// Failure is nil if the preconditions and adds let the write commit.
	Failure *ReadFailure
	// HasNewerRow is set if the write must abort, because it would delete a row above its key cutoff.
	HasNewerRow bool
}

// ListEvaluatedKeys returns the distinct keys whose rows EvaluateReads needs, in key order.
func ListEvaluatedKeys(request *pb.WriteRequest) [][]byte {
	keys := request.ListReadKeys()
	if request.Plan.GetKeyCutoff() != 0 {
		keys = append(keys, request.ListDeletedKeys()...)
		slices.SortFunc(keys, bytes.Compare)
	}
	return slices.CompactFunc(keys, bytes.Equal)
}

// EvaluateReads evaluates the preconditions and adds of request that lie in span. rows are the sorted rows of their keys at commit.
func EvaluateReads(request *pb.WriteRequest, span keyspan.Span, rows []*pb.Row, commit hlc.Timestamp) (evaluation Evaluation) {
	for index, precondition := range request.ListPreconditions() {
		if actual := findRow(rows, precondition.Key).GetTimestamp(); span.ContainsKey(precondition.Key) && actual != precondition.IfTimestamp {
			return Evaluation{Failure: &ReadFailure{Operation: int32(index), Timestamp: actual}}
		}
	}
	for index, mutation := range request.Mutations {
		if cutoff := request.Plan.GetKeyCutoff(); cutoff != 0 && mutation.Delete && findRow(rows, mutation.Key).GetTimestamp() > cutoff {
			return Evaluation{HasNewerRow: true}
		}
		if !mutation.IsAdd() || !span.ContainsKey(mutation.Key) {
			continue
		}
		total, since, isCounter, delta := int64(0), uint64(commit), true, mutation.Computation.GetAdd()
		row := findRow(rows, mutation.Key)
		if row != nil {
			total, since, isCounter = pb.DecodeCounter(row.Value)
		}
		if !isCounter || (total+delta < total) != (delta < 0) {
			return Evaluation{Failure: &ReadFailure{Operation: -int32(index + 1), Timestamp: row.GetTimestamp()}}
		}
		evaluation.Counters = append(evaluation.Counters, &pb.Row{Key: mutation.Key, Value: pb.EncodeCounter(total+delta, since)})
	}
	slices.SortFunc(evaluation.Counters, func(left, right *pb.Row) int { return bytes.Compare(left.Key, right.Key) })
	return evaluation
}

// ComputeMutation returns the key and the value that mutation stores at commit. The value of an add is nil unless counters has it.
func ComputeMutation(mutation *pb.Mutation, commit hlc.Timestamp, counters []*pb.Row) (key, value []byte) {
	switch computation := mutation.Computation; {
	case computation == nil:
		return mutation.Key, mutation.Value
	case computation.Add != nil:
		return mutation.Key, findRow(counters, mutation.Key).GetValue()
	default:
		return pb.SubstituteTimestamp(mutation.Key, computation.KeyTimestampOffset, uint64(commit)),
			pb.SubstituteTimestamp(mutation.Value, computation.ValueTimestampOffset, uint64(commit))
	}
}

// HasAllCounters reports whether the command has the value of each add of part.
func (resolve *Resolve) HasAllCounters(part *pb.WriteRequest) bool {
	return !slices.ContainsFunc(part.GetMutations(), func(mutation *pb.Mutation) bool {
		return mutation.IsAdd() && findRow(resolve.Counters, mutation.Key) == nil
	})
}

// NewClippedResolve is NewResolve for the shard that is believed to hold span, which must log no value of another shard.
func (pending *PendingWrite) NewClippedResolve(span keyspan.Span) *Resolve {
	resolve := pending.NewResolve()
	resolve.Counters = slices.DeleteFunc(slices.Clone(resolve.Counters), func(row *pb.Row) bool { return !span.ContainsKey(row.Key) })
	return resolve
}
