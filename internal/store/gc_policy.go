package store

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// SetGCPolicy gives the store the node's copy of the cluster's policy, which is immutable. The store
// schedules erasure by it, and logs it on the shards that the node leads.
func (store *Store) SetGCPolicy(policy *shardpb.GCPolicy) {
	store.maintenance.erasure.policy.Store(policy)
}

// getHistory is safe for concurrent use.
func (store *Store) getHistory() time.Duration {
	return cmp.Or(store.maintenance.erasure.policy.Load().GetHistory(), store.options.History)
}

// getErasureWindow returns the erasure deadline less the history. It is safe for concurrent use.
func (store *Store) getErasureWindow() time.Duration {
	policy := store.maintenance.erasure.policy.Load()
	return cmp.Or(policy.GetErasureDeadline()-policy.GetHistory(), store.options.ErasureDeadline-store.options.History)
}

// proposeGCPolicy makes a leader log the node's policy if that is newer than its shard's, and differs for the shard.
func (store *Store) proposeGCPolicy(local *localShard) {
	policy, logged := store.maintenance.erasure.policy.Load(), local.replica.GetState().GCPolicy
	if policy.GetVersion() <= logged.GetVersion() {
		return
	}
	if local.id == identity.DirectoryShardID {
		policy = policy.CopyWithoutHolds()
	}
	if policy = policy.ClipTo(local.replica.GetState().Descriptor.GetKeySpan()); !policy.HasSameEffect(logged) {
		command := &shardpb.Command{Kind: &shardpb.Command_SetGcPolicy{SetGcPolicy: policy}}
		local.replica.Propose(command, func(shard.Result) { local.nextGCTime = 0 })
	}
}
