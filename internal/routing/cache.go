// Package routing decides where a request goes, when it is retried, and what its failure means.
// The Go client, the coordinator and the directory share it. Nothing here locks, blocks or reads the system clock.
package routing

import (
	"bytes"
	"slices"
	"sort"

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
	// segments are sorted and cover every key.
	segments []Segment
}

// NewCache returns a cache without routes.
func NewCache() *Cache { return &Cache{segments: []Segment{{}}} }

// Find returns the route of key, or nil.
func (cache *Cache) Find(key []byte) *pb.Route { return cache.FindSegment(key).Route }

// FindSegment returns the segment that contains key.
func (cache *Cache) FindSegment(key []byte) Segment { return cache.segments[cache.findIndex(key)] }

// FindEdge returns the part of a non-empty span that a scan reads first: the part in its lowest
// segment, or in its highest one if reverse is set.
func (cache *Cache) FindEdge(span keyspan.Span, reverse bool) Segment {
	var segment Segment
	if reverse {
		segment = cache.segments[cache.findEndIndex(span)-1]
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

// GetSegments returns the whole segments that overlap a non-empty span, in order. The slice is
// valid until the next Update.
func (cache *Cache) GetSegments(span keyspan.Span) []Segment {
	return cache.segments[cache.findIndex(span.Start):cache.findEndIndex(span)]
}

// List returns the known routes of a non-empty span, in key order.
func (cache *Cache) List(span keyspan.Span) []*pb.Route {
	var routes []*pb.Route
	for _, segment := range cache.GetSegments(span) {
		if segment.Route != nil {
			routes = append(routes, segment.Route)
		}
	}
	return routes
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
	first, end := cache.findIndex(span.Start), cache.findEndIndex(span)
	overlapping := cache.segments[first:end]
	if !slices.ContainsFunc(overlapping, func(old Segment) bool { return cache.mergeRoutes(old.Route, route) != old.Route }) {
		return false
	}
	var replacements []Segment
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
	cache.segments = slices.Replace(cache.segments, first, end, replacements...)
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

// findIndex returns the index of the segment that contains key.
func (cache *Cache) findIndex(key []byte) int {
	return sort.Search(len(cache.segments), func(index int) bool {
		return bytes.Compare(cache.segments[index].Span.Start, key) > 0
	}) - 1
}

// findEndIndex returns the index after the last segment that overlaps span.
func (cache *Cache) findEndIndex(span keyspan.Span) int {
	return sort.Search(len(cache.segments), func(index int) bool { return !span.EndsAfter(cache.segments[index].Span.Start) })
}
