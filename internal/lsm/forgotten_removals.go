package lsm

import "github.com/wilvane/tidemark/internal/identity"

// ForgetRemovals durably undoes the effect of RemoveShard on IsRemoved, for the shards whose last removed replica isForgotten selects.
func (engine *Engine) ForgetRemovals(isForgotten func(identity.ShardID, identity.ReplicaID) bool) error {
	return engine.manifest.ForgetRemovals(func(shardID, replicaID uint64) bool {
		return isForgotten(identity.ShardID(shardID), identity.ReplicaID(replicaID))
	})
}
