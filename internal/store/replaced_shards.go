package store

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// Until the target of a merge has a checkpoint after FINISH, only its log has the source's rows. A loss of the logs must cost no
// older row, so a node keeps the source's files until one of these has such a checkpoint:
//
//   - its own replica of the target. The source stops as soon as that has applied FINISH, because it would get the requests for its keys.
//   - a quorum of the target, if no local replica has applied FINISH: the source keeps running, so its log is still truncated. Also
//     if the node's disk is full.
//   - the sender of a snapshot with the source's keys. That quorum may need the node to install it.
//
// A recovery without FINISH then continues the source.

// A wait for such a checkpoint polls at an interval that doubles.
const minCheckpointPollInterval, maxCheckpointPollInterval = 10 * time.Millisecond, time.Second

// MergeCheckpointQuery calls done, on the loop, with whether a quorum of successor has checkpoints that have replaced source.
type MergeCheckpointQuery func(successor, source *pb.ShardDescriptor, done func(isCheckpointed bool))

// SetMergeCheckpointQuery is called before the loop runs, if the store's shards can merge.
func (store *Store) SetMergeCheckpointQuery(query MergeCheckpointQuery) {
	store.queryMergeCheckpoint = query
}

// RemoveReplacedShards begins to remove the replicas that successor, a committed descriptor, has replaced.
func (store *Store) RemoveReplacedShards(successor *pb.ShardDescriptor) {
	for _, local := range store.listReplacedShards(successor) {
		source, isWaiting := local.getDescriptor(), local.isReplaced
		local.isReplaced = true
		if store.findReplacingReplica(source) != nil {
			store.unlistShard(local)
			stopped := local.replica
			store.stopReplica(local, func() {
				store.waitForMergeCheckpoint(local, successor, source, func() bool {
					store.eraseShard(local, stopped)
					return true
				})
			})
		} else if !isWaiting {
			store.waitForMergeCheckpoint(local, successor, source, func() bool { return store.removeReplacedShard(local) })
		}
	}
}

// RemoveIfReplaced removes the local replica of a shard if the node's routes show that it was merged into another.
func (store *Store) RemoveIfReplaced(id identity.ShardID) {
	if local := store.shardsByID[id]; local != nil {
		store.RemoveReplacedShards(store.findOwner(id, local.span.Start))
	}
}

// removeShardsReplacedByCheckpoint removes the replicas that checkpointed, the descriptor of a snapshot, has replaced.
func (store *Store) removeShardsReplacedByCheckpoint(checkpointed *pb.ShardDescriptor) {
	for _, local := range store.listReplacedShards(checkpointed) {
		store.removeReplacedShard(local)
	}
}

// removeReplacedShard does nothing, and returns false, if local is busy.
func (store *Store) removeReplacedShard(local *localShard) bool {
	if local.state == shardBusy {
		return false
	}
	local.isReplaced = true
	store.removeShard(local)
	store.unlistShard(local)
	return true
}

// listReplacedShards omits the busy shards, and those with an unreadable checkpoint. successor may be nil.
func (store *Store) listReplacedShards(successor *pb.ShardDescriptor) (replaced []*localShard) {
	if successor.GetMergeGeneration() == 0 {
		return nil
	}
	for _, local := range store.getShardList(successor.GetShardID().IsSystem()).listStartingIn(successor.GetKeySpan()) {
		if descriptor := local.getDescriptor(); descriptor != nil && successor.HasReplaced(descriptor) {
			replaced = append(replaced, local)
		}
	}
	return replaced
}

// findReplacingReplica returns the running replica whose applied descriptor has replaced source, or nil. Of a lagging parent and
// its child, it returns the child.
func (store *Store) findReplacingReplica(source *pb.ShardDescriptor) *replica.Replica {
	shards := *store.getShardList(source.GetShardID().IsSystem())
	for _, local := range slices.Backward(shards[:shards.countStartingThrough(source.Start)]) {
		if local.isRunning() && local.replica.GetState().Descriptor.HasReplaced(source) {
			return local.replica
		}
	}
	return nil
}

// HasMergeCheckpoint reports whether the checkpoint of a running replica has replaced source.
func (store *Store) HasMergeCheckpoint(source *pb.ShardDescriptor) bool {
	target := store.findReplacingReplica(source)
	return target != nil && target.GetCheckpointState().Descriptor.HasReplaced(source)
}

// HasReplacedShards reports whether the node has yet to erase a replica that it knows to be replaced.
func (store *Store) HasReplacedShards() bool {
	for _, local := range store.shardsByID {
		if local.isReplaced {
			return true
		}
	}
	return false
}

// waitForMergeCheckpoint calls tryRemoval once the files of local, a replica of source, are not needed. It repeats that until
// tryRemoval returns true or local is gone.
func (store *Store) waitForMergeCheckpoint(local *localShard, successor, source *pb.ShardDescriptor, tryRemoval func() bool) {
	interval := minCheckpointPollInterval
	var pollCheckpoints func()
	handleResult := func(mayRemove bool) {
		if store.hasFailed || store.shardsByID[local.id] != local || mayRemove && tryRemoval() {
			return
		}
		store.options.Loop.Schedule(interval, pollCheckpoints)
		interval = min(2*interval, maxCheckpointPollInterval)
	}
	pollCheckpoints = func() {
		// On a full disk, the node's own checkpoint may need the space of the source, so a quorum's suffice.
		if hasCheckpoint := store.HasMergeCheckpoint(source); hasCheckpoint || store.findReplacingReplica(source) != nil && !store.Disk.IsFull() {
			handleResult(hasCheckpoint)
			return
		}
		if owner := store.findOwner(local.id, source.Start); owner.GetGeneration() > successor.Generation && owner.HasReplaced(source) {
			successor = owner
		}
		store.queryMergeCheckpoint(successor, source, handleResult)
	}
	pollCheckpoints()
}
