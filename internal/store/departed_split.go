package store

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
)

// removeDepartedShard is removeShard for a replica that has left its shard. Release 0.1.0 moved a parent before a quorum held
// its children, so a split in the log may be one of their last copies. The replica then stays until that split is applied
// or disproved, and the directory's reporter repeats the removal. latest is a later descriptor of the shard, or nil.
func (store *Store) removeDepartedShard(local *localShard, latest *pb.ShardDescriptor) {
	if !local.isRunning() {
		store.removeShard(local)
		return
	}
	splits, err := local.replica.ListLoggedSplits()
	if err != nil {
		store.fail(fmt.Errorf("read the splits in the log of shard %d: %w", local.id, err))
		return
	}
	applied := local.replica.GetState().Descriptor
	for _, split := range splits {
		// A repeated split has a key that the shard has already split off. It is refused when applied, and no descriptor may ever disprove it.
		if !split.IsPlanned && split.Generation == applied.Generation && !applied.GetKeySpan().ContainsKey(split.Keys[0]) {
			continue
		}
		switch shard.DecideSplit(split.Split, store.getRoutes(local.id.IsSystem()).Find(split.Keys[0]).GetShard(), latest) {
		case shard.SplitCommitted:
			local.replica.CommitSplit(split)
			return
		case shard.SplitUndecided:
			return
		case shard.SplitDisproved:
		}
	}
	store.removeShard(local)
}
