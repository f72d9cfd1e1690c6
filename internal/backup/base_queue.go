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
	timestamps := make(map[*backuppb.WorkRequest]hlc.Timestamp, len(requests))
	for _, request := range requests {
		for _, region := range findOverlapping(dueRegions, getRegionSpan, request.WriteBase.Span.GetKeySpan()) {
			timestamps[request] = max(timestamps[request], region.Timestamp)
		}
	}
	slices.SortStableFunc(requests, func(left, right *backuppb.WorkRequest) int { return cmp.Compare(timestamps[left], timestamps[right]) })
}

// orderBaseRequests returns the queue that replaces previous. Keys keep their turn, and newly due ones follow, so no span starves
// behind those that fail or are due again. The requests that overlap unreadSpans are deferred, because their shards have not answered.
func orderBaseRequests(requests []*backuppb.WorkRequest, previous []*workItem, unreadSpans []keyspan.Span) (queue []*workItem) {
	getSpan := func(item *workItem) keyspan.Span { return item.request.WriteBase.Span.GetKeySpan() }
	indexes := make(map[*workItem]int, len(previous)+len(requests))
	for index, item := range previous {
		indexes[item] = index
	}
	byKey := slices.SortedFunc(slices.Values(previous), func(left, right *workItem) int {
		return bytes.Compare(getSpan(left).Start, getSpan(right).Start)
	})
	for _, request := range requests {
		item, index := &workItem{request: request}, len(previous)
		for _, earlier := range findOverlapping(byKey, getSpan, getSpan(item)) {
			index = min(index, indexes[earlier])
		}
		item.isDeferred = len(findOverlapping(unreadSpans, getOwnSpan, getSpan(item))) > 0
		if item.isDeferred {
			index += len(previous) + 1
		}
		queue, indexes[item] = append(queue, item), index
	}
	slices.SortStableFunc(queue, func(left, right *workItem) int { return cmp.Compare(indexes[left], indexes[right]) })
	return queue
}
