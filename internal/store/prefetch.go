package store

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// prefetchMessages is the transport.Prefetcher of the replicas' messages. Each loop follows one level of pointers, so
// that its cache misses overlap.
func (store *Store) prefetchMessages(payloads [][]byte) {
	const typicalCount = 16
	ids, shards := make([]identity.ShardID, 0, typicalCount), make([]*localShard, 0, typicalCount)
	for _, payload := range payloads {
		ids = append(ids, replica.ReadShardID(payload))
	}
	for _, id := range ids {
		shards = append(shards, store.shardsByID[id])
	}
	replicas := make([]*replica.Replica, 0, typicalCount)
	for _, local := range shards {
		if local.isRunning() && local.replicaID != 0 {
			replicas = append(replicas, local.replica)
		}
	}
	replica.PrefetchReplicas(replicas)
}
