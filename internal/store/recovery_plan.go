package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ApplyPlan turns the files of a frozen node into those of a member of the successor that options.Plan founds.
// It blocks. After a crash it must be repeated, before any Open.
func ApplyPlan(options Options) error {
	applier := planApplier{shards: map[identity.ShardID]*recoverypb.ShardPlan{}}
	for _, planned := range options.Plan.Shards {
		applier.shards[planned.Shard.GetShardID()] = planned
	}
	// Without a witness no replica is intact, so each shard's first election needs all of its voters that are members.
	offline := options
	offline.Plan, offline.Witness = nil, nil
	err := runOffline(offline, func(store offlineStore) error {
		applier.offlineStore = store
		return applier.applyPlan()
	})
	if err != nil {
		return fmt.Errorf("join the successor %d: %w", options.Plan.SuccessorId, err)
	}
	return options.getLayout().ReplaceClusterMarkers()
}

type planApplier struct {
	offlineStore
	shards map[identity.ShardID]*recoverypb.ShardPlan
}

// hasNoCopy reports whether no member has a usable replica of the shard. Whatever is left of it stays.
func hasNoCopy(planned *recoverypb.ShardPlan) bool { return planned != nil && planned.LastEntry == nil }

func (applier *planApplier) keepsReplica(key raftlog.GroupKey) bool {
	planned := applier.shards[key.ShardID]
	return hasNoCopy(planned) && planned.Shard.FindReplica(applier.options.NodeID).GetReplicaID() == key.ReplicaID ||
		slices.Contains(planned.GetKeptReplicaIds(), uint64(key.ReplicaID))
}

// applyPlan removes logs before their checkpoints, because a log without one would count as a loss.
func (applier *planApplier) applyPlan() error {
	keptGroups, orphanShardIDs := applier.discardLogs()
	applier.copySetAsideEntries(keptGroups)
	if err := applier.syncLog(); err != nil {
		return err
	}
	for local := range applier.listShards() {
		if applier.keepsReplica(raftlog.GroupKey{ShardID: local.id, ReplicaID: local.replicaID}) {
			continue
		}
		applier.options.Logger.Warn("the recovery discards a replica", "shard", local.id, "corruption", local.corruption)
		if err := applier.engine.DiscardShard(local.id); err != nil {
			return err
		}
	}
	if err := applier.engine.ForgetRemovals(applier.isRemovalGivenUp); err != nil {
		return err
	}
	return applier.acceptLoss(orphanShardIDs)
}

// copySetAsideEntries rewrites the needed entries of the segments that are set aside, which are read only while a loss is recorded.
func (applier *planApplier) copySetAsideEntries(groups []*raftlog.Group) {
	pins := applier.log.GetSetAsidePins()
	for _, group := range groups {
		if !slices.ContainsFunc(pins, func(pin raftlog.Pin) bool { return pin.Key == group.GetKey() }) {
			continue
		}
		if local, _ := applier.findReplica(group.GetKey().ShardID); local != nil {
			group.CommitAndTruncate(local.GetCheckpointState().AppliedIndex)
		}
		group.Append(nil, group.GetHardState(), 0)
		group.Rewrite(func(_ raft.Entry, timestamp hlc.Timestamp) hlc.Timestamp { return timestamp })
	}
}

func (applier *planApplier) discardLogs() (keptGroups []*raftlog.Group, orphanShardIDs []uint64) {
	groups := applier.listOrphanLogs()
	for local := range applier.listShards() {
		if local.replica != nil {
			groups = append(groups, local.replica.GetLogGroup())
		} else if local.keptLog != nil {
			groups = append(groups, local.keptLog.Group)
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
	own := descriptor.FindReplica(applier.options.NodeID)
	return !provesRemoval(descriptor, removedID) || own != nil && own.GetReplicaID() < removedID
}

// acceptLoss ends the node's recorded loss: its replicas have acknowledged nothing in the successor yet.
func (applier *planApplier) acceptLoss(orphanShardIDs []uint64) error {
	record, lacksCopy := &applier.loss, false
	clear(record.completeShards)
	for id, planned := range applier.shards {
		switch {
		case planned.Shard.FindReplica(applier.options.NodeID) == nil:
		case hasNoCopy(planned):
			lacksCopy = true
		default:
			record.completeShards[id] = planned.Shard.GetKeySpan()
		}
	}
	if lacksCopy {
		record.orphanShardIDs = append(record.orphanShardIDs, orphanShardIDs...)
	} else {
		record.orphanShardIDs, record.suspectTables = orphanShardIDs, nil
		if err := applier.removeUnusedFiles(); err != nil {
			return err
		}
	}
	if record.hasLoss && lacksCopy || len(orphanShardIDs) > 0 {
		return record.file.WriteMessage(record.takeContents())
	}
	if err := applier.options.FS.Remove(record.file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return applier.options.FS.SyncDirectory(applier.options.DataDirectory)
}

// removeUnusedFiles removes what was kept after a loss, so that no later start restores the predecessor's state from it.
func (applier *planApplier) removeUnusedFiles() error {
	if removeSegments, finishRemoval := applier.log.PlanSetAsideRemoval(); removeSegments != nil {
		if err := removeSegments(); err != nil {
			return err
		}
		finishRemoval()
	}
	if !applier.engine.HasKeptFiles() {
		return nil
	}
	return applier.engine.RemoveKeptFiles()
}

// commitPlannedEntries commits the log of machine up to the entry at which the successor continues it, if it has that entry.
// The planned split follows that entry in every log, so any replica may append it.
func (store *Store) commitPlannedEntries(machine *shard.Machine) {
	plan, state := store.options.Plan, machine.GetState()
	planned := plan.FindShard(state.Descriptor)
	last, first := planned.GetLastEntry(), plan.GetFirstLeaderEntry(state.Descriptor)
	if last == nil || state.AppliedIndex >= first.Index {
		return
	}
	group := store.log.OpenGroup(store.getGroupKey(machine), state.AppliedIndex, state.AppliedTerm)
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
