package store

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// shardList holds the local shards of one key space. They are sorted by start key, and overlap only after a merge.
// It is copied on write, for the sake of running iterations.
type shardList []*localShard

// countStartingThrough returns the number of shards that start at or below key.
func (shards shardList) countStartingThrough(key []byte) int {
	return sort.Search(len(shards), func(index int) bool { return bytes.Compare(shards[index].span.Start, key) > 0 })
}

// findShard returns the shard that contains key, or nil.
func (shards shardList) findShard(key []byte) *localShard {
	if count := shards.countStartingThrough(key); count > 0 && shards[count-1].span.EndsAfter(key) {
		return shards[count-1]
	}
	return nil
}

func (store *Store) getShardList(isSystem bool) *shardList {
	if isSystem {
		return &store.systemShards
	}
	return &store.dataShards
}

func (store *Store) getRoutes(isSystem bool) *routing.Cache {
	if isSystem {
		return store.options.SystemRoutes
	}
	return store.options.Routes
}

// listStartingIn returns the shards whose start key is in span.
func (shards shardList) listStartingIn(span keyspan.Span) shardList {
	shards = shards[sort.Search(len(shards), func(index int) bool { return bytes.Compare(shards[index].span.Start, span.Start) >= 0 }):]
	return shards[:sort.Search(len(shards), func(index int) bool { return !span.EndsAfter(shards[index].span.Start) })]
}

// listOverlaps returns the other shards of the descriptor's key space that overlap it. It examines all of them, because any number
// of newer children can follow a parent that lags behind a merge.
func (store *Store) listOverlaps(descriptor *pb.ShardDescriptor) (overlaps []*localShard) {
	span := descriptor.GetKeySpan()
	for _, local := range *store.getShardList(descriptor.GetShardID().IsSystem()) {
		if local.id != descriptor.GetShardID() && local.span.Overlaps(span) {
			overlaps = append(overlaps, local)
		}
	}
	return overlaps
}

// unlistShard makes the keys of local available to other shards. Its ID stays reserved until releaseShard.
func (store *Store) unlistShard(local *localShard) {
	shards := store.getShardList(local.id.IsSystem())
	*shards = slices.DeleteFunc(slices.Clone(*shards), func(other *localShard) bool { return other == local })
}

// FindShardIn returns the system shard or the data shard whose local replica contains key, or zero.
func (store *Store) FindShardIn(isSystem bool, key []byte) identity.ShardID {
	if local := store.getShardList(isSystem).findShard(key); local.isRunning() {
		return local.id
	}
	return 0
}
