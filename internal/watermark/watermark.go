// Package watermark describes, key by key, how far a set of files is erased.
package watermark

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Span is the watermark of a span of keys.
type Span struct {
	keyspan.Span
	Timestamp hlc.Timestamp
}

// Map gives each key a watermark: a timestamp at which no file holds a hidden or shadowed version of
// the key. It is immutable. The zero Map asserts nothing.
type Map struct {
	// Base is the watermark of the keys outside Lagging.
	Base hlc.Timestamp
	// Lagging is disjoint, in key order, and below Base.
	Lagging []Span
}

// MakeUnlimited returns the watermarks of no files.
func MakeUnlimited() Map { return Map{Base: hlc.MaxTimestamp} }

// listFrom returns the lagging spans that end after key.
func (marks Map) listFrom(key []byte) []Span {
	return marks.Lagging[sort.Search(len(marks.Lagging), func(index int) bool { return marks.Lagging[index].EndsAfter(key) }):]
}

func (marks Map) getAtKey(key []byte) hlc.Timestamp {
	if spans := marks.listFrom(key); len(spans) > 0 && spans[0].ContainsKey(key) {
		return spans[0].Timestamp
	}
	return marks.Base
}

// GetLowestIn returns the lowest watermark of the keys in span, which is not empty.
func (marks Map) GetLowestIn(span keyspan.Span) hlc.Timestamp {
	lowest := marks.Base
	for _, lagging := range marks.listFrom(span.Start) {
		if !span.EndsAfter(lagging.Start) {
			break
		}
		lowest = min(lowest, lagging.Timestamp)
	}
	return lowest
}

// GetHighestIn returns the highest watermark of the keys in span, which is not empty.
func (marks Map) GetHighestIn(span keyspan.Span) hlc.Timestamp {
	highest := marks.getAtKey(span.Start)
	for _, lagging := range marks.listFrom(span.Start) {
		if len(lagging.End) == 0 || !span.EndsAfter(lagging.End) {
			break
		}
		highest = max(highest, marks.getAtKey(lagging.End))
	}
	return highest
}

// GetLowest returns the lowest watermark of any key.
func (marks Map) GetLowest() hlc.Timestamp { return marks.GetLowestIn(keyspan.Span{}) }

// IsBelow reports whether some key has a lower watermark than in other.
func (marks Map) IsBelow(other Map) bool { return marks.GetLowestBelow(other) != hlc.MaxTimestamp }

// GetLowestBelow returns the lowest watermark of the keys that have a higher one in other, or MaxTimestamp.
func (marks Map) GetLowestBelow(other Map) hlc.Timestamp {
	lowest := hlc.MaxTimestamp
	for _, lagging := range marks.Lagging {
		if lagging.Timestamp < lowest && lagging.Timestamp < other.GetHighestIn(lagging.Span) {
			lowest = lagging.Timestamp
		}
	}
	if lowest < marks.Base || other.Base <= marks.Base { // The cost then follows only the spans of marks, which are those of one node.
		return lowest
	}
	for _, key := range listBounds(marks, other) {
		if marks.getAtKey(key) == marks.Base && marks.Base < other.getAtKey(key) {
			return marks.Base
		}
	}
	return lowest
}

// Coarsen returns a lower bound of marks in which no two lagging spans are adjacent.
func (marks Map) Coarsen() Map {
	result := Map{Base: marks.Base}
	for _, span := range marks.Lagging {
		if last := len(result.Lagging) - 1; last >= 0 && bytes.Equal(result.Lagging[last].End, span.Start) {
			result.Lagging[last].End, result.Lagging[last].Timestamp = span.End, min(result.Lagging[last].Timestamp, span.Timestamp)
		} else {
			result.Lagging = append(result.Lagging, span)
		}
	}
	return result
}

// Widen returns a lower bound of marks in which each lagging span is replaced by its result of widenSpan, which contains it.
func (marks Map) Widen(widenSpan func(keyspan.Span) keyspan.Span) Map {
	maps := []Map{{Base: marks.Base}}
	for _, span := range marks.Lagging {
		maps = append(maps, Map{Base: marks.Base, Lagging: []Span{{widenSpan(span.Span), span.Timestamp}}})
	}
	return ComputeMin(maps...)
}

// LowerSpan returns marks with at most timestamp for the keys of span.
func (marks Map) LowerSpan(span keyspan.Span, timestamp hlc.Timestamp) Map {
	return ComputeMin(marks, Map{Base: hlc.MaxTimestamp, Lagging: []Span{{span, timestamp}}})
}

// RaiseSpan returns marks with at least timestamp, which does not exceed the base, for the keys of span.
func (marks Map) RaiseSpan(span keyspan.Span, timestamp hlc.Timestamp) Map {
	return marks.RaiseSpans([]Span{{span, timestamp}})
}

// RaiseSpans is RaiseSpan for each of spans, with one pass over marks.
func (marks Map) RaiseSpans(spans []Span) Map {
	if len(spans) == 0 {
		return marks
	}
	return ComputeMax(marks, mapHighest(spans))
}

