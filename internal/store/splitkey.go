package store

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// The first sampleCount requests are sampled, and then one in sampleInterval replaces the oldest.
	sampleInterval = 31
	sampleCount    = 128
	// A split by load leaves at least minSideSampleCount samples on each side, and divides at most
	// maxDividedSampleCount: a divided write needs two-phase commit.
	minSideSampleCount    = sampleCount / 5
	maxDividedSampleCount = sampleCount / 16
	// Among equally good keys, one that leaves this many samples on each side is preferred.
	evenSideSampleCount = sampleCount * 2 / 5
	// A shard that gets few requests keeps no samples.
	unsampledRequestCount = 256
)

// requestExtent holds the lowest and the highest key that a request names.
type requestExtent struct {
	lowest, highest []byte
	// sequence is the request's position among the shard's.
	sequence uint64
}

// loadSamples counts a shard's requests and remembers the extents of some.
type loadSamples struct {
	requestCount uint64
	extents      []requestExtent
}

// recordRequest counts request, whose routing key is key.
func (load *loadSamples) recordRequest(key []byte, request *pb.Request) {
	var sample *requestExtent
	switch load.requestCount++; {
	case load.requestCount <= unsampledRequestCount:
		return
	case len(load.extents) < sampleCount:
		load.extents = append(load.extents, requestExtent{})
		sample = &load.extents[len(load.extents)-1]
	case load.requestCount%sampleInterval == 0:
		sample = &load.extents[load.requestCount/sampleInterval%sampleCount]
	default:
		return
	}
	sample.sequence = load.requestCount
	highest := key
	for _, mutation := range request.Write.GetMutations() {
		if bytes.Compare(mutation.Key, highest) > 0 {
			highest = mutation.Key
		}
	}
	if end := request.Scan.GetSpan().GetEnd(); len(end) > 0 {
		highest = end
	}
	sample.lowest, sample.highest = append(sample.lowest[:0], key...), append(sample.highest[:0], highest...)
}

// GetLoadSplitKey returns a key that divides the shard's recent requests, or nil if there is none
// or too few requests were sampled.
func (store *Store) GetLoadSplitKey(id identity.ShardID) []byte {
	local := store.shardsByID[id]
	if local == nil || len(local.load.extents) < sampleCount {
		return nil
	}
	if key := local.load.findSplitKey(); local.span.ContainsKey(key) {
		return bytes.Clone(key)
	}
	return nil
}

// findSplitKey considers the shortest separator before each sample. It prefers an even split, and
// then a short key, which is normally the boundary of a tenant or channel.
func (load *loadSamples) findSplitKey() (best []byte) {
	extents := slices.SortedFunc(slices.Values(load.extents), func(left, right requestExtent) int { return bytes.Compare(left.lowest, right.lowest) })
	var bestSideCount int
	for index := minSideSampleCount; index <= len(extents)-minSideSampleCount; index++ {
		key := findSeparator(extents[index-1].lowest, extents[index].lowest)
		sideCount := min(index, len(extents)-index, evenSideSampleCount)
		if key != nil && !load.dividesRequests(key) && (sideCount > bestSideCount || (sideCount == bestSideCount && len(key) < len(best))) {
			best, bestSideCount = key, sideCount
		}
	}
	// Ascending keys divide evenly in hindsight, but the latest requests, like all future ones, are on one side.
	slices.SortFunc(extents, func(left, right requestExtent) int { return cmp.Compare(right.sequence, left.sequence) })
	isBelow := func(extent requestExtent) bool { return bytes.Compare(extent.lowest, best) < 0 }
	isOnOtherSide := func(extent requestExtent) bool { return isBelow(extent) != isBelow(extents[0]) }
	if !slices.ContainsFunc(extents[:minSideSampleCount], isOnOtherSide) {
		return nil
	}
	return best
}

// dividesRequests reports whether a split at key would make many recent requests cross shards.
func (load *loadSamples) dividesRequests(key []byte) bool {
	dividedCount := 0
	for _, extent := range load.extents {
		if bytes.Compare(extent.lowest, key) < 0 && bytes.Compare(extent.highest, key) >= 0 {
			dividedCount++
		}
	}
	return dividedCount*sampleCount > maxDividedSampleCount*len(load.extents)
}

// DividesRequests reports whether a split of the shard at key would make many of its recent
// requests cross shards.
func (store *Store) DividesRequests(id identity.ShardID, key []byte) bool {
	local := store.shardsByID[id]
	return local != nil && local.load.dividesRequests(key)
}

// findSeparator returns the shortest prefix of upper that is above lower, or nil if they are equal.
func findSeparator(lower, upper []byte) []byte {
	for index := range upper {
		if index == len(lower) || lower[index] != upper[index] {
			return upper[:index+1]
		}
	}
	return nil
}

// FindSplitKey calls done with a key that halves the shard's bytes, or nil if there is none.
func (store *Store) FindSplitKey(id identity.ShardID, done func(key []byte)) {
	if target, _ := store.findReplica(id); target != nil {
		done(target.GetMachine().GetTree().FindSplitKey())
	} else {
		done(nil)
	}
}
