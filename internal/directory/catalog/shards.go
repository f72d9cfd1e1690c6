package catalog

import (
	"bytes"
	"iter"

	"github.com/tidwall/btree"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// shardStart orders shards by key space, start key and ID.
type shardStart struct {
	isSystem bool
	key      []byte
	id       identity.ShardID
}

func getShardStart(descriptor *pb.ShardDescriptor) shardStart {
	return shardStart{descriptor.GetShardID().IsSystem(), descriptor.Start, descriptor.GetShardID()}
}

func (start shardStart) isBefore(other shardStart) bool {
	if start.isSystem != other.isSystem {
		return start.isSystem
	}
	order := bytes.Compare(start.key, other.key)
	return order < 0 || order == 0 && start.id < other.id
}

func (catalog *Catalog) indexShard(descriptor *pb.ShardDescriptor) {
	catalog.shards.Set(descriptor.GetShardID(), descriptor)
	catalog.shardsByStart.Set(getShardStart(descriptor))
	if descriptor.FindReplica(catalog.ownNode) != nil {
		catalog.ownShards.Set(descriptor.GetShardID(), descriptor)
	}
	catalog.addReplicaCounts(descriptor, 1)
}

// unindexShard reverses indexShard. descriptor may be nil.
func (catalog *Catalog) unindexShard(descriptor *pb.ShardDescriptor) {
	if descriptor != nil {
		catalog.shards.Delete(descriptor.GetShardID())
		catalog.shardsByStart.Delete(getShardStart(descriptor))
		catalog.ownShards.Delete(descriptor.GetShardID())
		catalog.addReplicaCounts(descriptor, -1)
	}
}

// addReplicaCounts adds delta to the counts of descriptor and of its nodes.
func (catalog *Catalog) addReplicaCounts(descriptor *pb.ShardDescriptor, delta int) {
	catalog.shardCounts[descriptor.CountVoters()] += delta
	for _, replica := range descriptor.GetReplicas() {
		node := replica.GetNode()
		catalog.replicaCounts[node] += delta
		if catalog.replicaCounts[node] == 0 {
			delete(catalog.replicaCounts, node)
		}
	}
}

// GetShard returns the descriptor of a shard, or nil.
func (catalog *Catalog) GetShard(shardID identity.ShardID) *pb.ShardDescriptor {
	return catalog.records.Get(GetShardKey(shardID)).GetShard()
}

// CountShards returns the number of descriptors.
func (catalog *Catalog) CountShards() int { return catalog.shards.Len() }

// ListShards yields all descriptors in ID order. The catalog must not change meanwhile.
func (catalog *Catalog) ListShards() iter.Seq[*pb.ShardDescriptor] {
	return listDescriptors(&catalog.shards, &catalog.ListedShardCount)
}

// ListOwnShards is ListShards for the descriptors that name the node of NewForNode.
func (catalog *Catalog) ListOwnShards() iter.Seq[*pb.ShardDescriptor] {
	return listDescriptors(&catalog.ownShards, &catalog.ListedShardCount)
}

func listDescriptors(shards *btree.Map[identity.ShardID, *pb.ShardDescriptor], count *uint64) iter.Seq[*pb.ShardDescriptor] {
	return func(yield func(*pb.ShardDescriptor) bool) {
		shards.Scan(func(_ identity.ShardID, descriptor *pb.ShardDescriptor) bool {
			*count++
			return yield(descriptor)
		})
	}
}

// ListShardsFrom yields the descriptors of one key space in key order, from the last one that starts before key.
func (catalog *Catalog) ListShardsFrom(isSystem bool, key []byte) iter.Seq[*pb.ShardDescriptor] {
	return func(yield func(*pb.ShardDescriptor) bool) {
		first := shardStart{isSystem: isSystem, key: key}
		catalog.shardsByStart.Descend(first, func(previous shardStart) bool {
			if previous.isSystem == isSystem {
				first = previous
			}
			return false
		})
		catalog.shardsByStart.Ascend(first, func(start shardStart) bool { return start.isSystem == isSystem && yield(catalog.GetShard(start.id)) })
	}
}

// ShardSnapshot holds the descriptors of one moment. Any goroutine may read it.
type ShardSnapshot struct {
	shards *btree.Map[identity.ShardID, *pb.ShardDescriptor]
}

// SnapshotShards takes constant time.
func (catalog *Catalog) SnapshotShards() ShardSnapshot { return ShardSnapshot{catalog.shards.Copy()} }

// CountShards returns the number of descriptors.
func (snapshot ShardSnapshot) CountShards() int { return snapshot.shards.Len() }

// GetShard returns the descriptor of a shard, or nil.
func (snapshot ShardSnapshot) GetShard(shardID identity.ShardID) *pb.ShardDescriptor {
	descriptor, _ := snapshot.shards.Get(shardID)
	return descriptor
}

// GetShardAt returns the descriptor at index in ID order.
func (snapshot ShardSnapshot) GetShardAt(index int) *pb.ShardDescriptor {
	_, descriptor, _ := snapshot.shards.GetAt(index)
	return descriptor
}

// ListShards yields all descriptors in ID order.
func (snapshot ShardSnapshot) ListShards() iter.Seq[*pb.ShardDescriptor] {
	return listDescriptors(snapshot.shards, new(uint64))
}
