package table

import (
	"sync"

	"github.com/wilvane/tidemark/internal/env"
)

// FetchQueue starts the fetches of a Store's reads together, and at most env.MaxDirectReadCount at a time. It is safe for concurrent use.
type FetchQueue struct {
	mutex sync.Mutex
	// waiting[0] has the reads that hold buffers of an earlier round. They go first, so that few do.
	waiting      [2][]*Fetches
	runningCount int
}

// AddFetches takes the unstarted extents of fetches, which has some. onFetched runs on the loop once all have been read or have failed.
// After this call and after onFetched, the caller runs StartReads if CanStart.
func (queue *FetchQueue) AddFetches(fetches *Fetches, onFetched func()) {
	extentCount, list := len(fetches.extents)-fetches.startedCount, &queue.waiting[1]
	if fetches.hasStarted() {
		list = &queue.waiting[0]
	}
	fetches.runningCount, fetches.startedCount = extentCount, len(fetches.extents)
	fetches.onFetched = func() {
		queue.mutex.Lock()
		queue.runningCount -= extentCount
		queue.mutex.Unlock()
		onFetched()
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	*list = append(*list, fetches)
}

// CanStart reports whether StartReads would start any.
func (queue *FetchQueue) CanStart() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.waiting[0])+len(queue.waiting[1]) > 0 && queue.hasCapacityLocked()
}

func (queue *FetchQueue) hasCapacityLocked() bool {
	return queue.runningCount+maxFetchCount <= env.MaxDirectReadCount
}

func (queue *FetchQueue) takeStartable() (startable []*fetch) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for index := range queue.waiting {
		for list := &queue.waiting[index]; len(*list) > 0 && queue.hasCapacityLocked(); (*list)[0], *list = nil, (*list)[1:] {
			fetches := (*list)[0]
			startable = append(startable, fetches.extents[fetches.startedCount-fetches.runningCount:]...)
			queue.runningCount += fetches.runningCount
		}
	}
	return startable
}

// StartReads usually takes microseconds, but may block. It opens no file, because a table may have been removed since its attempt.
// post is env.Loop.Post.
func (queue *FetchQueue) StartReads(post func(callback func())) {
	var diskQueue env.DirectReadQueue
	startable := queue.takeStartable()
	reads := make([]*env.DirectRead, 0, len(startable))
	for _, next := range startable {
		files := &next.table.store.files
		file := files.acquireForDirectRead(next.table.Number)
		if file == nil {
			post(func() { next.finishRead(0) })
			continue
		}
		defer files.releaseFile(file)
		next.allocateBuffer()
		diskQueue, reads = file.directReader.PrepareRead(&next.DirectRead), append(reads, &next.DirectRead)
	}
	if diskQueue != nil {
		diskQueue.StartReads(reads)
	}
}
