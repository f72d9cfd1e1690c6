package coordinator

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxConcurrentVisits limits the shards that one fan-out waits for at a time.
const maxConcurrentVisits = 1024

// keySet is the keys of an operation.
type keySet interface {
	// findFirstKey returns the lowest key of the set in region, which is not empty.
	findFirstKey(region keyspan.Span) (key []byte, isFound bool)
}

// spanSet is a sorted list of disjoint, non-empty spans.
type spanSet []keyspan.Span

// newSpanSet returns the union of spans, which it reorders.
func newSpanSet(spans []keyspan.Span) spanSet {
	slices.SortFunc(spans, func(left, right keyspan.Span) int { return bytes.Compare(left.Start, right.Start) })
	merged := spans[:0]
	for _, span := range spans {
		if len(merged) == 0 || !merged[len(merged)-1].EndsAfter(span.Start) {
			merged = append(merged, span)
		} else if last := &merged[len(merged)-1]; !last.ContainsSpan(span) {
			last.End = span.End
		}
	}
	return merged
}

func convertSpans(spans []*pb.Span) spanSet {
	converted := make([]keyspan.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.GetKeySpan()
	}
	return newSpanSet(converted)
}

// findOverlapping returns the whole spans that overlap region, which is not empty.
func (set spanSet) findOverlapping(region keyspan.Span) spanSet {
	set = set[sort.Search(len(set), func(index int) bool { return set[index].EndsAfter(region.Start) }):]
	return set[:sort.Search(len(set), func(index int) bool { return !region.EndsAfter(set[index].Start) })]
}

func (set spanSet) findFirstKey(region keyspan.Span) (key []byte, isFound bool) {
	overlapping := set.findOverlapping(region)
	if len(overlapping) == 0 {
		return nil, false
	}
	return overlapping[0].Intersect(region).Start, true
}

// shardVisitor runs an operation on the shard that holds key. The response tells how far that
// shard reaches.
type shardVisitor func(key []byte, done func(*coordinatorpb.ShardResponse))

// fanOut visits every shard that holds a key of a set, and takes the highest timestamp. It plans
// by the cached routes, and continues by the span that each visit really covered, so a split at
// any moment leaves no key out. A shard may be visited twice.
type fanOut struct {
	job   *job
	keys  keySet
	visit func(planned keyspan.Span, done func(*coordinatorpb.ShardResponse))
	done  func(highest hlc.Timestamp, failure *pb.Error)
	// regions are the spans that are neither covered nor being visited.
	regions                     []keyspan.Span
	activeCount, maxActiveCount int
	highest                     hlc.Timestamp
	isDone                      bool
}

// visitShards runs a fan-out over the keys in regions. done runs once, at the first failure or
// after the last visit.
func (job *job) visitShards(keys keySet, regions []keyspan.Span, visit shardVisitor, done func(hlc.Timestamp, *pb.Error)) {
	visitStart := func(planned keyspan.Span, done func(*coordinatorpb.ShardResponse)) { visit(planned.Start, done) }
	(&fanOut{job: job, keys: keys, regions: regions, visit: visitStart, maxActiveCount: maxConcurrentVisits, done: done}).advance()
}

// listAllKeys returns the regions of a fan-out that skips nothing.
func listAllKeys() []keyspan.Span { return []keyspan.Span{{}} }

func (fanOut *fanOut) advance() {
	for !fanOut.isDone && len(fanOut.regions) > 0 && fanOut.activeCount < fanOut.maxActiveCount {
		region := fanOut.regions[len(fanOut.regions)-1]
		fanOut.regions = fanOut.regions[:len(fanOut.regions)-1]
		var isFound bool
		if region.Start, isFound = fanOut.keys.findFirstKey(region); !isFound {
			continue
		}
		planned := fanOut.job.getRoutes().FindEdge(region, false).Span
		fanOut.addRemainder(region, planned.End)
		fanOut.activeCount++
		fanOut.visit(planned, func(response *coordinatorpb.ShardResponse) {
			fanOut.activeCount--
			if response.Error != nil {
				fanOut.finish(response.Error)
				return
			}
			fanOut.highest = max(fanOut.highest, hlc.Timestamp(response.Timestamp))
			fanOut.addRemainder(planned, response.CoveredEnd)
			fanOut.advance()
		})
	}
	if fanOut.activeCount == 0 {
		fanOut.finish(nil)
	}
}

// addRemainder queues the part of region from coveredEnd on.
func (fanOut *fanOut) addRemainder(region keyspan.Span, coveredEnd []byte) {
	if len(coveredEnd) > 0 && region.EndsAfter(coveredEnd) {
		fanOut.regions = append(fanOut.regions, keyspan.Span{Start: coveredEnd, End: region.End})
	}
}

func (fanOut *fanOut) finish(failure *pb.Error) {
	if !fanOut.isDone {
		fanOut.isDone = true
		fanOut.done(fanOut.highest, failure)
	}
}
