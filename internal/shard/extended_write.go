package shard

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// An extended write has commit timestamps, adds or a list of preconditions. Within one shard, one entry applies it.
// Otherwise it takes two phases, in which a stamped key stands for the span of the keys that it can still become.
//
// A write that crosses shards is verified if it has adds, a list of preconditions or a key cutoff:
//
//	home          write ──────────────────────▶ read ──▶ Decide ──▶ ...
//	participant           Prepare               read
//	other shard           latest timestamp      read
//
// Its home part blocks reads and reserves the commit residue, as a participant's does. The leader may therefore choose any
// commit timestamp above the results of the second column, and read the keys there before it logs the decision.

// ContainsWriteAt reports whether one entry of the shard, at or above timestamp, applies request.
func (state *State) ContainsWriteAt(request *pb.WriteRequest, timestamp hlc.Timestamp) bool {
	span := state.Descriptor.GetKeySpan()
	for _, mutation := range request.Mutations {
		if mutation.HasStampedKey() && !span.ContainsSpan(mutation.GetKeySpan(uint64(timestamp))) {
			return false
		}
	}
	for _, precondition := range request.Preconditions {
		if !span.ContainsKey(precondition.Key) {
			return false
		}
	}
	return ContainsWrite(span, request)
}

// NeedsVerification reports whether request is verified if it takes two phases. It then commits below the timestamp of its Decide.
func NeedsVerification(request *pb.WriteRequest) bool {
	return len(request.Preconditions) > 0 || slices.ContainsFunc(request.Mutations, (*pb.Mutation).IsAdd) || request.Plan.GetKeyCutoff() != 0
}

// planWrite completes an extended write that its home shard applies at timestamp.
func (state *State) planWrite(request *pb.WriteRequest, timestamp hlc.Timestamp) {
	counterGroup := request.Plan.GetCounterGroup()
	request.Plan = &pb.CommitPlan{MinTimestamp: uint64(timestamp), KeyCutoff: request.Plan.GetKeyCutoff()}
	if state.ContainsWriteAt(request, timestamp) {
		request.Plan.IsExact = true
	} else {
		if request.Plan.IsVerified = NeedsVerification(request); request.Plan.IsVerified {
			request.Plan.CounterGroup = counterGroup
		}
		state.recordStampedKeys(request, timestamp)
	}
}

// VerifiedWrite describes the reader of the keys of preconditions and adds.
type VerifiedWrite struct {
	ID     tombstone.RequestID
	Commit hlc.Timestamp
	// CounterGroup is zero if the write has none. GroupTimestamp is the first commit timestamp of that group.
	CounterGroup   uint64
	GroupTimestamp hlc.Timestamp
}

// hasOtherPartOn reports whether another write than reader, prepared at or below its commit timestamp, may change one of keys.
// The adds of its counter group do not count.
func (state *State) hasOtherPartOn(keys [][]byte, reader VerifiedWrite) bool {
	if len(state.Prepared) == 0 {
		return false
	}
	for _, key := range keys {
		span := keyspan.FromKey(key)
		for _, prepared := range state.Prepared {
			isInGroup := reader.CounterGroup != 0 && prepared.Part.Plan.GetCounterGroup() == reader.CounterGroup
			if hlc.Timestamp(prepared.Timestamp) <= reader.Commit && !(isInGroup && prepared.AddsTo(key)) && prepared.Overlaps(span) &&
				prepared.GetRequestID() != reader.ID {
				return true
			}
		}
	}
	return false
}

// hasContendedAdd reports whether part adds to a key of the shard that another prepared write may change. If both were
// prepared, each would abort the other.
func (state *State) hasContendedAdd(part *pb.WriteRequest) bool {
	return part.GetPlan().GetIsVerified() &&
		state.hasOtherPartOn(part.ListReadKeys(), VerifiedWrite{Commit: hlc.MaxTimestamp, CounterGroup: part.Plan.CounterGroup})
}

// evaluateExtended is evaluateWrite for the shard's keys of an extended write.
func (machine *Machine) evaluateExtended(request *pb.WriteRequest, timestamp hlc.Timestamp) (_ storedResult, counters []*pb.Row, _ error) {
	span := machine.state.Descriptor.GetKeySpan()
	success := storedResult{timestamp: timestamp, cutoff: shardpb.GetCommittedCutoff(request, timestamp)}
	keys := slices.DeleteFunc(shardpb.ListEvaluatedKeys(request), func(key []byte) bool { return !span.ContainsKey(key) })
	if len(keys) == 0 {
		return success, nil, nil
	} else if machine.state.hasOtherPartOn(keys, VerifiedWrite{Commit: timestamp, CounterGroup: request.Plan.GetCounterGroup()}) {
		return storedResult{code: pb.ErrorCode_ERROR_CODE_CONFLICT}, nil, nil
	}
	machine.insertTombstones()
	view := machine.tree.AcquireView()
	if view == nil {
		return storedResult{}, nil, fmt.Errorf("evaluate the write at timestamp %d: %w", timestamp, lsm.ErrClosed)
	}
	defer view.Release()
	rows, err := readOperands(view, keys, timestamp)
	evaluation := shardpb.EvaluateReads(request, span, rows, timestamp)
	if evaluation.HasNewerRow {
		return storedResult{code: pb.ErrorCode_ERROR_CODE_ABORTED}, nil, err
	} else if evaluation.Failure != nil {
		return convertReadFailure(evaluation.Failure), nil, err
	}
	return success, evaluation.Counters, err
}

