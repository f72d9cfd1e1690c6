package sealset

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// AppendSet returns the union with next, whose keys are all higher. It joins the parts of a seal that a split has divided, so that
// the split's key disappears.
func (set *Set) AppendSet(next *Set) *Set {
	union := newSet(slices.Concat(set.getBlocks(), next.getBlocks()))
	if set == nil || next == nil {
		return union
	}
	lastBlock := set.blocks[len(set.blocks)-1]
	left, right := lastBlock.getSeal(len(lastBlock.offsets)-1), next.blocks[0].getSeal(0)
	if !bytes.Equal(left.End, right.Start) || !bytes.Equal(left.names, right.names) {
		return union
	}
	return union.replaceSpans([]keyspan.Span{{Start: left.Start, End: right.End}}, func(seals []Seal, span keyspan.Span) []Seal {
		return append(seals, Seal{span, max(left.Timestamp, right.Timestamp), left.names})
	})
}
