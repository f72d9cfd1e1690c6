package store

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
)

// The simulation's invariants read the store through this file.

// AppendReplicas appends the running replicas to replicas.
func (store *Store) AppendReplicas(replicas []*replica.Replica) []*replica.Replica {
	for local := range store.listReplicas() {
		replicas = append(replicas, local.replica)
	}
	return replicas
}

// HasShardFiles reports whether the node holds shard id, even if its replica is stopped.
func (store *Store) HasShardFiles(id identity.ShardID) bool { return store.shardsByID[id] != nil }

// GetLogProgress returns the progress of the node's log.
func (store *Store) GetLogProgress() raftlog.Progress { return store.log.GetProgress() }

// GetPageCache returns the cache of the node's scans.
func (store *Store) GetPageCache() *shard.PageCache { return store.pageCache }
