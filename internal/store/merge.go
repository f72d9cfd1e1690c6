package store

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// The target of a merge never waits for another replica of its node. When its span grows, it overlaps two kinds of replicas:
//
//   - Older ones, whose shards it has replaced. They are removed.
//   - Newer ones, if it lags and the merged shard has split again. They keep serving their keys, because they start later.
//     The split then omits them.

// FindReplica returns the running replica of a shard, or nil.
func (store *Store) FindReplica(id identity.ShardID) *replica.Replica {
	return replicaSet{store}.FindRunningReplica(id)
}

// FindReplicaByKey returns the running replica that holds key, or nil.
func (store *Store) FindReplicaByKey(key []byte, isSystem bool) *replica.Replica {
	return store.FindReplica(store.FindShardIn(isSystem, key))
}

// FlushReplicas calls done once the write buffers of the shard of leader are small enough to be flushed during an apply.
func (store *Store) FlushReplicas(leader *replica.Replica, done func()) {
	leader.FlushBeforeSplit(store.options.Budgets.WriteBufferBytes/splitBufferDivisor, done)
}

// IsReplaced reports whether the node knows that the shard of descriptor was merged into another.
func (store *Store) IsReplaced(descriptor *pb.ShardDescriptor) bool {
	return store.findOwner(descriptor.GetShardID(), descriptor.Start).HasReplaced(descriptor)
}

// getDescriptor returns the last descriptor of local, or nil if it is busy or its checkpoint is unreadable.
func (local *localShard) getDescriptor() *pb.ShardDescriptor {
	switch local.state {
	case shardRunning:
		return local.replica.GetState().Descriptor
	case shardCorrupt:
		return local.corruption.descriptor
	default:
		return nil
	}
}

// findOwner returns the newest known descriptor that could have replaced the shard id, which starts at key, or nil.
func (store *Store) findOwner(id identity.ShardID, key []byte) *pb.ShardDescriptor {
	if len(key) == 0 {
		return nil
	}
	return store.getRoutes(id.IsSystem()).Find(key).GetShard()
}

// observeMerge follows any merge that the running replica of local has applied, or has skipped by a snapshot.
func (store *Store) observeMerge(local *localShard) {
	descriptor := local.replica.GetState().Descriptor
	if local.mergeGeneration == descriptor.MergeGeneration {
		return
	}
	local.span, local.mergeGeneration = descriptor.GetKeySpan(), descriptor.MergeGeneration
	store.skippedSplits.RemoveKeys(local.getTreeSpec())
	store.RemoveReplacedShards(descriptor)
	// The routes include those of each replica that this process has run. The children of a later split may be among them.
	var splitGeneration uint64
	for _, route := range store.getRoutes(local.id.IsSystem()).List(local.span) {
		if route.Shard.Id != descriptor.Id && route.Shard.Generation > descriptor.Generation {
			splitGeneration = max(splitGeneration, route.Shard.Generation)
		}
	}
	if splitGeneration != 0 {
		local.replica.ExcludeSplitsThrough(splitGeneration)
	} else {
		store.Repair.Loss.ExtendCompleteSpan(local.id, local.span)
	}
}

func (store *Store) hasShard(id identity.ShardID) bool { return store.shardsByID[id] != nil }
