package lsm

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/membudget"
)

const (
	historicalGeneration, firstReplacedGeneration, generationCount = 1, 2, 6
	// maxSkippedSummaryCount bounds the search for a usable summary in one generation.
	maxSkippedSummaryCount = 32
)

// generationBytes bounds the memory of each generation.
var generationBytes = [generationCount]int{1 << 20, 512 << 10, 128 << 10, 128 << 10, 128 << 10, 128 << 10}

// summaryList is an immutable list of disjoint summaries in key order.
type summaryList []*spanSummary

// summarySet holds the summaries of one tree. It is never stored or replicated.
type summarySet struct {
	// Generation 0 has the newest summaries, and historicalGeneration those of reads below them or with
	// writtenAfter. A replaced summary serves slightly older reads from firstReplacedGeneration, every eighth
	// from the next, and so on.
	generations    atomic.Pointer[[generationCount]summaryList]
	publishedCount atomic.Int64
	// excessWork is that of the scans since the last draft.
	excessWork atomic.Int64
	// highestTimestamp is at least that of every summary and draft, so a write above it invalidates none.
	highestTimestamp atomic.Uint64
	// currentView is the tree's view. A scan of another one may miss writes, and records nothing.
	currentView atomic.Pointer[View]

	// mutex guards drafts, and serializes changes to generations.
	mutex sync.Mutex
	// drafts are the summaries that scans are recording, unless a write has invalidated them.
	drafts  []*spanSummary
	account membudget.Account
}

// findOverlap returns the positions [low, high) of the summaries that overlap span, which is not empty.
func (list summaryList) findOverlap(span keyspan.Span) (low, high int) {
	low = sort.Search(len(list), func(position int) bool { return list[position].span.EndsAfter(span.Start) })
	return low, low + sort.Search(len(list)-low, func(offset int) bool { return !span.EndsAfter(list[low+offset].span.Start) })
}

// addSummary returns a list in which added replaces what it overlaps, and which fits in maxBytes.
func (list summaryList) addSummary(added *spanSummary, maxBytes int) summaryList {
	low, high := list.findOverlap(added.span)
	result := append(make(summaryList, 0, len(list)+2), list[:low]...)
	if low < high && bytes.Compare(list[low].span.Start, added.span.Start) < 0 {
		left := *list[low]
		left.span.End = added.span.Start
		result = append(result, &left)
	}
	result = append(result, added)
	if low < high && !added.span.IsUnbounded() && list[high-1].span.EndsAfter(added.span.End) {
		right := *list[high-1]
		right.span.Start = added.span.End
		result = append(result, &right)
	}
	result = append(result, list[high:]...)
	for {
		totalBytes, oldest := 0, 0
		for position, summary := range result {
			if totalBytes += summary.getMemoryBytes(); summary.rows.lastUse.Load() < result[oldest].rows.lastUse.Load() {
				oldest = position
			}
		}
		if totalBytes <= maxBytes {
			return result
		}
		result = slices.Delete(result, oldest, oldest+1)
	}
}

// findFirstPart returns the part of span that a scan reads first, and the summary of that part or nil.
// Below gcThreshold, a point delete or a tombstone over a summary's row may be gone.
func (set *summarySet) findFirstPart(span keyspan.Span, isReverse bool,
	gcThreshold, writtenAfter, readTimestamp hlc.Timestamp) (_ keyspan.Span, newest *spanSummary) {
	generations, hasNewerSummary := set.generations.Load(), false
	if generations == nil {
		return span, nil
	}
	for _, list := range generations {
		low, high := list.findOverlap(span)
		for offset := range high - low {
			summary := list[low+offset]
			if isReverse {
				summary = list[high-1-offset]
			}
			isUsable := gcThreshold <= summary.timestamp && summary.timestamp <= readTimestamp &&
				summary.writtenAfter <= writtenAfter && writtenAfter < summary.timestamp
			if offset < maxSkippedSummaryCount && !isUsable {
				hasNewerSummary = hasNewerSummary || summary.timestamp > readTimestamp
				continue
			}
			switch {
			case isReverse && !summary.span.IsUnbounded() && span.EndsAfter(summary.span.End):
				span.Start = summary.span.End
			case !isReverse && bytes.Compare(span.Start, summary.span.Start) < 0:
				span.End = summary.span.Start
			case newest == nil || summary.timestamp > newest.timestamp:
				span, newest = span.Intersect(summary.span), summary
			}
			break
		}
		if !hasNewerSummary && writtenAfter == 0 {
			break
		}
	}
	if count := set.publishedCount.Load(); newest != nil && newest.rows.lastUse.Load() != count {
		newest.rows.lastUse.Store(count)
	}
	if newest != nil {
		set.account.MarkUsed()
	}
	return span, newest
}

