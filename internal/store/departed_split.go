package store

import (
	"bytes"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica"
)

// removeDepartedShard is removeShard for a replica that has left its shard. Release 0.1.0 moved a parent before a quorum held
// its children, so a split in the log may be one of their last copies. The replica then stays until that split is applied
// or disproved, and the directory's reporter repeats the removal. latest is a later descriptor of the shard, or nil.
func (store *Store) removeDepartedShard(local *localShard, latest *pb.ShardDescriptor) {
	if local.replica == nil {
		store.removeShard(local)
		return
	}
	splits, err := local.replica.ListLoggedSplits()
	if err != nil {
		store.fail(fmt.Errorf("read the splits in the log of shard %d: %w", local.id, err))
		return
	}
	for _, split := range splits {
		// Each proposal has shard IDs of its own, so the child proves that this entry was committed.
		owner := store.options.Routes.Find(split.Keys[0]).GetShard()
		if owner.GetId() == split.ShardIds[0] && bytes.Equal(owner.Start, split.Keys[0]) {
			local.replica.CommitSplit(split)
			return
		}
		if !disprovesSplit(owner, split) && !disprovesSplit(latest, split) {
			return
		}
	}
	store.removeShard(local)
}

// disprovesSplit reports whether other, which is nil or a committed descriptor of another shard than the child, has the first key of
// split at a later generation. A child continues its parent's generations, and keeps its start key for ever.
func disprovesSplit(other *pb.ShardDescriptor, split replica.LoggedSplit) bool {
	return other.GetGeneration() > split.Generation && other.GetKeySpan().ContainsKey(split.Keys[0])
}
