package store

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

func (options *Options) getAcceptancePath() string {
	return filepath.Join(options.DataDirectory, acceptanceFileName)
}

func (options *Options) isLossAccepted() (bool, error) {
	_, err := volume.GetFileSize(options.FS, options.getAcceptancePath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// checkDiscard returns an error that wraps cause, unless Open may discard the data that cause makes unusable.
func (options *Options) checkDiscard(cause error) error {
	hasPeers, err := options.HasPeers()
	if hasPeers && err == nil {
		return nil
	}
	if isAccepted, fileErr := options.isLossAccepted(); isAccepted || fileErr != nil {
		return fileErr
	}
	return errors.Join(fmt.Errorf("%w; node %d keeps its files, because it knows no peer to copy one of its shards from. "+
		"Restore the missing or damaged file and start again. To give up the data that depends on it, create the empty file %s. "+
		"The shards then wait for `tidemark recover`. Unless a peer has a copy, one that lacks a table or the manifest stays unavailable even then",
		cause, options.NodeID, options.getAcceptancePath()), err)
}

// removeAcceptanceFile keeps an acceptance from applying to later damage.
func (options *Options) removeAcceptanceFile() error {
	if err := options.FS.Remove(options.getAcceptancePath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return options.FS.SyncDirectory(options.DataDirectory)
}

// recordLogLoss is raftlog.Options.OnDataLoss.
func (store *Store) recordLogLoss(cause error) error {
	if err := store.options.checkDiscard(cause); err != nil {
		return err
	}
	return store.recordNodeLoss(cause)
}

// makeCheckpointLookup returns raftlog.Options.GetCheckpointIndex. recoverReplicas reports unreadable metadata.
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
func (store *Store) listUnusableLogs(machines []*shard.Machine) []*raftlog.Group {
	appliedIndexes := map[raftlog.GroupKey]uint64{}
	for _, machine := range machines {
		appliedIndexes[store.getGroupKey(machine)] = machine.GetState().AppliedIndex
	}
	return slices.DeleteFunc(store.log.ListUnopenedGroups(), func(group *raftlog.Group) bool {
		key := group.GetKey()
		appliedIndex, hasMachine := appliedIndexes[key]
		return hasMachine && appliedIndex >= group.GetBaseIndex() || store.engine.IsRemoved(key.ShardID, key.ReplicaID)
	})
}

func (store *Store) getGroupKey(machine *shard.Machine) raftlog.GroupKey {
	descriptor := machine.GetState().Descriptor
	return raftlog.GroupKey{ShardID: descriptor.GetShardID(), ReplicaID: descriptor.FindReplica(store.options.NodeID).GetReplicaID()}
}

// describeUnusableLog returns why the group with key continues no machine.
func (store *Store) describeUnusableLog(key raftlog.GroupKey) error {
	if local := store.shardsByID[key.ShardID]; local != nil {
		return local.corruption
	}
	return fmt.Errorf("the log of shard %d continues no checkpoint: a log segment is missing, or the manifest is truncated or an old copy", key.ShardID)
}

// hasEveryReplica reports whether every shard is known, and this node's replica of each has caught up.
func (store *Store) hasEveryReplica() bool { return store.checkEveryReplica(store.isCaughtUp) }

func (store *Store) isCaughtUp(id identity.ShardID) bool {
	return store.shardsByID[id] != nil && store.loss.isComplete(id)
}

// isEveryReplicaAdmitted is hasEveryReplica, except that a replica may still be catching up with a leader that has admitted it.
// That leader has every committed entry, so the kept files hold no last copy.
func (store *Store) isEveryReplicaAdmitted() bool { return store.checkEveryReplica(store.isAdmitted) }

func (store *Store) isAdmitted(id identity.ShardID) bool {
	local := store.shardsByID[id]
	return store.isCaughtUp(id) || local != nil && local.replica != nil && local.replica.IsAdmittedFollower()
}

// removeKeptFilesForSnapshot makes room for a leader's snapshot, unless the kept files may hold the last copy of another shard.
func (store *Store) removeKeptFilesForSnapshot() {
	hasLeader := func(id identity.ShardID) bool { return store.isAdmitted(id) || store.loss.offeredShards[id] }
	if store.hasKeptFiles() && store.checkEveryReplica(hasLeader) {
		store.removeKeptFiles()
	}
}

// checkEveryReplica reports whether every shard is known, and predicate holds for each that has a replica on this node.
func (store *Store) checkEveryReplica(predicate func(identity.ShardID) bool) bool {
	isIncomplete := func(route *pb.Route) bool {
		return route.Shard.FindReplica(store.options.NodeID) != nil && !predicate(route.Shard.GetShardID())
	}
	if routes := store.options.DirectoryRoutes; routes != nil && slices.ContainsFunc(routes.List(keyspan.Span{}), isIncomplete) {
		return false
	}
	return !slices.ContainsFunc(store.options.Routes.GetSegments(keyspan.Span{}), func(segment routing.Segment) bool {
		return segment.Route == nil || isIncomplete(segment.Route)
	})
}

func (store *Store) hasKeptFiles() bool {
	return store.engine.HasKeptFiles() || store.log.HasSetAsideFiles()
}

// removeKeptFiles removes the tables of a lost manifest and the segments that are set aside, once they are replaced
// or leave no room for a leader's snapshot or entries. A segment stays until checkpoints cover the entries that replicas read from it.
func (store *Store) removeKeptFiles() {
	if store.isRemovingKeptFiles {
		return
	}
	store.releaseSetAsidePins()
	removeSegments, finishRemoval := store.log.PlanSetAsideRemoval()
	if removeSegments == nil {
		if !store.engine.HasKeptFiles() {
			return
		}
		removeSegments, finishRemoval = func() error { return nil }, func() {}
	}
	store.isRemovingKeptFiles = true
	store.options.Logger.Warn("removing files that were kept after a loss, because every shard has had a leader since", "has_caught_up", store.hasEveryReplica())
	env.RunTask(store.options.Executor, store.options.Loop, env.TaskFlush, func() error { return errors.Join(store.engine.RemoveKeptFiles(), removeSegments()) }, func(err error) {
		if store.isRemovingKeptFiles = false; err != nil {
			store.options.Logger.Error("cannot remove the files that were kept after a loss", "error", err)
			return
		}
		finishRemoval()
	})
}

// releaseSetAsidePins truncates the entries that replicas read from the segments that are set aside, or requests the checkpoint for that.
func (store *Store) releaseSetAsidePins() {
	// A checkpoint that takes the disk below its reserve stops the puts, so it waits until the segments are due for erasure or their space is needed.
	usage, lowestTimestamp := store.disk.GetUsage(), store.log.GetSetAsideTimestamp()
	mayCheckpoint := usage.AvailableBytes >= store.disk.GetReserve(usage)+uint64(store.engine.GetBufferBytes()) ||
		store.disk.RefusesPointDeletes() || lowestTimestamp != 0 && lowestTimestamp < store.options.Clock.GetPhysicalTime().Add(-store.erasure.GetHistory())
	for _, pin := range store.log.GetSetAsidePins() {
		pinning, _ := store.findReplica(pin.Key.ShardID)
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
