// Package requestsample samples a shard's requests, to find the key at which a split divides its load.
package requestsample

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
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
	// A write that weighs several sampleIntervals is that many samples, up to maxSamplesPerRequest.
	maxSamplesPerRequest = 4
)

// Each of these counts as much as one request.
const rowsPerRequest, writtenBytesPerRequest, readBytesPerRequest = 4, 4 << 10, 16 << 10

// requestExtent holds the lowest and the highest key that a request names.
type requestExtent struct {
	lowest, highest []byte
	// sequence is the request's position among the shard's.
	sequence uint64
	isWrite  bool
}

// Sampler counts a shard's requests and remembers the extents of some.
type Sampler struct {
	requestCount uint64
	// extraRowCount counts the mutations after the first of each request.
	extraRowCount, writtenBytes uint64
	extents                     []requestExtent
	largeSampleCount            uint64
}

// RecordRequest counts request, whose routing key is key.
func (sampler *Sampler) RecordRequest(key []byte, request *pb.Request) {
	previousCount := sampler.GetWeightedRequestCount(0)
	for index, mutation := range request.Write.GetMutations() {
		sampler.extraRowCount += uint64(min(index, 1))
		sampler.writtenBytes += uint64(len(mutation.Value))
	}
	sampler.requestCount++
	switch weight := sampler.GetWeightedRequestCount(0) - previousCount; {
	case weight >= sampleInterval: // A shard can be busy with a few of these per second.
		for range min(weight/sampleInterval, maxSamplesPerRequest) {
			sampler.addSample(sampler.largeSampleCount, key, request)
			sampler.largeSampleCount++
		}
	case sampler.requestCount <= unsampledRequestCount:
	case len(sampler.extents) < sampleCount || sampler.requestCount%sampleInterval == 0:
		sampler.addSample(sampler.requestCount/sampleInterval, key, request)
	}
}

// addSample replaces the sample at index, modulo sampleCount, once there are that many.
func (sampler *Sampler) addSample(index uint64, key []byte, request *pb.Request) {
	if len(sampler.extents) < sampleCount {
		index, sampler.extents = uint64(len(sampler.extents)), append(sampler.extents, requestExtent{})
	}
	sample := &sampler.extents[index%sampleCount]
	sample.sequence, sample.isWrite = sampler.requestCount, request.Write != nil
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

// FindSplitKey returns a key that divides the recent requests, or nil if there is none or too few were sampled.
// It considers the shortest separator before each sample. It prefers an even split, and
// then a short key, which is normally the boundary of a tenant or channel.
func (sampler *Sampler) FindSplitKey() (best []byte) {
	if len(sampler.extents) < sampleCount {
		return nil
	}
	extents := slices.SortedFunc(slices.Values(sampler.extents),
		func(left, right requestExtent) int { return bytes.Compare(left.lowest, right.lowest) })
	var bestSideCount int
	for index := minSideSampleCount; index <= len(extents)-minSideSampleCount; index++ {
		key := findSeparator(extents[index-1].lowest, extents[index].lowest)
		sideCount := min(index, len(extents)-index, evenSideSampleCount)
		if key != nil && !sampler.dividesRequests(key) && (sideCount > bestSideCount || (sideCount == bestSideCount && len(key) < len(best))) {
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
func (sampler *Sampler) dividesRequests(key []byte) bool {
	return sampler.hasManySamples(func(extent requestExtent) bool { return extent.isDividedBy(key) })
}

// DividesKeyGroups is dividesRequests, but also counts a write whose keys share a prefix of key. That prefix is typically a channel, whose
// writes only append, but whose reads would cross shards. The samples may have no reads, as during a backfill.
func (sampler *Sampler) DividesKeyGroups(key []byte) bool {
	return sampler.hasManySamples(func(extent requestExtent) bool {
		separator := findSeparator(extent.lowest, extent.highest)
		if !extent.isWrite || len(separator) <= 1 {
			return extent.isDividedBy(key)
		}
		return len(key) >= len(separator) && bytes.HasPrefix(key, separator[:len(separator)-1])
	})
}

func (extent requestExtent) isDividedBy(key []byte) bool {
	return bytes.Compare(extent.lowest, key) < 0 && bytes.Compare(extent.highest, key) >= 0
}

func (sampler *Sampler) hasManySamples(isCounted func(requestExtent) bool) bool {
	count := 0
	for _, extent := range sampler.extents {
		if isCounted(extent) {
			count++
		}
	}
	return count*sampleCount > maxDividedSampleCount*len(sampler.extents)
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

// GetRequestCount returns the number of recorded requests.
func (sampler *Sampler) GetRequestCount() uint64 { return sampler.requestCount }

// GetWeightedRequestCount adds the rows and bytes of the recorded writes, and readBytes of results, to the number of requests.
func (sampler *Sampler) GetWeightedRequestCount(readBytes uint64) uint64 {
	return sampler.requestCount + sampler.extraRowCount/rowsPerRequest + sampler.writtenBytes/writtenBytesPerRequest +
		readBytes/readBytesPerRequest
}

// ClearSamples keeps only the count, as after a split.
func (sampler *Sampler) ClearSamples() { sampler.extents = nil }
