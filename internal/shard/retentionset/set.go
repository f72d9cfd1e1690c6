package retentionset

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// Set is an immutable list of policies in the order of CompareSpans. A changed set shares its unchanged blocks. Nil is the empty set.
type Set struct {
	blocks      []*block
	policyCount int
	memoryBytes int64
	classes     [ClassCount]ClassSummary
}

func newSet(blocks []*block) *Set {
	if len(blocks) == 0 {
		return nil
	}
	set := &Set{blocks: blocks}
	for _, next := range blocks {
		set.policyCount += next.policyCount
		set.memoryBytes += int64(len(next.data))
		for class, summary := range &next.classes {
			set.classes[class].addSummary(summary)
		}
	}
	return set
}

func (set *Set) getBlocks() []*block {
	if set == nil {
		return nil
	}
	return set.blocks
}

// GetCount returns the number of policies.
func (set *Set) GetCount() int {
	if set == nil {
		return 0
	}
	return set.policyCount
}

// GetMemoryBytes estimates the memory of the policies.
func (set *Set) GetMemoryBytes() int64 {
	if set == nil {
		return 0
	}
	return set.memoryBytes
}

// GetClassSummary describes the policies of a lag class.
func (set *Set) GetClassSummary(class int) ClassSummary {
	if set == nil {
		return ClassSummary{}
	}
	return set.classes[class]
}

// ListPolicies yields the policies that overlap span, which is not empty.
func (set *Set) ListPolicies(span keyspan.Span) iter.Seq[Policy] {
	return func(yield func(Policy) bool) {
		for _, next := range set.getBlocks() {
			if !next.hull.EndsAfter(span.Start) {
				continue
			}
			for policy := range next.listPolicies {
				if !span.EndsAfter(policy.Start) || policy.EndsAfter(span.Start) && !yield(policy) {
					return
				}
			}
		}
	}
}

// ListRegions yields, in key order, each longest part of span that one policy governs, with that policy.
func (set *Set) ListRegions(span keyspan.Span) iter.Seq2[keyspan.Span, Policy] {
	return func(yield func(keyspan.Span, Policy) bool) {
		var enclosing []Policy // The innermost is last.
		remaining := span
		// yieldBelow yields the regions below the start of next, or all of them if next is nil.
		yieldBelow := func(next *Policy) bool {
			for ; len(enclosing) > 0; enclosing = enclosing[:len(enclosing)-1] {
				innermost := enclosing[len(enclosing)-1]
				region, containsNext := remaining.Intersect(innermost.Span), next != nil && innermost.EndsAfter(next.Start)
				if containsNext {
					region.End = next.Start
					return bytes.Compare(region.Start, next.Start) >= 0 || yield(region, innermost)
				}
				if region.IsEmpty() {
					continue
				}
				if !yield(region, innermost) || region.IsUnbounded() {
					return false
				}
				remaining.Start = region.End
			}
			return true
		}
		for policy := range set.ListPolicies(span) {
			if !yieldBelow(&policy) {
				return
			}
			enclosing = append(enclosing, policy)
		}
		yieldBelow(nil)
	}
}

// Neighbors describes the policies around one span. The zero Policy stands for none.
type Neighbors struct {
	// Equal has the same span, Outer is the innermost other one that contains it, and Crossing partly overlaps it.
	Equal, Outer, Crossing Policy
}

// FindNeighbors takes a time that does not depend on the number of policies inside span.
func (set *Set) FindNeighbors(span keyspan.Span) (found Neighbors) {
	for _, bound := range [...][]byte{span.End, span.Start} { // A crossing policy contains one of the bounds.
		for policy := range set.ListPolicies(keyspan.FromKey(bound)) {
			switch {
			case policy.Span.Equal(span):
				found.Equal = policy
			case policy.ContainsSpan(span):
				found.Outer = policy
			case policy.Overlaps(span) && !span.ContainsSpan(policy.Span):
				found.Crossing = policy
			}
		}
	}
	return found
}

// PutPolicy returns the set with policy, which replaces the one with the same span. No policy crosses it.
func (set *Set) PutPolicy(policy Policy) *Set { return set.replacePolicy(policy.Span, policy) }

// RemovePolicy returns the set without the policy of exactly span.
func (set *Set) RemovePolicy(span keyspan.Span) *Set { return set.replacePolicy(span) }

func (set *Set) replacePolicy(span keyspan.Span, replacement ...Policy) *Set {
	if set == nil {
		return newSet(appendBlocks(nil, replacement))
	}
	blockIndex := sort.Search(len(set.blocks)-1, func(index int) bool { return CompareSpans(set.blocks[index+1].first, span) > 0 })
	encoded := set.blocks[blockIndex].replacePolicy(span, replacement)
	return newSet(slices.Concat(set.blocks[:blockIndex], encoded, set.blocks[blockIndex+1:]))
}

// ClipTo returns the set without the policies that lie outside span.
func (set *Set) ClipTo(span keyspan.Span) *Set {
	if set == nil || span.IsEmpty() {
		return nil
	}
	var blocks []*block
	for _, next := range set.blocks {
		if span.ContainsSpan(next.hull) {
			blocks = append(blocks, next)
		} else if span.Overlaps(next.hull) {
			blocks = next.appendWithout(blocks, func(policy Policy) bool { return !policy.Overlaps(span) })
		}
	}
	return newSet(blocks)
}

// ListIDsAcross returns the IDs of the policies that have keys on both sides of boundary, the outermost first.
func (set *Set) ListIDsAcross(boundary []byte) (policyIDs []string) {
	for policy := range set.ListPolicies(keyspan.FromKey(boundary)) {
		if bytes.Compare(policy.Start, boundary) < 0 {
			policyIDs = append(policyIDs, policy.GetID())
		}
	}
	return policyIDs
}

// AppendSet returns the union with the set of the next shard, which starts at boundary. Both have the policies that cross that key.
func (set *Set) AppendSet(next *Set, boundary []byte) *Set {
	blocks := slices.Clone(set.getBlocks())
	for _, added := range next.getBlocks() {
		if bytes.Compare(added.hull.Start, boundary) >= 0 {
			blocks = append(blocks, added)
		} else {
			blocks = added.appendWithout(blocks, func(policy Policy) bool { return bytes.Compare(policy.Start, boundary) < 0 })
		}
	}
	return newSet(blocks)
}

func (source *block) appendWithout(blocks []*block, isOmitted func(Policy) bool) []*block {
	return appendBlocks(blocks, slices.DeleteFunc(slices.Collect(source.listPolicies), isOmitted))
}
