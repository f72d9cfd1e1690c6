package replica

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// mergeState is what a replica knows of merges beyond its applied state.
type mergeState struct {
	// The log has no FREEZE step above freezeIndex, and no FINISH step above finishIndex.
	freezeIndex, finishIndex uint64
	// Until these times, a leader refuses new cross-shard writes, and keeps its thresholds. Only progress depends on them.
	drainDeadline, gcPauseDeadline time.Duration
	hasShard                       func(identity.ShardID) bool
}

// recordEntry observes an entry that replaces the log's suffix.
func (merge *mergeState) recordEntry(entry raft.Entry, header shard.EntryHeader) error {
	merge.freezeIndex, merge.finishIndex = min(merge.freezeIndex, entry.Index-1), min(merge.finishIndex, entry.Index-1)
	if !header.ChangesDescriptor {
		return nil
	}
	_, commands, err := shard.DecodeEntry(entry)
	if err != nil {
		return err
	}
	switch commands[0].GetMergeStep().GetKind() {
	case shardpb.MergeStep_KIND_FREEZE:
		merge.freezeIndex = entry.Index
	case shardpb.MergeStep_KIND_FINISH:
		merge.finishIndex = entry.Index
	default:
	}
	return nil
}

// isExcludedFromPolls reports whether a merge keeps the replica from counting in a poll of voters.
//
// From its FREEZE on, a source binds no later write. The quorum that logs that step tells the leader each floor that a
// poll has counted on. FINISH raises the generation by more than one, so VoterStatus.MinGeneration cannot count further changes.
func (replica *Replica) isExcludedFromPolls() bool {
	appliedIndex := replica.state.AppliedIndex
	return replica.state.IsFrozen() || replica.merge.freezeIndex > appliedIndex ||
		replica.merge.finishIndex > appliedIndex && len(replica.descriptorChangeIndexes) > 1
}

// GetFrozenTimestamp returns a timestamp at or above every write, read and cutoff of a frozen shard of which the replica is the ready leader.
func (replica *Replica) GetFrozenTimestamp() hlc.Timestamp {
	return max(replica.state.HighestTimestamp, replica.host.GetFloor())
}

// IsReadyLeader reports whether the replica leads, and has applied an entry of its term.
func (replica *Replica) IsReadyLeader() bool {
	return !replica.isClosed && replica.leadership != nil && replica.leadership.isReady
}

// PauseGC makes a leader refuse AdvanceGC commands for duration.
func (replica *Replica) PauseGC(duration time.Duration) {
	replica.merge.gcPauseDeadline = replica.host.Loop.GetMonotonicTime() + duration
}

// DrainCommands makes a leader refuse new cross-shard writes for duration. It reports whether none is left, and no internal
// command is unapplied. The applied state then has the policy and the unresolved writes that the next entry will find.
func (replica *Replica) DrainCommands(duration time.Duration) (isDrained bool) {
	replica.merge.drainDeadline = replica.host.Loop.GetMonotonicTime() + duration
	if !replica.IsReadyLeader() || replica.state.HasUnresolvedWrites() {
		return false
	}
	proposer := &replica.leadership.proposer
	hasCommand := func(proposals []proposal) bool {
		return slices.ContainsFunc(proposals, func(next proposal) bool { return next.write == nil || next.isCrossShard })
	}
	return len(proposer.fullBatches)+len(proposer.decisions) == 0 && !hasCommand(proposer.batched) &&
		!slices.ContainsFunc(proposer.proposed, func(entry proposedEntry) bool { return hasCommand(entry.proposals) })
}

func (replica *Replica) isDraining() bool {
	return replica.merge.drainDeadline != 0 && replica.host.Loop.GetMonotonicTime() < replica.merge.drainDeadline
}

// checkWriteDuringMerge reports why a merge keeps the leader from logging a client's write.
func (replica *Replica) checkWriteDuringMerge(isCrossShard bool) *pb.Error {
	switch {
	case replica.state.IsFrozen():
		return replica.state.NewFrozenError()
	case isCrossShard && replica.isDraining():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d is finishing a merge", replica.shardID)
	}
	return nil
}

// checkCommandDuringMerge reports why a merge keeps the leader from logging command.
func (replica *Replica) checkCommandDuringMerge(command *shardpb.Command) *pb.Error {
	switch {
	// A write that waited for one shard of the merge would keep the other from draining.
	case command.GetPrepare() != nil && replica.isDraining():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "shard %d is finishing a merge", replica.shardID)
	case command.GetAdvanceGc() != nil && replica.IsGCPaused(),
		// Each refused Prepare causes an abort, so the log would never be without an unapplied command.
		command.GetResolve() != nil && command.GetResolve().CommitTimestamp == 0 && replica.isDraining() && !replica.state.HasUnresolvedWrites(),
		// The policy may be clipped to the applied span.
		command.GetSetGcPolicy() != nil && replica.hasUnappliedFinish():
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d is merging", replica.shardID)
	}
	return replica.state.CheckFrozen(command)
}

