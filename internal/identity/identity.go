// Package identity defines the identifiers of clusters, nodes, shards and replicas.
package identity

// ClusterID is chosen at random when a cluster is created.
type ClusterID uint64

// NodeID identifies one data directory. It is never reused, and zero means none.
type NodeID uint32

// BootID is chosen at random each time a node's process starts.
type BootID uint64

// ShardID identifies one Raft group. It is never reused, and zero means none.
type ShardID uint64

// DirectoryShardID is the shard that stores the cluster's nodes, descriptors and settings. It is the first system shard.
const DirectoryShardID ShardID = 1

// DirectoryEndKey is the lowest system key that can leave the directory shard. The directory's records lie below it.
const DirectoryEndKey = "purge"

// systemShardOffset is added to the serial number of each system shard but the directory.
const systemShardOffset ShardID = 1_000_000_000_000

// IsSystem reports whether the shard is in the system key space, which is separate from the users' keys.
func (id ShardID) IsSystem() bool { return id == DirectoryShardID || id >= systemShardOffset }

// GetSerialNumber returns the number that the directory allocated for the shard. Both key spaces share one series.
func (id ShardID) GetSerialNumber() uint64 { return uint64(id % systemShardOffset) }

// MakeChildID returns the ID of the shard with serialNumber in the key space of id.
func (id ShardID) MakeChildID(serialNumber uint64) ShardID {
	if id.IsSystem() {
		return systemShardOffset + ShardID(serialNumber)
	}
	return ShardID(serialNumber)
}

// ReplicaID is a replica's Raft ID: a sequence number that its shard never reuses in the
// high 32 bits, and its node in the low 32 bits.
type ReplicaID uint64

// MakeReplicaID returns the ID of the replica with the given sequence number on node.
func MakeReplicaID(sequence uint32, node NodeID) ReplicaID {
	return ReplicaID(sequence)<<32 | ReplicaID(node)
}

// GetNode returns the node that holds the replica.
func (id ReplicaID) GetNode() NodeID { return NodeID(id) }

// GetSequence returns the replica's sequence number within its shard.
func (id ReplicaID) GetSequence() uint32 { return uint32(id >> 32) }
