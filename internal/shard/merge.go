package shard

import (
	"errors"
	"fmt"
	"syscall"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// In a merge, the target takes over the keys of the next shard, the source. Each name is one logged MergeStep:
//
//	target   BEGIN ─▶ COPY … ─────────┬─▶ FINISH ─────────────▶ FORGET
//	source                   FREEZE   └─▶ CANCEL ─▶ UNFREEZE ─▶ FORGET
//
//  1. The target's log decides. The source unfreezes only after CANCEL is committed.
//  2. The source serves until FREEZE, and the target serves its keys from FINISH. Neither then has an unresolved write.
//  3. FINISH has a higher timestamp and generation than the frozen source, so both increase for every key.
//  4. The target's thresholds do not rise during the copy, which is filtered at the higher ones of both shards.
//  5. A step that has the shard's generation succeeds, so a recovery can project it. Its leader checks everything else.
//
// Package merge drives the steps. See journal/merges.md.

// The phases of State.Merge.
const (
	MergeCopying   = shardpb.Merge_PHASE_COPYING
	MergeFinished  = shardpb.Merge_PHASE_FINISHED
	MergeCancelled = shardpb.Merge_PHASE_CANCELLED
	MergeFrozen    = shardpb.Merge_PHASE_FROZEN
)

// IsFrozen reports whether the shard serves nothing, because another may have taken over its keys.
func (state *State) IsFrozen() bool { return state.Merge.GetPhase() == MergeFrozen }

// IsCopying reports whether the shard is the target of an undecided merge.
func (state *State) IsCopying() bool { return state.Merge.GetPhase() == MergeCopying }

// HasUnresolvedWrites reports whether the shard takes part in a cross-shard write.
func (state *State) HasUnresolvedWrites() bool { return len(state.Pending)+len(state.Prepared) > 0 }

// GetStoredSpan returns the span of the shard's tree, which includes the keys that it is copying.
// After a cancellation, the tree keeps those until its next checkpoint.
func (state *State) GetStoredSpan() keyspan.Span {
	if state.IsCopying() {
		return keyspan.Span{Start: state.Descriptor.Start, End: state.Merge.Source.End}
	}
	return state.Descriptor.GetKeySpan()
}

// NewFrozenError returns the refusal of a frozen shard.
func (state *State) NewFrozenError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d is merging into the previous one", state.Descriptor.Id)
}

// CheckFrozen refuses command if the shard is frozen and command could change what the target copies.
func (state *State) CheckFrozen(command *shardpb.Command) *pb.Error {
	if !state.IsFrozen() || command.GetMergeStep() != nil || command.GetRejoin() != nil || command.GetReleaseReceipts() != nil ||
		command.GetSplit().GetIsPlanned() {
		return nil
	}
	return state.NewFrozenError()
}

// projectMergeStep returns the descriptor after a step that has the state's generation.
func (state *State) projectMergeStep(step *shardpb.MergeStep) *pb.ShardDescriptor {
	descriptor := state.makeNextDescriptor()
	if step.Kind == shardpb.MergeStep_KIND_FINISH {
		descriptor.End, descriptor.Generation = step.Source.GetEnd(), max(descriptor.Generation, step.Source.GetGeneration()+1)
		descriptor.MergeGeneration = descriptor.Generation
	}
	return descriptor
}

// CheckMergeStep refuses a step that does not follow from the state.
func (state *State) CheckMergeStep(step *shardpb.MergeStep) *pb.Error {
	if step.Generation != 0 && step.Generation != state.Descriptor.Generation {
		return state.checkGeneration(step.Generation)
	}
	isAllowed, isSameMerge := false, state.Merge.GetId() == step.Id
	switch step.Kind {
	case shardpb.MergeStep_KIND_BEGIN:
		isAllowed = state.Merge == nil && state.Descriptor.IsFollowedBy(step.Source)
	case shardpb.MergeStep_KIND_COPY, shardpb.MergeStep_KIND_CANCEL:
		isAllowed = isSameMerge && state.IsCopying()
	case shardpb.MergeStep_KIND_FINISH:
		isAllowed = isSameMerge && state.IsCopying() && !state.HasUnresolvedWrites()
	case shardpb.MergeStep_KIND_FORGET:
		isAllowed = isSameMerge && !state.IsCopying() && !state.IsFrozen()
	case shardpb.MergeStep_KIND_FREEZE:
		isAllowed = state.Merge == nil && !state.HasUnresolvedWrites() && !state.IsRestoring()
	case shardpb.MergeStep_KIND_UNFREEZE:
		isAllowed = isSameMerge || !state.IsFrozen()
	case shardpb.MergeStep_KIND_KEEP_BOUNDARY:
		isAllowed = step.Id != 0 && (state.MarksAllDeletions() || state.Boundary.GetMarkTimestamp() == step.Id)
	case shardpb.MergeStep_KIND_MARK_BOUNDARY:
		isAllowed = step.Id != 0 && state.MarksAllDeletions()
	case shardpb.MergeStep_KIND_UNSPECIFIED:
	}
	if isAllowed {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d is not ready for step %s of merge %d",
		state.Descriptor.Id, step.Kind, step.Id)
}

