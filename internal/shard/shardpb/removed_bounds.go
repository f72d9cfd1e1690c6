package shardpb

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// maxRemovedBoundCount is part of the replicated format.
const maxRemovedBoundCount = 32

// ImpliesBound reports whether every purge that waits for other waits at least as long for bound.
func (bound *RemovedBound) ImpliesBound(other *RemovedBound) bool {
	return bound.PurgeTimestamp <= other.PurgeTimestamp && bound.Timestamp >= other.Timestamp
}

// JoinRemovedBounds returns at most maxRemovedBoundCount entries that imply those of lists. They ascend in both fields.
func JoinRemovedBounds(lists ...[]*RemovedBound) (joined []*RemovedBound) {
	bounds := slices.Concat(lists...)
	slices.SortFunc(bounds, func(left, right *RemovedBound) int {
		return cmp.Or(cmp.Compare(left.PurgeTimestamp, right.PurgeTimestamp), cmp.Compare(right.Timestamp, left.Timestamp))
	})
	for _, bound := range bounds {
		if len(joined) == 0 || !joined[len(joined)-1].ImpliesBound(bound) {
			joined = append(joined, bound)
		}
	}
	for len(joined) > maxRemovedBoundCount {
		closest := 0
		for index := range len(joined) - 1 {
			if joined[index+1].Timestamp-joined[index].Timestamp < joined[closest+1].Timestamp-joined[closest].Timestamp {
				closest = index
			}
		}
		combined := proto.CloneOf(joined[closest+1])
		combined.PurgeTimestamp = joined[closest].PurgeTimestamp
		joined = slices.Replace(joined, closest, closest+2, combined)
	}
	return joined
}
