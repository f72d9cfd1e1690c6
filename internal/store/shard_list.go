package store

import (
	"bytes"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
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

// listOverlaps returns the other shards of the descriptor's key space that start in its span, or directly precede and overlap it.
func (store *Store) listOverlaps(descriptor *pb.ShardDescriptor) (overlaps []*localShard) {
	shards, span := *store.getShardList(descriptor.GetShardID().IsSystem()), descriptor.GetKeySpan()
	first := sort.Search(len(shards), func(index int) bool { return bytes.Compare(shards[index].span.Start, span.Start) >= 0 })
	for _, local := range shards[max(first-1, 0):] {
		if !span.EndsAfter(local.span.Start) {
			break
		}
		if local.id != descriptor.GetShardID() && local.span.Overlaps(span) {
			overlaps = append(overlaps, local)
		}
	}
	return overlaps
}

// FindShardIn returns the system shard or the data shard whose local replica contains key, or zero.
func (store *Store) FindShardIn(isSystem bool, key []byte) identity.ShardID {
	if local := store.getShardList(isSystem).findShard(key); local.isRunning() {
		return local.id
	}
	return 0
}
