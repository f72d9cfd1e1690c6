// Package routing decides where a request goes, when it is retried, and what its failure means.
// The Go client, the coordinator and the directory share it. Nothing here locks, blocks or reads the system clock.
package routing

import (
	"bytes"
	"iter"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Segment is a span with the newest known route of its keys. After a split of which only one
// side is known, the other side keeps the parent's route, whose replicas can name the new one.
// A newer route joins the segments that it covers, so a segment is always a union of whole shards.
type Segment struct {
	Span keyspan.Span
	// Route is nil if no route is known.
	Route *pb.Route
}

// Cache maps keys to routes. Routes are immutable: a key's route is replaced, so that a pointer
// comparison detects a change. Lookups may run concurrently with each other, but not with Update.
type Cache struct {
	// segments cover every key, and are indexed by their start keys.
	segments *btree.Map[string, Segment]
}

// NewCache returns a cache without routes.
func NewCache() *Cache {
	cache := &Cache{segments: &btree.Map[string, Segment]{}}
	cache.putSegment(Segment{})
	return cache
}

// Clone takes constant time, and counts as an Update. The two caches may then be used concurrently.
func (cache *Cache) Clone() *Cache { return &Cache{segments: cache.segments.Copy()} }

// CountSegments returns the number of segments, with or without a route.
func (cache *Cache) CountSegments() int { return cache.segments.Len() }

// convertKey shares the memory of key, which must not change while the result is in use.
func convertKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func (cache *Cache) putSegment(segment Segment) {
	cache.segments.Set(convertKey(segment.Span.Start), segment)
}

// Find returns the route of key, or nil.
func (cache *Cache) Find(key []byte) *pb.Route { return cache.FindSegment(key).Route }

// FindSegment returns the segment that contains key.
func (cache *Cache) FindSegment(key []byte) (found Segment) {
	cache.segments.Descend(convertKey(key), func(_ string, segment Segment) bool {
		found = segment
		return false
	})
	return found
}

// findLastSegment returns the highest segment that overlaps a non-empty span.
func (cache *Cache) findLastSegment(span keyspan.Span) (found Segment) {
	if span.IsUnbounded() {
		_, found, _ = cache.segments.Max()
		return found
	}
	cache.segments.Descend(convertKey(span.End), func(_ string, segment Segment) bool {
		found = segment
		return !span.EndsAfter(segment.Span.Start)
	})
	return found
}

// WidenSpan returns the union of the segments that overlap a non-empty span.
func (cache *Cache) WidenSpan(span keyspan.Span) keyspan.Span {
	return keyspan.Span{Start: cache.FindSegment(span.Start).Span.Start, End: cache.findLastSegment(span).Span.End}
}

// FindEdge returns the part of a non-empty span that a scan reads first: the part in its lowest
// segment, or in its highest one if reverse is set.
func (cache *Cache) FindEdge(span keyspan.Span, reverse bool) Segment {
	var segment Segment
	if reverse {
		segment = cache.findLastSegment(span)
	} else {
		segment = cache.FindSegment(span.Start)
	}
	segment.Span = segment.Span.Intersect(span)
	return segment
}

// GetRemainingSpan returns what a scan has left of span after a page of edge, which FindEdge
// returned for it. unread is the page's remaining span. It returns nil if nothing is left.
func GetRemainingSpan(span, edge keyspan.Span, unread *pb.Span, reverse bool) *pb.Span {
	switch {
	case unread == nil && edge.Equal(span):
		return nil
	case unread == nil && reverse:
		span.End = edge.Start
	case unread == nil:
		span.Start = edge.End
	case reverse:
		span.End = unread.End
	default:
		span.Start = unread.Start
	}
	return pb.NewSpan(span)
}

// IterateSegments yields the whole segments that overlap a non-empty span, in order. The cache must not change meanwhile.
func (cache *Cache) IterateSegments(span keyspan.Span) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		cache.segments.Ascend(convertKey(cache.FindSegment(span.Start).Span.Start), func(_ string, segment Segment) bool {
			return span.EndsAfter(segment.Span.Start) && yield(segment)
		})
	}
}

// IterateSegmentsBackward is IterateSegments in reverse order.
func (cache *Cache) IterateSegmentsBackward(span keyspan.Span) iter.Seq[Segment] {
	return func(yield func(Segment) bool) {
		cache.segments.Descend(convertKey(cache.findLastSegment(span).Span.Start), func(_ string, segment Segment) bool {
			return segment.Span.EndsAfter(span.Start) && yield(segment)
		})
	}
}

