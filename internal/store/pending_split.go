package store

import (
	"time"

	"github.com/wilvane/tidemark/internal/shard"
)

// splitPollInterval is the period at which the leader of a shard with a pending split checks its children.
const splitPollInterval = 10 * time.Millisecond

// finishPendingSplit logs FinishSplit once the shard's children permit it. It repeats itself for as long
// as this node leads the shard and the split is pending.
func (store *Store) finishPendingSplit(local *localShard) {
	parent := local.replica
	if local.isFinishingSplit || parent == nil || !parent.IsLeader() || len(parent.GetState().PendingSplits) == 0 {
		return
	}
	local.isFinishingSplit = true
	scheduleRetry := func() {
		store.options.Loop.Schedule(splitPollInterval, func() {
			local.isFinishingSplit = false
			store.finishPendingSplit(local)
		})
	}
	getChildStatus := func(key []byte) shard.ChildStatus { return store.getChildStatus(local.id.IsSystem(), key) }
	if command := parent.GetState().MakeFinishSplit(parent.GetID(), getChildStatus); command != nil {
		parent.Propose(command, func(shard.Result) { scheduleRetry() })
	} else {
		scheduleRetry()
	}
}

func (store *Store) getChildStatus(isSystem bool, key []byte) shard.ChildStatus {
	if local := store.getShardList(isSystem).findShard(key); local.isRunning() {
		return shard.ChildStatus{Descriptor: local.replica.GetState().Descriptor, CommitIndex: local.replica.GetCommitIndex()}
	}
	return shard.ChildStatus{Descriptor: store.getRoutes(isSystem).Find(key).GetShard()}
}