// beginDraft returns a summary for a scan of span that starts after this call, or nil if view is outdated.
func (set *summarySet) beginDraft(view *View, span keyspan.Span, writtenAfter, readTimestamp hlc.Timestamp) *spanSummary {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	// A write either precedes this store, and is in the current view, or observes it.
	set.highestTimestamp.Store(max(set.highestTimestamp.Load(), uint64(readTimestamp)))
	if set.currentView.Load() != view {
		return nil
	}
	set.excessWork.Store(0)
	draft := &spanSummary{span: cloneSpan(span), timestamp: readTimestamp, writtenAfter: writtenAfter, rows: &summaryRows{}}
	set.drafts = append(set.drafts, draft)
	return draft
}

// endDraft publishes draft for span, unless that is empty or a write invalidated the draft.
func (set *summarySet) endDraft(draft *spanSummary, span keyspan.Span) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	position := slices.Index(set.drafts, draft)
	if position < 0 {
		return
	}
	if set.drafts = slices.Delete(set.drafts, position, position+1); span.IsEmpty() {
		return
	}
	var generations [generationCount]summaryList
	if current := set.generations.Load(); current != nil {
		generations = *current
	}
	draft.span = cloneSpan(span)
	draft.rows.lastUse.Store(set.publishedCount.Add(1))
	low, high := generations[0].findOverlap(span)
	overlapped, target := generations[0][low:high], 0
	if draft.writtenAfter != 0 || slices.ContainsFunc(overlapped, func(other *spanSummary) bool { return other.timestamp > draft.timestamp }) {
		overlapped, target = nil, historicalGeneration
	}
	for _, replaced := range overlapped {
		older, generation := *replaced, min(firstReplacedGeneration+bits.TrailingZeros(replaced.ancestorCount)/3, generationCount-1)
		older.span = older.span.Intersect(draft.span)
		generations[generation] = generations[generation].addSummary(&older, generationBytes[generation])
		draft.ancestorCount = max(draft.ancestorCount, replaced.ancestorCount+1)
	}
	generations[target] = generations[target].addSummary(draft, generationBytes[target])
	set.storeGenerations(&generations)
}

// isLateWrite reports whether a version or tombstone, which readers can see already, may invalidate a summary.
// A cross-shard write commits below timestamps that were read.
func (set *summarySet) isLateWrite(timestamp hlc.Timestamp) bool {
	return uint64(timestamp) <= set.highestTimestamp.Load()
}

// removeSummaries removes the summaries and drafts for which isInvalid is true.
func (set *summarySet) removeSummaries(isInvalid func(*spanSummary) bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.drafts = slices.DeleteFunc(set.drafts, isInvalid)
	for generation := range generationCount {
		if current := set.generations.Load(); current != nil && slices.ContainsFunc(current[generation], isInvalid) {
			next := *current
			next[generation] = slices.DeleteFunc(slices.Clone(next[generation]), isInvalid)
			set.storeGenerations(&next)
		}
	}
}

func (set *summarySet) removeAllSummaries() {
	set.removeSummaries(func(*spanSummary) bool { return true })
}

// storeGenerations publishes generations and counts their memory. The caller holds mutex.
func (set *summarySet) storeGenerations(generations *[generationCount]summaryList) {
	totalBytes := 0
	for _, list := range generations {
		for _, summary := range list {
			totalBytes += summary.getMemoryBytes()
		}
	}
	if set.account.SetBytes(int64(totalBytes)); totalBytes == 0 {
		generations = nil
	}
	set.generations.Store(generations)
}
