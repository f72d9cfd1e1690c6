package store

import (
	"bytes"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store/requestsample"
)

// GetRequestSampler returns the sampler of a shard's requests, which is empty if the node lacks the shard.
func (store *Store) GetRequestSampler(id identity.ShardID) *requestsample.Sampler {
	if local := store.shardsByID[id]; local != nil {
		return &local.load
	}
	return new(requestsample.Sampler)
}

// GetLoadSplitKey returns a key that divides the shard's recent requests, or nil if there is none
// or too few requests were sampled.
func (store *Store) GetLoadSplitKey(id identity.ShardID) []byte {
	local := store.shardsByID[id]
	if local == nil {
		return nil
	}
	if key := local.load.FindSplitKey(); local.span.ContainsKey(key) {
		return bytes.Clone(key)
	}
	return nil
}

// FindSplitKey calls done with a key that halves the shard's bytes, or nil if there is none.
func (store *Store) FindSplitKey(id identity.ShardID, done func(key []byte)) {
	if target, _ := store.findReplica(id); target != nil {
		done(target.GetMachine().GetTree().FindSplitKey())
	} else {
		done(nil)
	}
}

// GetWeightedRequestCount returns ReplicaInfo.WeightedRequestCount, or zero if the node lacks the shard.
func (store *Store) GetWeightedRequestCount(id identity.ShardID) uint64 {
	if local := store.shardsByID[id]; local != nil && local.replica != nil {
		return local.getWeightedRequestCount()
	}
	return 0
}

func (local *localShard) getWeightedRequestCount() uint64 {
	return local.load.GetWeightedRequestCount(local.replica.GetReadBytes())
}
