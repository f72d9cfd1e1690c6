package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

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