// ContainsSegment reports whether predicate holds for a segment that overlaps a non-empty span.
func (cache *Cache) ContainsSegment(span keyspan.Span, predicate func(Segment) bool) bool {
	for segment := range cache.IterateSegments(span) {
		if predicate(segment) {
			return true
		}
	}
	return false
}

// GetSegments returns the result of IterateSegments in a new slice.
func (cache *Cache) GetSegments(span keyspan.Span) []Segment {
	return slices.Collect(cache.IterateSegments(span))
}

// List returns the known routes of a non-empty span, in key order.
func (cache *Cache) List(span keyspan.Span) []*pb.Route {
	return listRoutes(cache.IterateSegments(span))
}

func listRoutes(segments iter.Seq[Segment]) (routes []*pb.Route) {
	for segment := range segments {
		if segment.Route != nil {
			routes = append(routes, segment.Route)
		}
	}
	return routes
}

// ListEnds is List for the first count and the last count segments of span.
func (cache *Cache) ListEnds(span keyspan.Span, count int) []*pb.Route {
	var first, last []Segment
	for segment := range cache.IterateSegments(span) {
		if first = append(first, segment); len(first) == count {
			break
		}
	}
	for segment := range cache.IterateSegmentsBackward(span) {
		if len(last) == count || bytes.Compare(segment.Span.Start, first[len(first)-1].Span.Start) <= 0 {
			break
		}
		last = append(last, segment)
	}
	slices.Reverse(last)
	return listRoutes(slices.Values(append(first, last...)))
}

// UpdateAll calls Update for each route, and reports whether the cache changed.
func (cache *Cache) UpdateAll(routes []*pb.Route) bool {
	hasChanged := false
	for _, route := range routes {
		hasChanged = cache.Update(route) || hasChanged
	}
	return hasChanged
}

// Update keeps the descriptor with the latest generation for each key of route, and the leader
// hint with the highest term. The order of updates does not matter for descriptors. It retains
// route, and reports whether the cache changed.
func (cache *Cache) Update(route *pb.Route) bool {
	span := route.GetShard().GetKeySpan()
	if route.GetShard() == nil || span.IsEmpty() {
		return false
	}
	overlapping := []Segment{cache.FindSegment(span.Start)}
	if !overlapping[0].Span.ContainsSpan(span) {
		overlapping = cache.GetSegments(span)
	}
	if !slices.ContainsFunc(overlapping, func(old Segment) bool { return cache.mergeRoutes(old.Route, route) != old.Route }) {
		return false
	}
	replacements := make([]Segment, 0, 3)
	for _, old := range overlapping {
		merged := cache.mergeRoutes(old.Route, route)
		if merged.GetShard() == old.Route.GetShard() {
			replacements = append(replacements, Segment{Span: old.Span, Route: merged})
			continue
		}
		inside := old.Span.Intersect(span)
		if !bytes.Equal(old.Span.Start, inside.Start) {
			replacements = append(replacements, Segment{Span: keyspan.Span{Start: old.Span.Start, End: inside.Start}, Route: old.Route})
		}
		if last := len(replacements) - 1; last >= 0 && replacements[last].Route.GetShard() == merged.Shard {
			replacements[last].Span.End = inside.End
		} else {
			replacements = append(replacements, Segment{Span: inside, Route: merged})
		}
		if !bytes.Equal(old.Span.End, inside.End) {
			replacements = append(replacements, Segment{Span: keyspan.Span{Start: inside.End, End: old.Span.End}, Route: old.Route})
		}
	}
	for _, old := range overlapping[1:] { // The first replacement starts where the first one does.
		cache.segments.Delete(convertKey(old.Span.Start))
	}
	for _, replacement := range replacements {
		cache.putSegment(replacement)
	}
	return true
}

// mergeRoutes combines two overlapping routes. It returns old if update adds nothing.
func (cache *Cache) mergeRoutes(old, update *pb.Route) *pb.Route {
	if old == nil {
		return update
	}
	hasNewerDescriptor := update.Shard.Generation > old.Shard.Generation
	// A term has one leader, but the old hint may name the target of a transfer that lost that term.
	hasNewerHint := update.Term > old.Term || (update.Term == old.Term && update.LeaderNodeId != 0 && update.LeaderNodeId != old.LeaderNodeId)
	switch {
	case old.Shard.Id != update.Shard.Id || hasNewerDescriptor == hasNewerHint:
		if hasNewerDescriptor {
			return update
		}
		return old
	case hasNewerDescriptor:
		return &pb.Route{Shard: update.Shard, LeaderNodeId: old.LeaderNodeId, Term: old.Term}
	default:
		return &pb.Route{Shard: old.Shard, LeaderNodeId: update.LeaderNodeId, Term: update.Term}
	}
}