// applyMergeStep applies a step that CheckMergeStep accepts.
func (machine *Machine) applyMergeStep(step *shardpb.MergeStep, timestamp hlc.Timestamp) (err error) {
	machine.insertTombstones()
	next := machine.state
	if step.Generation != 0 {
		next.Descriptor = next.projectMergeStep(step)
	}
	next.Merge = &shardpb.Merge{Id: step.Id, Phase: next.Merge.GetPhase(), Source: next.Merge.GetSource()}
	chunk := lsm.CopyChunk{Tombstones: step.Tombstones, Records: step.Records}
	switch step.Kind {
	case shardpb.MergeStep_KIND_BEGIN:
		next.Merge = &shardpb.Merge{Id: uint64(timestamp), Phase: MergeCopying, Source: step.Source}
		err = machine.extendStoredSpan(&next)
	case shardpb.MergeStep_KIND_COPY:
		err = machine.tree.AddCopy(chunk)
	case shardpb.MergeStep_KIND_FINISH:
		next.Merge.Phase = MergeFinished
		err = errors.Join(machine.tree.AddCopy(chunk), machine.addSourceMetadata(&next, step))
	case shardpb.MergeStep_KIND_CANCEL: // A full disk causes this step, so it must need no space.
		next.Merge.Phase = MergeCancelled
		machine.tree.LimitSpan(next.GetStoredSpan())
	case shardpb.MergeStep_KIND_FREEZE:
		next.Merge.Phase, next.Merge.FreezeTimestamp = MergeFrozen, uint64(timestamp)
		next.exposeToAllNodes(timestamp)
	case shardpb.MergeStep_KIND_UNFREEZE: // The new generation also refuses a delayed FREEZE.
		next.Merge = machine.state.Merge
		if next.IsFrozen() {
			next.Merge = nil
		}
	case shardpb.MergeStep_KIND_KEEP_BOUNDARY:
		next.Merge = machine.state.Merge
		next.keepBoundary(step.Id)
	case shardpb.MergeStep_KIND_MARK_BOUNDARY:
		next.Merge = machine.state.Merge
		next.markBoundary(hlc.Timestamp(step.Id))
	default:
		next.Merge = nil
		next.updateRemovedBounds(timestamp, step.AfterTimestamp != 0, 0)
	}
	if err == nil {
		machine.state = next
	}
	if err == nil && step.Generation != 0 {
		machine.appliedMergeStep = step.Kind
	}
	return err
}

// TakeAppliedMergeStep returns the step that has changed the descriptor since the last call, if any. It belongs to the writer.
func (machine *Machine) TakeAppliedMergeStep() (kind shardpb.MergeStep_Kind) {
	kind, machine.appliedMergeStep = machine.appliedMergeStep, shardpb.MergeStep_KIND_UNSPECIFIED
	return kind
}

// extendStoredSpan checkpoints next, which begins a copy. It first drops what remains of a cancelled one.
func (machine *Machine) extendStoredSpan(next *State) (err error) {
	machine.stageSegments()
	tree, previous := machine.tree, machine.GetState()
	if tree.ExceedsSpan(previous.GetStoredSpan()) {
		spec := makeTreeSpec(tree.GetReplicaID(), previous, &machine.results)
		_, err = tree.Split([]lsm.TreeSpec{spec}, previous.GCThreshold, previous.HighestTimestamp)
	}
	if err == nil {
		err = tree.ExtendSpan(makeTreeSpec(tree.GetReplicaID(), next, &machine.results), next.GCThreshold, next.HighestTimestamp)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, lsm.ErrKeysPastEnd) {
		return fmt.Errorf("%w: %w", ErrSplitNeedsSpace, err)
	}
	return err
}