// mapHighest gives each key the highest timestamp of the spans that contain it, or zero. spans is not empty.
func mapHighest(spans []Span) Map {
	if len(spans) > 1 {
		return ComputeMax(mapHighest(spans[:len(spans)/2]), mapHighest(spans[len(spans)/2:]))
	}
	span := spans[0]
	inside := Map{Base: span.Timestamp}
	if len(span.Start) > 0 {
		inside.Lagging = append(inside.Lagging, Span{Span: keyspan.Span{End: span.Start}})
	}
	if len(span.End) > 0 {
		inside.Lagging = append(inside.Lagging, Span{Span: keyspan.Span{Start: span.End}})
	}
	return inside
}

// ListAbove returns, in key order, the spans in which marks exceed other, with their watermarks in marks.
func (marks Map) ListAbove(other Map) []Span {
	return combineMaps(marks, other, func(own, lower hlc.Timestamp) hlc.Timestamp {
		if own > lower {
			return own
		}
		return hlc.MaxTimestamp
	}).Lagging
}

// HasStepIn reports whether the watermarks differ within span, so that marks store a key of it other than its start.
func (marks Map) HasStepIn(span keyspan.Span) bool {
	return marks.GetLowestIn(span) < marks.GetHighestIn(span)
}

// ComputeMin returns each key's lowest watermark in maps.
func ComputeMin(maps ...Map) Map {
	switch len(maps) {
	case 0:
		return MakeUnlimited()
	case 1:
		return maps[0]
	}
	left, right := ComputeMin(maps[:len(maps)/2]...), ComputeMin(maps[len(maps)/2:]...)
	return combineMaps(left, right, func(first, second hlc.Timestamp) hlc.Timestamp { return min(first, second) })
}

// ComputeMax returns each key's higher watermark in left and right.
func ComputeMax(left, right Map) Map {
	return combineMaps(left, right, func(first, second hlc.Timestamp) hlc.Timestamp { return max(first, second) })
}

func combineMaps(left, right Map, combine func(hlc.Timestamp, hlc.Timestamp) hlc.Timestamp) Map {
	result := Map{Base: combine(left.Base, right.Base)}
	if len(left.Lagging)+len(right.Lagging) == 0 {
		return result
	}
	bounds := append(listBounds(left, right), nil)
	for index, start := range bounds[:len(bounds)-1] {
		timestamp, last := combine(left.getAtKey(start), right.getAtKey(start)), len(result.Lagging)-1
		switch {
		case timestamp == result.Base:
		case last >= 0 && result.Lagging[last].Timestamp == timestamp && bytes.Equal(result.Lagging[last].End, start):
			result.Lagging[last].End = bounds[index+1]
		default:
			result.Lagging = append(result.Lagging, Span{keyspan.Span{Start: start, End: bounds[index+1]}, timestamp})
		}
	}
	return result
}

// listBounds returns, in order, the empty key and each key at which left or right changes.
func listBounds(left, right Map) [][]byte {
	bounds := [][]byte{nil}
	for _, span := range slices.Concat(left.Lagging, right.Lagging) {
		bounds = append(bounds, span.Start, span.End)
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// Builder collects the watermarks of files.
type Builder struct {
	bound, base hlc.Timestamp
	lagging     []Span
	// OmitsPresumed disables AddPresumed, and HasPresumed records a call of it.
	OmitsPresumed, HasPresumed bool
}

// NewBuilder returns a builder that keeps only the spans whose watermark is below bound. The others
// lower the base, so a Map is one timestamp while no file is behind.
func NewBuilder(bound hlc.Timestamp) *Builder { return &Builder{bound: bound, base: hlc.MaxTimestamp} }

// IsLagging reports whether AddSpan limits timestamp to its span.
func (builder *Builder) IsLagging(timestamp hlc.Timestamp) bool { return timestamp < builder.bound }

// AddAllKeys adds a file that may hold any key.
func (builder *Builder) AddAllKeys(timestamp hlc.Timestamp) {
	builder.base = min(builder.base, timestamp)
}

// AddSpan adds a file that holds only keys of span, which is not empty.
func (builder *Builder) AddSpan(span keyspan.Span, timestamp hlc.Timestamp) {
	if builder.IsLagging(timestamp) {
		builder.lagging = append(builder.lagging, Span{span, timestamp})
	} else {
		builder.AddAllKeys(timestamp)
	}
}

// AddPresumed adds a damaged file that may hold any key, but is no evidence of an old disk: it delays only further erasure.
func (builder *Builder) AddPresumed(timestamp hlc.Timestamp) {
	if builder.HasPresumed = true; !builder.OmitsPresumed {
		builder.AddSpan(keyspan.Span{}, timestamp)
	}
}

// BuildMap returns a lower bound of what was added.
func (builder *Builder) BuildMap() Map {
	// The spans of different shards are disjoint, so a few maps hold all spans, however many shards lag.
	slices.SortFunc(builder.lagging, func(left, right Span) int { return bytes.Compare(left.Start, right.Start) })
	var layers []Map
	for _, span := range builder.lagging {
		index := slices.IndexFunc(layers, func(layer Map) bool { return !layer.Lagging[len(layer.Lagging)-1].EndsAfter(span.Start) })
		if index < 0 {
			index, layers = len(layers), append(layers, MakeUnlimited())
		}
		spans := layers[index].Lagging
		if last := len(spans) - 1; last >= 0 && spans[last].Timestamp == span.Timestamp && bytes.Equal(spans[last].End, span.Start) {
			spans[last].End = span.End
		} else {
			layers[index].Lagging = append(spans, span)
		}
	}
	return ComputeMin(Map{Base: builder.base}, ComputeMin(layers...))
}
