package store

import "github.com/wilvane/tidemark/internal/identity"

// IsLazyFollower reports whether this node leads the shard, and has a responsive quorum without the replica id.
// A message to that replica's node usually needs a packet of its own.
func (store *Store) IsLazyFollower(shardID identity.ShardID, id identity.ReplicaID) bool {
	local := store.shardsByID[shardID]
	return local.isRunning() && local.replica.IsLazyFollower(id)
}
