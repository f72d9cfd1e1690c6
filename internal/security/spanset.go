package security

import (
	"bytes"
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

func (set spanSet) containsKey(key []byte) bool {
	_, found := set.findSpan(key)
	return found
}

func (set spanSet) containsSpan(span keyspan.Span) bool {
	enclosing, found := set.findSpan(span.Start)
	return found && enclosing.ContainsSpan(span)
}

// subtract returns the keys of set that are not in other.
func (set spanSet) subtract(other spanSet) spanSet {
	for _, removed := range other {
		var remaining spanSet
		for _, span := range set {
			if !span.Overlaps(removed) {
				remaining = append(remaining, span)
				continue
			}
			if bytes.Compare(span.Start, removed.Start) < 0 {
				remaining = append(remaining, keyspan.Span{Start: span.Start, End: removed.Start})
			}
			if !removed.IsUnbounded() && span.EndsAfter(removed.End) {
				remaining = append(remaining, keyspan.Span{Start: removed.End, End: span.End})
			}
		}
		set = remaining
	}
	return set
}

func (set spanSet) toMessages() []*pb.Span {
	var spans []*pb.Span
	for _, span := range set {
		spans = append(spans, pb.NewSpan(span))
	}
	return spans
}
