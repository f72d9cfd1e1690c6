package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
)

// A repair discards intact data that depends on a missing or corrupt file. That data may be the last copy.

// acceptanceFileName is the file with which an operator lets one start discard data that no peer is known to have.
const acceptanceFileName = "accept-data-loss"

func (options *Options) getAcceptancePath() string {
	return filepath.Join(options.DataDirectory, acceptanceFileName)
}

// checkDiscard returns an error that wraps cause, unless Open may discard the data that cause makes unusable.
func (options *Options) checkDiscard(cause error) error {
	hasPeers, err := options.HasPeers()
	if hasPeers && err == nil {
		return nil
	}
	if _, fileErr := getFileSize(options.FS, options.getAcceptancePath()); !errors.Is(fileErr, fs.ErrNotExist) {
		return fileErr
	}
	return errors.Join(fmt.Errorf("%w; node %d keeps its files, because it knows no peer to copy one of its shards from. "+
		"Restore the missing or damaged file and start again. To give up the data that depends on it, create the empty file %s. "+
		"That repairs nothing: unless a peer has a copy, a shard that lacks a table or the manifest stays unavailable, even after `tidemark recover`",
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

// recordLogLoss is raftlog.Options.OnDataLoss. After corruption, the log discards every later batch.
// After a missing last segment, it reuses that segment's number, so the file could not be restored.
func (store *Store) recordLogLoss(cause error) error {
	if err := store.options.checkDiscard(cause); err != nil {
		return err
	}
	return store.recordNodeLoss(cause)
}

// checkUnusableLogs calls checkDiscard if the log has a group that continues none of machines.
func (store *Store) checkUnusableLogs(machines []*shard.Machine) error {
	appliedIndexes := map[raftlog.GroupKey]uint64{}
	for _, machine := range machines {
		state := machine.GetState()
		key := raftlog.GroupKey{ShardID: state.Descriptor.GetShardID(), ReplicaID: state.Descriptor.FindReplica(store.options.NodeID).GetReplicaID()}
		appliedIndexes[key] = state.AppliedIndex
	}
	key, isFound := store.log.FindUnusableGroup(func(key raftlog.GroupKey, baseIndex uint64) bool {
		appliedIndex, hasMachine := appliedIndexes[key]
		return hasMachine && appliedIndex >= baseIndex || store.engine.IsRemoved(key.ShardID, key.ReplicaID)
	})
	if !isFound {
		return nil
	}
	if local := store.shardsByID[key.ShardID]; local != nil {
		return store.options.checkDiscard(local.corruption)
	}
	return store.options.checkDiscard(fmt.Errorf("the log of shard %d continues no checkpoint: a log segment is missing, or the manifest is truncated or an old copy", key.ShardID))
}

// hasEveryReplica reports whether every shard is known, and this node's replica of each has caught up.
func (store *Store) hasEveryReplica() bool {
	isIncomplete := func(route *pb.Route) bool {
		id := route.Shard.GetShardID()
		return route.Shard.FindReplica(store.options.NodeID) != nil && (store.shardsByID[id] == nil || !store.loss.isComplete(id))
	}
	if routes := store.options.DirectoryRoutes; routes != nil && slices.ContainsFunc(routes.List(keyspan.Span{}), isIncomplete) {
		return false
	}
	return !slices.ContainsFunc(store.options.Routes.GetSegments(keyspan.Span{}), func(segment routing.Segment) bool {
		return segment.Route == nil || isIncomplete(segment.Route)
	})
}

// removeKeptFiles removes the tables of a lost manifest, once they are replaced or leave no room for a leader's snapshot.
func (store *Store) removeKeptFiles() {
	if !store.engine.HasKeptFiles() || store.maintenance.isRemovingKeptFiles {
		return
	}
	store.maintenance.isRemovingKeptFiles = true
	store.runTask(env.TaskFlush, store.engine.RemoveKeptFiles, func(err error) {
		if store.maintenance.isRemovingKeptFiles = false; err != nil {
			store.options.Logger.Error("cannot remove the tables of a lost manifest", "error", err)
		}
	})
}
