package service

import (
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
)

// deleteReplacedShards deletes the rows of the shards that the transaction's descriptors have replaced.
func (transaction *transaction) deleteReplacedShards() {
	isReplaced := map[identity.ShardID]bool{}
	for _, record := range transaction.records {
		if record.Shard.GetMergeGeneration() == 0 {
			continue
		}
		for _, id := range transaction.catalog.ListReplacedShards(record.Shard) {
			isReplaced[id] = true
		}
		for _, other := range transaction.records {
			if other.Shard != nil && record.Shard.HasReplaced(other.Shard) {
				isReplaced[other.Shard.GetShardID()] = true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(isReplaced)) {
		delete(transaction.records, catalog.GetShardKey(id))
		transaction.deletedKeys = append(transaction.deletedKeys, catalog.GetShardKey(id))
	}
}

// forgetShard drops what the service knows of a shard that the catalog has removed.
func (service *Service) forgetShard(id identity.ShardID) {
	service.hints.Remove(id)
	delete(service.usages, id)
	delete(service.mover.moves, id)
	delete(service.mover.mergeAttempts, id)
}
