package shard

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A plan has no keys of a gap, so after a merge the gap applies to both shards. The merge therefore names the purges that have keys
// of only the other shard. That is a fact of their receipts, whichever log was lost. Any purge that is not named stays in doubt.

// MaxForeignPurgeCount bounds the named purges of all gaps of one side of a merge.
const MaxForeignPurgeCount = 4096

// AddForeignPurges returns the gaps of the target and of the source of finish, each with the purges of only the other.
func AddForeignPurges(target, source LogGaps, finish *shardpb.MergeStep) (_, _ LogGaps) {
	return target.addForeignPurges(finish.SourcePurgeIds, source), source.addForeignPurges(finish.TargetPurgeIds, target)
}

// addForeignPurges skips the gaps that both shards have.
func (gaps LogGaps) addForeignPurges(purgeIDs []string, other LogGaps) LogGaps {
	gaps, freeCount := slices.Clone(gaps), MaxForeignPurgeCount
	for _, gap := range gaps {
		freeCount -= len(gap.ForeignPurgeIds)
	}
	for index, gap := range gaps {
		added := slices.DeleteFunc(slices.Clone(purgeIDs), func(purgeID string) bool {
			commit, _ := shardpb.ParsePurgeID(purgeID)
			return !gap.ContainsTimestamp(uint64(commit))
		})
		added = added[:max(min(len(added), freeCount), 0)]
		if len(added) > 0 && !slices.ContainsFunc(other, func(shared *shardpb.LogGap) bool { return proto.Equal(shared, gap) }) {
			gaps[index], freeCount = proto.CloneOf(gap), freeCount-len(added)
			gaps[index].ForeignPurgeIds = slices.Compact(slices.Sorted(slices.Values(append(added, gap.ForeignPurgeIds...))))
		}
	}
	return gaps
}

func isForeignPurge(gap *shardpb.LogGap, idSuffix string, commitTimestamp uint64) bool {
	_, isFound := slices.BinarySearch(gap.ForeignPurgeIds, fmt.Sprintf("%016x-%s", commitTimestamp, idSuffix))
	return isFound
}
