package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

const (
	// The delay between two orders for one source doubles from orderRepeatDelay, up to maxMergeRetryDelay.
	maxMergeRetryDelay = time.Hour
	// After maxBlockingAttemptCount orders, the rest of a source's group no longer waits for it: a hold, say, refuses the merge.
	maxBlockingAttemptCount = 8
)

// mergeAttempt is the latest order to merge one source.
type mergeAttempt struct {
	targetID identity.ShardID
	count    int
	// The target counts as merging until reportTime, when its leader has reported that itself.
	reportTime, retryTime time.Duration
}

// mergeAttempts has the orders of a consolidation, by source.
type mergeAttempts map[identity.ShardID]mergeAttempt

// listUnreportedTargets returns the targets of the recent orders.
func (attempts mergeAttempts) listUnreportedTargets(now time.Duration) map[identity.ShardID]bool {
	targetIDs := map[identity.ShardID]bool{}
	for _, attempt := range attempts {
		if now < attempt.reportTime {
			targetIDs[attempt.targetID] = true
		}
	}
	return targetIDs
}

// describeSource sets the fields of shard that say whether it may be the source of a merge.
func (attempts mergeAttempts) describeSource(shard *placement.Shard, usage *directorypb.ShardUsage, now time.Duration) {
	attempt := attempts[shard.Descriptor.GetShardID()]
	shard.IsMergeDelayed = now < attempt.retryTime || usage.GetIsMerging()
	shard.HasLegacyBound = usage.GetHasLegacyBound() && (!shard.IsMergeDelayed || attempt.count < maxBlockingAttemptCount)
}

// orderMerge asks the leader of the source to offer it. The next reports and descriptors show the result.
func (mover *mover) orderMerge(merge placement.Merge, now time.Duration) {
	sourceID := merge.Source.Descriptor.GetShardID()
	if mover.catalog.GetShard(sourceID) != merge.Source.Descriptor {
		return
	}
	count := mover.mergeAttempts[sourceID].count
	mover.mergeAttempts[sourceID] = mergeAttempt{
		targetID: merge.Target.Descriptor.GetShardID(), count: count + 1, reportTime: now + orderRepeatDelay,
		retryTime: now + min(orderRepeatDelay<<min(count, 20), maxMergeRetryDelay),
	}
	mover.sendOrder(merge.Source.Descriptor, &directorypb.ShardOrder{Consolidates: true})
}
