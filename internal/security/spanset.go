package security

import (
	"bytes"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// spanSet is a set of keys, as sorted spans that neither overlap nor touch.
type spanSet []keyspan.Span

func newSpanSet(spans []*pb.Span) spanSet {
	converted := make([]keyspan.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.GetKeySpan()
	}
	return keyspan.Merge(converted)
}

// findSpan returns the span that contains key.
func (set spanSet) findSpan(key []byte) (keyspan.Span, bool) {
	index := sort.Search(len(set), func(index int) bool { return set[index].EndsAfter(key) })
	if index == len(set) || bytes.Compare(set[index].Start, key) > 0 {
		return keyspan.Span{}, false
	}
	return set[index], true
}

// findOverlap returns the spans of set that overlap span.
func (set spanSet) findOverlap(span keyspan.Span) spanSet {
	first := sort.Search(len(set), func(index int) bool { return set[index].EndsAfter(span.Start) })
	end := sort.Search(len(set), func(index int) bool { return !span.EndsAfter(set[index].Start) })
	return set[first:max(first, end)]
}

// subtract returns the keys of set that are not in other.
func (set spanSet) subtract(other spanSet) (remaining spanSet) {
	for _, span := range set {
		hasRest := true
		for _, removed := range other.findOverlap(span) {
			if bytes.Compare(span.Start, removed.Start) < 0 {
				remaining = append(remaining, keyspan.Span{Start: span.Start, End: removed.Start})
			}
			hasRest, span.Start = !removed.IsUnbounded() && span.EndsAfter(removed.End), removed.End
		}
		if hasRest {
			remaining = append(remaining, span)
		}
	}
	return remaining
}

func (set spanSet) toMessages() []*pb.Span {
	var spans []*pb.Span
	for _, span := range set {
		spans = append(spans, pb.NewSpan(span))
	}
	return spans
}

// spanUnion holds the keys of several sets, none of which is empty.
type spanUnion []spanSet

func (union spanUnion) containsKey(key []byte) bool {
	return slices.ContainsFunc(union, func(set spanSet) bool {
		_, found := set.findSpan(key)
		return found
	})
}

func (union spanUnion) containsSpan(span keyspan.Span) bool {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, set := range union {
			if enclosing, found := set.findSpan(span.Start); found && enclosing.ContainsSpan(span) {
				return true
			} else if found {
				span.Start, hasAdvanced = enclosing.End, true
			}
		}
	}
	return false
}

// clipSpan returns the smallest span that holds the keys which span shares with union, if there are any.
func (union spanUnion) clipSpan(span keyspan.Span) (clipped keyspan.Span, found bool) {
	var hulls []keyspan.Span
	for _, set := range union {
		if overlap := set.findOverlap(span); len(overlap) > 0 {
			hulls = append(hulls, keyspan.Span{Start: overlap[0].Start, End: overlap[len(overlap)-1].End})
		}
	}
	if hulls = keyspan.Merge(hulls); len(hulls) == 0 {
		return keyspan.Span{}, false
	}
	return span.Intersect(keyspan.Span{Start: hulls[0].Start, End: hulls[len(hulls)-1].End}), true
}
