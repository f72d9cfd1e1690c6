package watermark

import (
	"container/heap"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Index holds the watermarks of a changing set of files. The zero value is empty.
type Index[Key comparable] struct {
	itemsByKey map[Key]*indexItem[Key]
	items      itemHeap[Key]
}

type indexItem[Key comparable] struct {
	Span
	key       Key
	heapIndex int
}

// SetFile adds or replaces the file key, which holds only keys of span.
func (index *Index[Key]) SetFile(key Key, span keyspan.Span, timestamp hlc.Timestamp) {
	index.RemoveFile(key)
	if index.itemsByKey == nil {
		index.itemsByKey = map[Key]*indexItem[Key]{}
	}
	item := &indexItem[Key]{Span: Span{span, timestamp}, key: key}
	index.itemsByKey[key] = item
	heap.Push(&index.items, item)
}

// RemoveFile does nothing if the index lacks key.
func (index *Index[Key]) RemoveFile(key Key) {
	if item := index.itemsByKey[key]; item != nil {
		delete(index.itemsByKey, key)
		heap.Remove(&index.items, item.heapIndex)
	}
}

// AddToBuilder has the effect of Builder.AddSpan for every file, and returns the lagging ones. Its cost follows their number.
func (index *Index[Key]) AddToBuilder(builder *Builder) (laggingKeys []Key) {
	var addSubtree func(heapIndex int)
	addSubtree = func(heapIndex int) {
		if heapIndex >= len(index.items) {
			return
		}
		item := index.items[heapIndex]
		builder.AddSpan(item.Span.Span, item.Timestamp)
		if builder.IsLagging(item.Timestamp) {
			laggingKeys = append(laggingKeys, item.key)
			addSubtree(2*heapIndex + 1)
			addSubtree(2*heapIndex + 2)
		}
	}
	addSubtree(0)
	return laggingKeys
}

// itemHeap implements heap.Interface. Its root has the lowest timestamp.
type itemHeap[Key comparable] []*indexItem[Key]

func (items *itemHeap[Key]) Len() int { return len(*items) }

func (items *itemHeap[Key]) Less(left, right int) bool {
	return (*items)[left].Timestamp < (*items)[right].Timestamp
}

func (items *itemHeap[Key]) Swap(left, right int) {
	all := *items
	all[left], all[right] = all[right], all[left]
	all[left].heapIndex, all[right].heapIndex = left, right
}

func (items *itemHeap[Key]) Push(added any) {
	item := added.(*indexItem[Key])
	item.heapIndex, *items = len(*items), append(*items, item)
}

func (items *itemHeap[Key]) Pop() any {
	all, lastIndex := *items, len(*items)-1
	removed := all[lastIndex]
	all[lastIndex], *items = nil, all[:lastIndex]
	return removed
}
