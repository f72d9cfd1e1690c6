package fenwick

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// envelope maps each key to the highest cutoff of some set of tombstones. It has at most two steps
// per tombstone, however they overlap, and holds no pointers to keys.
//
//	cutoff 30        ┌───────┐
//	cutoff 20    ┌───┤- - - -├───────┐
//	cutoff 10    │   │ ┌- -┐ │       │
//	           ──a───b─c───d─e───────f──     steps: a=20 b=30 e=20 f=0
type envelope struct {
	// steps are sorted by key. The cutoff below the first step is zero.
	steps     []step
	maxCutoff hlc.Timestamp
}

// step sets the cutoff from its bound up to the next step's bound.
type step struct {
	bound boundID
	// owner is the position, plus one, of the tombstone that has the cutoff, or zero for none.
	owner uint32
}

// boundID names a key: twice a tombstone's position for its start, plus one for its end.
type boundID uint32

func (index *Index) getBound(bound boundID) []byte {
	span := &index.getEntry(int(bound / 2)).tombstone.Span
	if bound%2 == 0 {
		return span.Start
	}
	return span.End
}

func (index *Index) getCutoff(owner uint32) hlc.Timestamp {
	if owner == 0 {
		return 0
	}
	return index.getEntry(int(owner - 1)).tombstone.Cutoff
}

// envelopeBuilder holds the buffers that successive merges reuse.
type envelopeBuilder struct {
	index           *Index
	current, merged []step
}

// buildEnvelope returns the envelope of the entry at position. All earlier entries are complete.
func (builder *envelopeBuilder) buildEnvelope(position int) envelope {
	tombstone := &builder.index.getEntry(position).tombstone
	maxCutoff := tombstone.Cutoff
	builder.current = append(builder.current[:0], step{bound: boundID(2 * position), owner: uint32(position + 1)})
	if !tombstone.Span.IsUnbounded() {
		builder.current = append(builder.current, step{bound: boundID(2*position + 1)})
	}
	for width := 1; (position+1)&width == 0; width *= 2 {
		child := &builder.index.getEntry(position - width).envelope
		maxCutoff = max(maxCutoff, child.maxCutoff)
		builder.merged = builder.index.appendMerged(builder.merged[:0], builder.current, child.steps)
		builder.current, builder.merged = builder.merged, builder.current
	}
	return envelope{steps: slices.Clone(builder.current), maxCutoff: maxCutoff}
}

// appendMerged appends the pointwise maximum of two step lists to output, in linear time.
func (index *Index) appendMerged(output, first, second []step) []step {
	var firstOwner, secondOwner uint32
	var firstCutoff, secondCutoff, outputCutoff hlc.Timestamp
	for len(first) > 0 || len(second) > 0 {
		order := len(second) - len(first)
		if len(first) > 0 && len(second) > 0 {
			order = bytes.Compare(index.getBound(first[0].bound), index.getBound(second[0].bound))
		}
		var next step
		if order <= 0 {
			next, first = first[0], first[1:]
			firstOwner, firstCutoff = next.owner, index.getCutoff(next.owner)
		}
		if order >= 0 {
			next, second = second[0], second[1:]
			secondOwner, secondCutoff = next.owner, index.getCutoff(next.owner)
		}
		if cutoff := max(firstCutoff, secondCutoff); cutoff != outputCutoff {
			next.owner, outputCutoff = firstOwner, cutoff
			if secondCutoff > firstCutoff {
				next.owner = secondOwner
			}
			output = append(output, next)
		}
	}
	return output
}
