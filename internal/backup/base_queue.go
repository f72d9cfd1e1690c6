package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/watermark"
)

func getRegionSpan(region watermark.Span) keyspan.Span { return region.Span }

// divideByBaseAge divides span before each of dueRegions whose base is older than that of the previous one. A request proceeds in
// key order, so each part then starts with its oldest base, and an interrupted request continues where its last published run ended.
func divideByBaseAge(span keyspan.Span, dueRegions []watermark.Span) (parts []keyspan.Span) {
	regions := findOverlapping(dueRegions, getRegionSpan, span)
	for index := 1; index < len(regions); index++ {
		if region := regions[index]; region.Timestamp < regions[index-1].Timestamp {
			parts, span.Start = append(parts, keyspan.Span{Start: span.Start, End: region.Start}), region.Start
		}
	}
	return append(parts, span)
}

// sortByBaseAge sorts requests by the newest base of their keys in dueRegions, oldest first. Unlike the queue, this order survives a leader change.
// The oldest base of a request would not do: one key that always fails would keep its whole shard first.
func sortByBaseAge(requests []*backuppb.WorkRequest, dueRegions []watermark.Span) {
	sortByRank(requests, func(request *backuppb.WorkRequest) (newest hlc.Timestamp) {
		for _, region := range findOverlapping(dueRegions, getRegionSpan, request.WriteBase.Span.GetKeySpan()) {
			newest = max(newest, region.Timestamp)
		}
		return newest
	})
}

// sortByRank is a stable sort that calls getRank once for each element.
func sortByRank[Element any, Rank cmp.Ordered](elements []Element, getRank func(Element) Rank) {
	type entry struct {
		rank    Rank
		index   int
		element Element
	}
	entries := make([]entry, len(elements))
	for index, element := range elements {
		entries[index] = entry{getRank(element), index, element}
	}
	slices.SortFunc(entries, func(left, right entry) int { return cmp.Or(cmp.Compare(left.rank, right.rank), left.index-right.index) })
	for index := range entries {
		elements[index] = entries[index].element
	}
}

// orderBaseRequests returns the queue that replaces previous. Keys keep their turn, and newly due ones follow, so no span starves
// behind those that fail or are due again. The requests that overlap unreadSpans are deferred, because their shards have not answered.
func orderBaseRequests(requests []*backuppb.WorkRequest, previous []*workItem, unreadSpans []keyspan.Span) (queue []*workItem) {
	type turn struct {
		span  keyspan.Span
		index int
	}
	turns := make([]turn, len(previous))
	for index, item := range previous {
		turns[index] = turn{item.request.WriteBase.Span.GetKeySpan(), index}
	}
	slices.SortFunc(turns, func(left, right turn) int { return bytes.Compare(left.span.Start, right.span.Start) })
	for _, request := range requests {
		isDeferred := len(findOverlapping(unreadSpans, getOwnSpan, request.WriteBase.Span.GetKeySpan())) > 0
		queue = append(queue, &workItem{request: request, isDeferred: isDeferred})
	}
	sortByRank(queue, func(item *workItem) int {
		index := len(previous)
		for _, earlier := range findOverlapping(turns, func(next turn) keyspan.Span { return next.span }, item.request.WriteBase.Span.GetKeySpan()) {
			index = min(index, earlier.index)
		}
		if item.isDeferred {
			index += len(previous) + 1
		}
		return index
	})
	return queue
}
