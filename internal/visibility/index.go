package visibility

import (
	"bytes"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Index is an immutable list of disjoint regions in key order.
type Index []*Region

func (index Index) findOverlap(span keyspan.Span) (low, high int) {
	if len(index) == 0 || span.IsEmpty() {
		return 0, 0
	}
	low = sort.Search(len(index), func(position int) bool { return index[position].Span.EndsAfter(span.Start) })
	return low, low + sort.Search(len(index)-low, func(offset int) bool { return !span.EndsAfter(index[low+offset].Span.Start) })
}

// ListOverlapping returns the regions that overlap span.
func (index Index) ListOverlapping(span keyspan.Span) Index {
	low, high := index.findOverlap(span)
	return index[low:high:high]
}

// FindFirstPart returns the longest part of span, from the end at which a scan begins, that lies within one region or within none.
func (index Index) FindFirstPart(span keyspan.Span, isReverse bool) (keyspan.Span, *Region) {
	overlapping := index.ListOverlapping(span)
	if len(overlapping) == 0 {
		return span, nil
	}
	first := overlapping[0]
	if isReverse {
		first = overlapping[len(overlapping)-1]
	}
	switch {
	case isReverse && !first.Span.IsUnbounded() && span.EndsAfter(first.Span.End):
		return keyspan.Span{Start: first.Span.End, End: span.End}, nil
	case !isReverse && bytes.Compare(span.Start, first.Span.Start) < 0:
		return keyspan.Span{Start: span.Start, End: first.Span.Start}, nil
	}
	return span.Intersect(first.Span), first
}

// ReplaceRegions returns an index that has added, which lie within span, instead of the regions that overlap span.
func (index Index) ReplaceRegions(span keyspan.Span, added Index) Index {
	low, high := index.findOverlap(span)
	return slices.Concat(index[:low], added, index[high:])
}

// LimitValidity applies Region.LimitValidity to the regions that overlap span.
func (index Index) LimitValidity(span keyspan.Span, timestamp hlc.Timestamp) (_ Index, isChanged bool) {
	overlapping := index.ListOverlapping(span)
	if !slices.ContainsFunc(overlapping, func(region *Region) bool { return region.ValidThrough > timestamp }) {
		return index, false
	}
	var kept Index
	for _, region := range overlapping {
		if limited := region.LimitValidity(timestamp); limited != nil {
			kept = append(kept, limited)
		}
	}
	return index.ReplaceRegions(span, kept), true
}