func convertReadFailure(failure *shardpb.ReadFailure) storedResult {
	return storedResult{code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, timestamp: hlc.Timestamp(failure.Timestamp), operation: failure.Operation}
}

// readOperands returns the rows of keys at timestamp, with only the values that can be counters.
func readOperands(view *lsm.View, keys [][]byte, timestamp hlc.Timestamp) (rows []*pb.Row, _ error) {
	for _, key := range keys {
		value, origin, isFound, err := view.Get(key, timestamp)
		if err != nil {
			return nil, fmt.Errorf("read the key of a precondition or add at timestamp %d: %w", timestamp, err)
		}
		if len(value) != pb.CounterBytes {
			value = nil
		}
		if isFound {
			rows = append(rows, &pb.Row{Key: key, Value: value, Timestamp: uint64(origin)})
		}
	}
	return rows, nil
}

// ReadForCommit returns the rows that write sees, apart from the adds of its counter group. keys are sorted, and state has reached
// its commit timestamp. A refusal is returned as a *pb.Error. It may block.
func (machine *Machine) ReadForCommit(state *State, write VerifiedWrite, keys [][]byte) ([]*pb.Row, error) {
	commit := write.Commit
	aborted := pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "a concurrent write has the key of a precondition or add")
	if state.hasOtherPartOn(keys, write) { // Waiting could deadlock.
		return nil, aborted
	}
	withoutParts := *state
	withoutParts.Prepared = nil
	view, failure := machine.acquireViewForState(&withoutParts, GetKeyHull(keys), commit-1)
	if failure != nil {
		return nil, failure
	}
	defer view.Release()
	if write.CounterGroup != 0 { // Another change between the group's adds would reset its sum.
		for _, key := range keys {
			hasChanges, err := view.HasChanges(keyspan.FromKey(key), write.GroupTimestamp-1, commit)
			if hasChanges || err != nil || write.GroupTimestamp <= state.getHistoryStart(view) {
				return nil, cmp.Or(err, error(aborted))
			}
		}
	}
	earlierRows, earlierErr := readOperands(view, keys, commit-1)
	rows, err := readOperands(view, keys, commit)
	// A write that ties with this one is neither before nor after it.
	if err == nil && !slices.EqualFunc(earlierRows, rows, func(left, right *pb.Row) bool { return left.Timestamp == right.Timestamp }) {
		err = aborted
	}
	return rows, cmp.Or(earlierErr, err)
}

// ChooseCommitTimestamp returns the lowest commit timestamp above highest that the verified write request can have.
func ChooseCommitTimestamp(request *pb.WriteRequest, highest hlc.Timestamp) hlc.Timestamp {
	return (&EntryBuilder{commitResidue: ComputeCommitResidue(request)}).ChooseFirstTimestamp(highest + 1)
}

// checkCounters refuses a commit that lacks a value of its part, because its sender takes the shard for a narrower one.
func (state *State) checkCounters(resolve *shardpb.Resolve) *pb.Error {
	prepared := state.FindPrepared(shardpb.ConvertRequestID(resolve.GetId()))
	if prepared == nil || prepared.Timestamp >= resolve.GetCommitTimestamp() || prepared.IsInstalled ||
		resolve.HomeKeyHash != shardpb.HashHomeKey(prepared.HomeKey) || resolve.HasAllCounters(prepared.Part) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d has an add whose value the commit lacks", state.Descriptor.Id)
}

// recordStampedKeys is recordForeignKeys for the stamped keys of a write or part, which may end up in a neighboring shard.
func (state *State) recordStampedKeys(write *pb.WriteRequest, timestamp hlc.Timestamp) {
	if write.GetPlan() == nil {
		return
	}
	span := state.Descriptor.GetKeySpan()
	for _, mutation := range write.Mutations {
		if !mutation.HasStampedKey() {
			continue
		}
		if keys := shardpb.GetMutationSpan(write, mutation); keys.Overlaps(span) && !span.ContainsSpan(keys) {
			state.addForeignKeys(min(*mutation.Computation.KeyTimestampOffset, maxForeignPrefixBytes), uint64(timestamp)|foreignTimestampMask)
		}
	}
}
