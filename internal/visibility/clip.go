package visibility

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// Clip returns a new index of the parts of the regions that lie within span. It has no key outside span.
func (index Index) Clip(span keyspan.Span) (clipped Index) {
	for _, region := range index.ListOverlapping(span) {
		if span.ContainsSpan(region.Span) {
			clipped = append(clipped, region)
		} else if part, isFound := region.excludeCrossingGroups(span.Intersect(region.Span)); isFound {
			clipped = append(clipped, region.copyPart(part))
		}
	}
	return clipped
}

// excludeCrossingGroups narrows span until each group is wholly inside or outside it. isFound is false if no key remains.
// Dividing a group instead would need its versions.
func (region *Region) excludeCrossingGroups(span keyspan.Span) (_ keyspan.Span, isFound bool) {
	crossesBound := func(firstKey, lastKey, bound []byte) bool {
		return bytes.Compare(firstKey, bound) < 0 && bytes.Compare(bound, lastKey) <= 0
	}
	for _, reference := range region.segments {
		if !crossesBound(reference.getFirstKey(), reference.maxKey, span.Start) {
			continue
		}
		for index := range reference.lifetimes {
			if group := reference.getGroup(index); crossesBound(group.FirstKey, group.LastKey, span.Start) {
				span.Start = keyspan.GetSuccessor(group.LastKey)
			}
		}
	}
	for _, reference := range slices.Backward(region.segments) {
		if !crossesBound(reference.getFirstKey(), reference.maxKey, span.End) {
			continue
		}
		for index := range slices.Backward(reference.lifetimes) {
			if group := reference.getGroup(index); crossesBound(group.FirstKey, group.LastKey, span.End) {
				if span.End = bytes.Clone(group.FirstKey); span.IsUnbounded() { // The group starts at the empty key.
					return span, false
				}
			}
		}
	}
	return span, !span.IsEmpty()
}

// copyPart returns the region for span, whose bounds no group crosses. It shares the segments that lie within span.
func (region *Region) copyPart(span keyspan.Span) *Region {
	writer := regionWriter{region: &Region{Span: span, ValidFrom: region.ValidFrom, ValidThrough: region.ValidThrough}}
	for _, reference := range region.segments {
		switch firstKey := reference.getFirstKey(); {
		case span.ContainsKey(firstKey) && span.EndsAfter(reference.maxKey):
			writer.addSegment(reference.segment)
		case span.EndsAfter(firstKey) && bytes.Compare(span.Start, reference.maxKey) <= 0:
			for index := range reference.lifetimes {
				if group := reference.getGroup(index); span.ContainsKey(group.FirstKey) {
					writer.addGroup(group)
				}
			}
		}
	}
	return writer.finishRegion()
}
