// Package offline applies the plan of a recovery to the files of a node whose replicas do not run.
package offline

import (
	"log/slog"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/repair"
)

// Files are the open files of a node whose replicas do not run.
type Files struct {
	NodeID   identity.NodeID
	Logger   *slog.Logger
	Runner   *Runner
	Log      *raftlog.Log
	Engine   *lsm.Engine
	Replicas repair.ReplicaSet
	Repair   *repair.Manager
}

// ApplyPlan discards the logs and replicas that plan does not keep. It blocks.
func ApplyPlan(files Files, plan *recovery.Plan) error {
	applier := planApplier{Files: files, shards: map[identity.ShardID]*recoverypb.ShardPlan{}}
	for _, planned := range plan.Shards {
		applier.shards[planned.Shard.GetShardID()] = planned
	}
	return applier.applyPlan()
}

type planApplier struct {
	Files
	shards map[identity.ShardID]*recoverypb.ShardPlan
}

// hasNoCopy reports whether no member has a usable replica of the shard. Whatever is left of it stays.
func hasNoCopy(planned *recoverypb.ShardPlan) bool { return planned != nil && planned.LastEntry == nil }

func (applier *planApplier) keepsReplica(key raftlog.GroupKey) bool {
	planned := applier.shards[key.ShardID]
	return hasNoCopy(planned) && planned.Shard.FindReplica(applier.NodeID).GetReplicaID() == key.ReplicaID ||
		slices.Contains(planned.GetKeptReplicaIds(), uint64(key.ReplicaID))
}

// applyPlan removes logs before their checkpoints, because a log without one would count as a loss.
func (applier *planApplier) applyPlan() error {
	keptGroups, orphanShardIDs := applier.discardLogs()
	applier.copySetAsideEntries(keptGroups)
	if err := applier.Runner.SyncLog(applier.Log); err != nil {
		return err
	}
	for local := range applier.Replicas.ListShards() {
		if applier.keepsReplica(raftlog.GroupKey{ShardID: local.ID, ReplicaID: local.ReplicaID}) {
			continue
		}
		applier.Logger.Warn("the recovery discards a replica", "shard", local.ID, "corruption", local.Corruption)
		if err := applier.Engine.DiscardShard(local.ID); err != nil {
			return err
		}
	}
	if err := applier.Engine.ForgetRemovals(applier.isRemovalGivenUp); err != nil {
		return err
	}
	return applier.acceptLoss(orphanShardIDs)
}

// copySetAsideEntries rewrites the needed entries of the segments that are set aside, which acceptLoss removes.
func (applier *planApplier) copySetAsideEntries(groups []*raftlog.Group) {
	pins := applier.Log.GetSetAsidePins()
	for _, group := range groups {
		if !slices.ContainsFunc(pins, func(pin raftlog.Pin) bool { return pin.Key == group.GetKey() }) {
			continue
		}
		if local := applier.Replicas.FindRunningReplica(group.GetKey().ShardID); local != nil {
			group.CommitAndTruncate(local.GetCheckpointState().AppliedIndex)
		}
		group.Append(nil, group.GetHardState(), 0)
		group.Rewrite(func(_ raft.Entry, timestamp hlc.Timestamp) hlc.Timestamp { return timestamp })
	}
}

func (applier *planApplier) discardLogs() (keptGroups []*raftlog.Group, orphanShardIDs []uint64) {
	groups := applier.Repair.ListOrphanLogs()
	for local := range applier.Replicas.ListShards() {
		if local.Replica != nil {
			groups = append(groups, local.Replica.GetLogGroup())
		} else if local.KeptLog != nil {
			groups = append(groups, local.KeptLog.Group)
		}
	}
	for _, group := range groups {
		switch key := group.GetKey(); {
		case applier.keepsReplica(key):
			if end := applier.shards[key.ShardID].UsableEntry; end != nil && group.GetTerm(end.Index) == end.Term {
				group.DiscardAfter(end.Index)
			}
			keptGroups = append(keptGroups, group)
		case applier.shards[key.ShardID].GetKeptLogReplicaId() == uint64(key.ReplicaID):
			keptGroups, orphanShardIDs = append(keptGroups, group), append(orphanShardIDs, uint64(key.ShardID))
		default:
			group.Remove()
		}
	}
	return keptGroups, orphanShardIDs
}

// isRemovalGivenUp reports whether the successor has, or may assign, a replica ID that the record of removedID forbids.
func (applier *planApplier) isRemovalGivenUp(shardID identity.ShardID, removedID identity.ReplicaID) bool {
	descriptor := applier.shards[shardID].GetShard()
	own := descriptor.FindReplica(applier.NodeID)
	return !repair.ProvesRemoval(descriptor, removedID) || own != nil && own.GetReplicaID() < removedID
}

// acceptLoss ends the node's recorded loss: its replicas have acknowledged nothing in the successor yet.
func (applier *planApplier) acceptLoss(orphanShardIDs []uint64) error {
	completeShards, lacksCopy := map[identity.ShardID]keyspan.Span{}, false
	for id, planned := range applier.shards {
		switch {
		case planned.Shard.FindReplica(applier.NodeID) == nil:
		case hasNoCopy(planned):
			lacksCopy = true
		default:
			completeShards[id] = planned.Shard.GetKeySpan()
		}
	}
	return applier.Repair.AcceptLoss(completeShards, orphanShardIDs, lacksCopy)
}

// CommitPlannedEntries commits the log with key up to the entry at which the successor continues it, if it has that entry.
// The planned split follows that entry in every log, so any replica may append it.
func CommitPlannedEntries(plan *recovery.Plan, log *raftlog.Log, key raftlog.GroupKey, state *shard.State) {
	planned := plan.FindShard(state.Descriptor)
	last, first := planned.GetLastEntry(), plan.GetFirstLeaderEntry(state.Descriptor)
	if last == nil || state.AppliedIndex >= first.Index {
		return
	}
	group := log.OpenGroup(key, state.AppliedIndex, state.AppliedTerm)
	hasEntry := func(position *recoverypb.Position) bool { return group.GetTerm(position.Index) == position.Term }
	hardState := group.GetHardState()
	if hasEntry(last) && !hasEntry(first) {
		var builder shard.EntryBuilder
		builder.AddCommand(&shardpb.Command{Kind: &shardpb.Command_Split{Split: planned.Split}})
		group.Append([]raft.Entry{{Term: first.Term, Index: first.Index, Data: builder.Finish(hlc.Timestamp(plan.StartTimestamp))}}, hardState, 0)
	}
	for _, position := range []*recoverypb.Position{planned.UsableEntry, first} {
		if hasEntry(position) {
			hardState.Commit = max(hardState.Commit, position.Index)
		}
	}
	group.Append(nil, hardState, 0)
}