func (replica *Replica) hasUnappliedFinish() bool {
	return replica.merge.finishIndex > replica.state.AppliedIndex
}

// ProposeMergeStep sets the generation of step, and proposes it. done runs on the loop.
func (replica *Replica) ProposeMergeStep(step *shardpb.MergeStep, done func(*pb.Error)) {
	command := &shardpb.Command{Kind: &shardpb.Command_MergeStep{MergeStep: step}}
	if step.Kind == shardpb.MergeStep_KIND_COPY || step.Kind == shardpb.MergeStep_KIND_FORGET ||
		step.Kind == shardpb.MergeStep_KIND_KEEP_BOUNDARY || step.Kind == shardpb.MergeStep_KIND_MARK_BOUNDARY {
		replica.Propose(command, func(result shard.Result) { done(result.Error) })
		return
	}
	step.Generation = replica.state.Descriptor.Generation
	failure := replica.checkDescriptorChange()
	if failure == nil {
		failure = replica.state.CheckMergeStep(step)
	}
	if failure != nil {
		done(failure)
		return
	}
	replica.leadership.proposer.proposeDescriptorChange(command, done)
}

// checkSplitOrMove is checkDescriptorChange for a change that an undecided merge excludes.
func (replica *Replica) checkSplitOrMove() *pb.Error {
	failure := replica.checkDescriptorChange()
	if failure == nil && (replica.state.IsFrozen() || replica.state.IsCopying()) {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is merging")
	}
	return failure
}

// IsReplicatedToAll reports whether the replica leads, and every other one is a live, verified voter that has logged index.
// It omits the voters on destroyed nodes, which stay in the descriptor until another node can replace them.
func (replica *Replica) IsReplicatedToAll(index uint64, isDestroyed func(identity.NodeID) bool) bool {
	return replica.IsReadyLeader() && !slices.ContainsFunc(replica.state.Descriptor.Replicas, func(peer *pb.ReplicaDescriptor) bool {
		id := peer.GetReplicaID()
		if peer.Role != roleVoter || id == replica.id || isDestroyed(peer.GetNode()) {
			return peer.Role != roleVoter
		}
		follower := replica.leadership.findFollower(id)
		return !replica.isLive(id) || !follower.isVerified || follower.MatchIndex < index
	})
}

// ExcludeSplitsThrough calls that method of the replica's rejoin.Machine.
func (replica *Replica) ExcludeSplitsThrough(generation uint64) {
	replica.rejoin.ExcludeSplitsThrough(generation)
}

// ResumeCommands ends PauseGC and DrainCommands.
func (replica *Replica) ResumeCommands() {
	replica.merge.drainDeadline, replica.merge.gcPauseDeadline = 0, 0
}

// IsGCPaused reports whether a PauseGC is in effect.
func (replica *Replica) IsGCPaused() bool {
	return replica.host.Loop.GetMonotonicTime() < replica.merge.gcPauseDeadline
}

// HasUnappliedChange reports whether the log holds a descriptor change that the loop has not seen applied.
func (replica *Replica) HasUnappliedChange() bool { return len(replica.descriptorChangeIndexes) > 0 }

// SetShardLookup sets the test for the shards that the node has. If the replica has lagged behind a merge, a snapshot may have
// created a child before the replica applies its split. It is called before Start.
func (replica *Replica) SetShardLookup(hasShard func(identity.ShardID) bool) {
	replica.merge.hasShard = hasShard
}

// adoptMergeStep reports whether the descriptor that the replica has just applied comes from a merge step.
func (replica *Replica) adoptMergeStep() bool {
	kind := replica.machine.TakeAppliedMergeStep()
	switch kind {
	case shardpb.MergeStep_KIND_BEGIN:
		replica.checkpoint.published = replica.state
	case shardpb.MergeStep_KIND_CANCEL, shardpb.MergeStep_KIND_FINISH: // The checkpoint drops the copy, or lets the nodes erase the source.
		replica.checkpoint.isRequested = true
	default:
	}
	return kind != shardpb.MergeStep_KIND_UNSPECIFIED
}

// IsMerging reports whether the shard has an unfinished merge, or the leader is being read for one.
func (replica *Replica) IsMerging() bool { return replica.state.Merge != nil || replica.IsGCPaused() }
