package env

import (
	"container/heap"
	"time"
)

// TimerQueue holds the timers of a Loop implementation, ordered by deadline and then by
// insertion. The zero value is empty. It must not be copied after its first use.
type TimerQueue struct {
	timers       timerHeap
	nextSequence uint64
}

type queuedTimer struct {
	queue    *TimerQueue
	deadline time.Duration
	sequence uint64
	callback func()
	index    int // Position in the heap, or -1 after removal.
}

// Push adds a timer that expires at the monotonic time deadline.
func (queue *TimerQueue) Push(deadline time.Duration, callback func()) Timer {
	timer := &queuedTimer{queue: queue, deadline: deadline, sequence: queue.nextSequence, callback: callback}
	queue.nextSequence++
	heap.Push(&queue.timers, timer)
	return timer
}

// GetNextDeadline returns the earliest deadline, or false if the queue is empty.
func (queue *TimerQueue) GetNextDeadline() (time.Duration, bool) {
	if len(queue.timers) == 0 {
		return 0, false
	}
	return queue.timers[0].deadline, true
}

// GetSequence returns a value that separates the timers pushed so far from later ones.
func (queue *TimerQueue) GetSequence() uint64 { return queue.nextSequence }

// PopExpired removes the earliest timer and returns its callback, if its deadline is at or before
// now and it was pushed before GetSequence returned sequenceLimit. Otherwise it returns nil.
func (queue *TimerQueue) PopExpired(now time.Duration, sequenceLimit uint64) func() {
	if len(queue.timers) == 0 || queue.timers[0].deadline > now || queue.timers[0].sequence >= sequenceLimit {
		return nil
	}
	callback := queue.timers[0].callback
	queue.timers[0].Cancel()
	return callback
}

func (timer *queuedTimer) Cancel() {
	if timer.index >= 0 {
		heap.Remove(&timer.queue.timers, timer.index)
		timer.index, timer.callback = -1, nil
	}
}

type timerHeap []*queuedTimer

func (timers timerHeap) Len() int { return len(timers) }

func (timers timerHeap) Less(left, right int) bool {
	if timers[left].deadline != timers[right].deadline {
		return timers[left].deadline < timers[right].deadline
	}
	return timers[left].sequence < timers[right].sequence
}

func (timers timerHeap) Swap(left, right int) {
	timers[left], timers[right] = timers[right], timers[left]
	timers[left].index, timers[right].index = left, right
}

func (timers *timerHeap) Push(value any) {
	timer := value.(*queuedTimer)
	timer.index = len(*timers)
	*timers = append(*timers, timer)
}

func (timers *timerHeap) Pop() any {
	lastIndex := len(*timers) - 1
	timer := (*timers)[lastIndex]
	(*timers)[lastIndex] = nil
	*timers = (*timers)[:lastIndex]
	return timer
}
