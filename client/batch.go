package client

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Batch is an atomic write of puts, point deletes and range deletes, on any shards. The zero value
// is empty. It refers to the given slices until Write or WriteAsync returns. Write reports an
// invalid batch. A Batch is not safe for concurrent use.
type Batch struct {
	mutations     []*pb.Mutation
	rangeDeletes  []*pb.Span
	cutoff        Timestamp
	preconditions []*pb.Precondition
	purge         *pb.PurgeOptions
	// misuse is a mistake that the request cannot express.
	misuse *pb.Error
}

// Put stores value under key.
func (batch *Batch) Put(key, value []byte) { batch.addMutation(key, value, false) }

// Delete removes key.
func (batch *Batch) Delete(key []byte) { batch.addMutation(key, nil, true) }

// DeleteRange removes the versions in span that are visible at the batch's cutoff. The puts of
// the same batch are above the cutoff, so they survive.
func (batch *Batch) DeleteRange(span Span) {
	batch.rangeDeletes = append(batch.rangeDeletes, span.toProto())
}

// SetCutoff makes the range deletes remove the versions at or below cutoff, which must not be zero.
// Without it, the cutoff covers every write acknowledged before the call began.
func (batch *Batch) SetCutoff(cutoff Timestamp) {
	if cutoff == 0 {
		batch.misuse = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "cutoff is 0; omit SetCutoff for the default cutoff")
	}
	batch.cutoff = cutoff
	if cutoff == pb.AmbiguousCutoff {
		batch.getPurge().IsCutoffExact = true
	}
}

// SetRetention makes the range deletes remove the rows that were last written at least retention ago, by this
// machine's clock. Write refuses a retention below one second, such as an unset one or a number without its unit.
func (batch *Batch) SetRetention(retention time.Duration) {
	if retention < time.Second {
		batch.misuse = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "retention is %s, expected at least 1s", retention)
	}
	batch.cutoff = NewTimestamp(time.Now().Add(-retention))
}

// RequireTimestamp applies the batch only if the visible version of key has the given timestamp.
// Write refuses a zero timestamp. A batch has up to 100 preconditions, on any shards.
func (batch *Batch) RequireTimestamp(key []byte, timestamp Timestamp) {
	if timestamp == 0 {
		batch.misuse = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the required timestamp is 0; use RequireAbsent for a key without a row")
	}
	batch.preconditions = append(batch.preconditions, &pb.Precondition{Key: key, IfTimestamp: uint64(timestamp)})
}

// RequireAbsent applies the batch only if key has no visible version.
func (batch *Batch) RequireAbsent(key []byte) {
	batch.preconditions = append(batch.preconditions, &pb.Precondition{Key: key, IfAbsent: true})
}

// SetPurgeName names a batch that has range deletes or point deletes. Its receipt covers both, and a later write with
// the same name returns the first result for as long as that is kept.
func (batch *Batch) SetPurgeName(name string) {
	if name == "" {
		batch.misuse = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "name is empty; omit SetPurgeName for a purge without one")
	}
	batch.getPurge().Name = name
}

// DescribeCutoff says how the cutoff of a named batch was chosen, such as "older than 90 days". A later
// write with the same name, but another description and cutoff, is refused.
func (batch *Batch) DescribeCutoff(description string) { batch.getPurge().CutoffArgument = description }

// AllowLargePurge permits range deletes above the cluster's size and shard count limits.
func (batch *Batch) AllowLargePurge() { batch.getPurge().AllowLarge = true }

// Reset empties the batch and keeps its memory.
func (batch *Batch) Reset() { *batch = Batch{mutations: batch.mutations[:0]} }

func (batch *Batch) addMutation(key, value []byte, isDelete bool) {
	index := len(batch.mutations)
	batch.mutations = slices.Grow(batch.mutations, 1)[:index+1]
	if batch.mutations[index] == nil {
		batch.mutations[index] = &pb.Mutation{}
	}
	mutation := batch.mutations[index]
	mutation.Key, mutation.Value, mutation.Delete, mutation.Computation = key, value, isDelete, nil
}

// getPreconditions returns the fields of a request. Every cluster version has the first.
func (batch *Batch) getPreconditions() (*pb.Precondition, []*pb.Precondition) {
	if len(batch.preconditions) == 1 {
		return batch.preconditions[0], nil
	}
	return nil, batch.preconditions
}

func (batch *Batch) getPurge() *pb.PurgeOptions {
	if batch.purge == nil {
		batch.purge = &pb.PurgeOptions{}
	}
	return batch.purge
}
