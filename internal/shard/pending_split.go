package shard

import (
	"bytes"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// Invariant: a span leaves its parent only once a quorum holds the child durably. Until then the split
// is pending, and the quorum that logged it may hold the only copies of the split-off rows:
//
//  1. The parent keeps its replicas, so none of them is erased (CheckDescriptorChange).
//  2. A replica that logged the split applies it before it installs a snapshot (FindUnappliedSplit).
//  3. The leader logs FinishSplit once each child has committed an entry (MakeFinishSplit).
//
// TestSplitRules checks these functions exhaustively. See journal/pending-splits.md.

// PendingSplit is a split whose children a quorum may not hold yet.
type PendingSplit = shardpb.PendingSplit

// CheckDescriptorChange reports why a leader must not propose a Split or ChangeReplicas for the state's
// generation. Apply needs no such check: a split that becomes pending later changes the generation.
func (state *State) CheckDescriptorChange() *pb.Error {
	if len(state.PendingSplits) == 0 {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d waits until a quorum holds the shards that it split off at index %d",
		state.Descriptor.GetId(), state.PendingSplits[0].Index)
}

// FindUnappliedSplit returns a pending split of a snapshot's state that the receiver must apply from its
// own log first, or nil. getLoggedTerm returns zero for an index that the receiver's log lacks.
func (state *State) FindUnappliedSplit(appliedIndex uint64, getLoggedTerm func(index uint64) uint64) *PendingSplit {
	for _, split := range state.PendingSplits {
		if split.Index > appliedIndex && getLoggedTerm(split.Index) == split.Term {
			return split
		}
	}
	return nil
}

// SplitOutcome is what descriptors prove about a split in a log.
type SplitOutcome uint8

const (
	// SplitUndecided may be committed, so the log may hold one of the last copies of its children.
	SplitUndecided SplitOutcome = iota
	// SplitCommitted must be applied before its replica is erased.
	SplitCommitted
	// SplitDisproved was never committed.
	SplitDisproved
)

// DecideSplit is for a replica that has left its shard with split unapplied, as release 0.1.0 allowed. owner has the first key of split,
// and latest is a later descriptor of the parent. Each is committed, or nil.
func DecideSplit(split *shardpb.Split, owner, latest *pb.ShardDescriptor) SplitOutcome {
	// Each proposal has shard IDs of its own, so the child proves that this entry was committed.
	if owner.GetId() == split.ShardIds[0] && bytes.Equal(owner.Start, split.Keys[0]) {
		return SplitCommitted
	}
	// A child continues its parent's generations, and keeps its start key for ever.
	for _, other := range [...]*pb.ShardDescriptor{owner, latest} {
		if other.GetGeneration() > split.Generation && other.GetKeySpan().ContainsKey(split.Keys[0]) {
			return SplitDisproved
		}
	}
	return SplitUndecided
}

// ChildStatus is what a node knows about a shard that may descend from a pending split.
type ChildStatus struct {
	// Descriptor is a committed descriptor, or nil.
	Descriptor *pb.ShardDescriptor
	// CommitIndex is zero unless the node runs a replica of the shard.
	CommitIndex uint64
}

// MakeFinishSplit returns the command that finishes the pending split, or nil if there is none or a child
// may not have committed an entry. findShard describes the shard that contains key.
func (state *State) MakeFinishSplit(leader identity.ReplicaID, findShard func(key []byte) ChildStatus) *shardpb.Command {
	if len(state.PendingSplits) == 0 {
		return nil
	}
	// A shard's start key never changes, so this visits every child, even one that has split again.
	remaining := keyspan.Span{Start: state.Descriptor.End, End: state.PendingSplits[0].End}
	for len(remaining.Start) > 0 && !remaining.IsEmpty() {
		child := findShard(remaining.Start)
		if !bytes.Equal(child.Descriptor.GetStart(), remaining.Start) {
			return nil
		}
		// A child inherits the parent's replica IDs, and only a committed entry removes one.
		hasMoved := child.Descriptor.FindReplica(leader.GetNode()).GetReplicaID() != leader
		if child.CommitIndex <= InitialIndex && !hasMoved {
			return nil
		}
		remaining.Start = child.Descriptor.End
	}
	finish := &shardpb.FinishSplit{Index: state.PendingSplits[len(state.PendingSplits)-1].Index}
	return &shardpb.Command{Kind: &shardpb.Command_FinishSplit{FinishSplit: finish}}
}

// applyFinishSplit ignores a duplicate that follows a later split.
func (state *State) applyFinishSplit(finish *shardpb.FinishSplit) {
	if splits := state.PendingSplits; len(splits) > 0 && splits[len(splits)-1].Index == finish.GetIndex() {
		state.PendingSplits = nil
	}
}
