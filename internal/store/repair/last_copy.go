package repair

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store/volume"
)

// A repair discards intact data that depends on a missing or corrupt file. That data may be the last copy.

// acceptanceFileName is the file with which an operator lets one start discard data that may be the last copy.
const acceptanceFileName = "accept-data-loss"

func (manager *Manager) getAcceptancePath() string {
	return filepath.Join(manager.DataDirectory, acceptanceFileName)
}

func (manager *Manager) isLossAccepted() (bool, error) {
	_, err := volume.GetFileSize(manager.FS, manager.getAcceptancePath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// checkDiscard returns an error that wraps cause, unless a start may discard the data that cause makes unusable.
func (manager *Manager) checkDiscard(cause error) error {
	hasPeers, err := manager.HasPeers()
	if hasPeers && err == nil {
		return nil
	}
	if isAccepted, fileErr := manager.isLossAccepted(); isAccepted || fileErr != nil {
		return fileErr
	}
	return errors.Join(fmt.Errorf("%w; node %d keeps its files, because it knows no peer to copy one of its shards from. "+
		"Restore the missing or damaged file and start again. To give up the data that depends on it, create the empty file %s. "+
		"The shards then wait for `tidemark recover`. Unless a peer has a copy, one that lacks a table or the manifest stays unavailable even then",
		cause, manager.NodeID, manager.getAcceptancePath()), err)
}

// removeAcceptanceFile keeps an acceptance from applying to later damage.
func (manager *Manager) removeAcceptanceFile() error {
	if err := manager.FS.Remove(manager.getAcceptancePath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return manager.FS.SyncDirectory(manager.DataDirectory)
}

// recordLogLoss is raftlog.Options.OnDataLoss.
func (manager *Manager) recordLogLoss(cause error) error {
	if err := manager.checkDiscard(cause); err != nil {
		return err
	}
	return manager.recordNodeLoss(cause)
}

// makeCheckpointLookup returns raftlog.Options.GetCheckpointIndex. manager.Open reports unreadable metadata.
func makeCheckpointLookup(recovered []lsm.Recovered) func(raftlog.GroupKey) uint64 {
	getIndexes := sync.OnceValue(func() map[raftlog.GroupKey]uint64 {
		indexesByKey := map[raftlog.GroupKey]uint64{}
		for _, found := range recovered {
			if checkpoint, err := shard.ReadCheckpointState(found.Metadata); err == nil {
				indexesByKey[raftlog.GroupKey{ShardID: found.ShardID, ReplicaID: found.ReplicaID}] = checkpoint.AppliedIndex
			}
		}
		return indexesByKey
	})
	return func(key raftlog.GroupKey) uint64 { return getIndexes()[key] }
}

// listUnusableLogs returns the groups of the log that continue none of machines, without those of removed replicas.
func (manager *Manager) listUnusableLogs(machines []*shard.Machine) []*raftlog.Group {
	appliedIndexes := map[raftlog.GroupKey]uint64{}
	for _, machine := range machines {
		appliedIndexes[manager.GetGroupKey(machine)] = machine.GetState().AppliedIndex
	}
	return slices.DeleteFunc(manager.log.ListUnopenedGroups(), func(group *raftlog.Group) bool {
		key := group.GetKey()
		appliedIndex, hasMachine := appliedIndexes[key]
		return hasMachine && appliedIndex >= group.GetBaseIndex() || manager.engine.IsRemoved(key.ShardID, key.ReplicaID)
	})
}

// GetGroupKey returns the key of the log of the local replica of machine.
func (manager *Manager) GetGroupKey(machine *shard.Machine) raftlog.GroupKey {
	descriptor := machine.GetState().Descriptor
	return raftlog.GroupKey{ShardID: descriptor.GetShardID(), ReplicaID: descriptor.FindReplica(manager.NodeID).GetReplicaID()}
}

// describeUnusableLog returns why the group with key continues no machine.
func (manager *Manager) describeUnusableLog(key raftlog.GroupKey) error {
	if local := manager.Replicas.FindShard(key.ShardID); local != nil {
		return local.Corruption
	}
	return fmt.Errorf("the log of shard %d continues no checkpoint: a log segment is missing, or the manifest is truncated or an old copy",
		key.ShardID)
}

// hasEveryReplica reports whether every shard is known, and this node's replica of each has caught up.
func (manager *Manager) hasEveryReplica() bool { return manager.checkEveryReplica(manager.isCaughtUp) }

func (manager *Manager) isCaughtUp(id identity.ShardID) bool {
	return manager.Replicas.FindShard(id) != nil && manager.Loss.IsComplete(id)
}

// isEveryReplicaAdmitted is hasEveryReplica, except that a replica may still be catching up with a leader that has admitted it.
// That leader has every committed entry, so the kept files hold no last copy.
func (manager *Manager) isEveryReplicaAdmitted() bool {
	return manager.checkEveryReplica(manager.isAdmitted)
}

func (manager *Manager) isAdmitted(id identity.ShardID) bool {
	local := manager.Replicas.FindShard(id)
	return manager.isCaughtUp(id) || local != nil && local.Replica != nil && local.Replica.IsAdmittedFollower()
}

// RemoveKeptFilesForSnapshot makes room for a leader's snapshot, unless the kept files may hold the last copy of another shard.
func (manager *Manager) RemoveKeptFilesForSnapshot() {
	hasLeader := func(id identity.ShardID) bool { return manager.isAdmitted(id) || manager.Loss.offeredShards[id] }
	if manager.HasKeptFiles() && manager.checkEveryReplica(hasLeader) {
		manager.removeKeptFiles()
	}
}

// checkEveryReplica reports whether every shard is known, and predicate holds for each that has a replica on this node.
func (manager *Manager) checkEveryReplica(predicate func(identity.ShardID) bool) bool {
	isIncomplete := func(route *pb.Route) bool {
		return route.Shard.FindReplica(manager.NodeID) != nil && !predicate(route.Shard.GetShardID())
	}
	if routes := manager.SystemRoutes; routes != nil && slices.ContainsFunc(routes.List(keyspan.Span{}), isIncomplete) {
		return false
	}
	return !manager.Routes.ContainsSegment(keyspan.Span{}, func(segment routing.Segment) bool {
		return segment.Route == nil || isIncomplete(segment.Route)
	})
}

// HasKeptFiles reports whether the node keeps tables or log segments after a loss.
func (manager *Manager) HasKeptFiles() bool {
	return manager.engine.HasKeptFiles() || manager.log.HasSetAsideFiles()
}

// removeKeptFiles removes the tables of a lost manifest and the segments that are set aside, once they are replaced
// or leave no room for a leader's snapshot or entries. A segment stays until checkpoints cover the entries that replicas read from it.
func (manager *Manager) removeKeptFiles() {
	if manager.isRemovingKeptFiles {
		return
	}
	manager.releaseSetAsidePins()
	removeSegments, finishRemoval := manager.log.PlanSetAsideRemoval()
	if removeSegments == nil {
		if !manager.engine.HasKeptFiles() {
			return
		}
		removeSegments, finishRemoval = func() error { return nil }, func() {}
	}
	manager.isRemovingKeptFiles = true
	manager.Logger.Warn("removing files that were kept after a loss, because every shard has had a leader since", "has_caught_up",
		manager.hasEveryReplica())
	env.RunTask(manager.Executor, manager.Loop, env.TaskFlush, func() error {
		return errors.Join(manager.engine.RemoveKeptFiles(), removeSegments())
	}, func(err error) {
		if manager.isRemovingKeptFiles = false; err != nil {
			manager.Logger.Error("cannot remove the files that were kept after a loss", "error", err)
			return
		}
		finishRemoval()
	})
}

// releaseSetAsidePins truncates the entries that replicas read from the segments that are set aside, or requests the checkpoint for that.
func (manager *Manager) releaseSetAsidePins() {
	// A checkpoint that takes the disk below its reserve stops the puts, so it waits until the segments are due for erasure or their space is needed.
	usage, lowestTimestamp := manager.Disk.GetUsage(), manager.log.GetSetAsideTimestamp()
	mayCheckpoint := usage.AvailableBytes >= manager.Disk.GetReserve(usage)+uint64(manager.engine.GetBufferBytes()) ||
		manager.Disk.RefusesPointDeletes() || lowestTimestamp != 0 && lowestTimestamp < manager.Clock.GetPhysicalTime().Add(-manager.GetHistory())
	for _, pin := range manager.log.GetSetAsidePins() {
		pinning := manager.Replicas.FindRunningReplica(pin.Key.ShardID)
		if pinning == nil || pinning.GetID() != pin.Key.ReplicaID {
			continue
		}
		checkpointIndex := pinning.GetCheckpointState().AppliedIndex
		pinning.GetLogGroup().CommitAndTruncate(min(checkpointIndex, pin.LastIndex))
		if mayCheckpoint && checkpointIndex < pin.LastIndex && pinning.GetState().AppliedIndex >= pin.LastIndex && !pinning.IsCheckpointing() {
			pinning.RequestCheckpoint()
		}
	}
}
