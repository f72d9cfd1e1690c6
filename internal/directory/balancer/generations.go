package balancer

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/store"
)

// newShardTime is how long after a split or a move an idle shard may still go to its primary.
const newShardTime = time.Minute

type generationRecord struct {
	generation uint64
	newEndTime time.Duration
}

// generationLog remembers when the descriptors of the node's replicas last changed. Those at the node's start count as old.
type generationLog struct {
	records map[identity.ShardID]generationRecord
}

func (log *generationLog) observeReplicas(replicas []store.ReplicaInfo, now time.Duration) {
	records := make(map[identity.ShardID]generationRecord, len(replicas))
	for index := range replicas {
		descriptor := replicas[index].Descriptor
		record, isKnown := log.records[descriptor.GetShardID()]
		if log.records != nil && (!isKnown || record.generation != descriptor.Generation) {
			record.newEndTime = now + newShardTime
		}
		record.generation = descriptor.Generation
		records[descriptor.GetShardID()] = record
	}
	log.records = records
}

func (log *generationLog) isNew(shardID identity.ShardID, now time.Duration) bool {
	return now < log.records[shardID].newEndTime
}
