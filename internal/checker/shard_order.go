package checker

import (
	"slices"
	"sort"
)

// checkShardOrder requires that a write commits above each write that was acknowledged, or returned by a read,
// before it began, if the two have a shard in common. Their keys may differ.
func (checker *Checker) checkShardOrder(history History) {
	if history.ShardStarts == nil {
		return
	}
	observations := findObservations(history.Reads)
	knownByShard := map[int][]observation{}
	for _, write := range history.Writes {
		known := findFirstObservation(observations, &write)
		if write.Outcome == OutcomeAcknowledged && write.EndTime <= known.endTime {
			known = observation{write.EndTime, write.Commit}
		}
		for _, shardIndex := range write.listShardIndexes(history.ShardStarts) {
			knownByShard[shardIndex] = append(knownByShard[shardIndex], known)
		}
	}
	for _, write := range history.Writes {
		if write.Outcome != OutcomeAcknowledged {
			continue
		}
		isInverted := func(known observation) bool { return known.endTime < write.StartTime && write.Commit <= known.commit }
		for _, shardIndex := range write.listShardIndexes(history.ShardStarts) {
			if index := slices.IndexFunc(knownByShard[shardIndex], isInverted); index >= 0 {
				known := knownByShard[shardIndex][index]
				checker.reportViolation(KindTimestampOrder,
					"a write begun at %v has timestamp %d, but the write at %d on one of its shards was known at %v",
					write.StartTime, write.Commit, known.commit, known.endTime)
				break
			}
		}
	}
}

// listShardIndexes returns, for each key of the write, the number of shardStarts at or below it.
func (write *Write) listShardIndexes(shardStarts []string) (indexes []int) {
	findIndex := func(key string) int {
		return sort.Search(len(shardStarts), func(index int) bool { return shardStarts[index] > key })
	}
	for _, mutation := range write.Mutations {
		indexes = append(indexes, findIndex(mutation.Key))
	}
	for _, span := range write.RangeDeletes {
		index := findIndex(span.Start)
		for indexes = append(indexes, index); index < len(shardStarts) && span.containsKey(shardStarts[index]); index++ {
			indexes = append(indexes, index+1)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
