package data

import (
	"sync"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/limiter"
)

// leaseLifetime keeps requests that wait for an unavailable shard from delaying those of other shards.
const leaseLifetime = 100 * time.Millisecond

// leaseQueue bounds the requests that run at once. If some wait and none starts for leaseLifetime, the running ones stop counting.
type leaseQueue struct {
	running limiter.Limiter
	loop    env.Loop
	// timer belongs to the loop.
	timer env.Timer

	// mutex guards the fields below. Only the startedCount requests of the current generation count as running.
	mutex                    sync.Mutex
	generation, startedCount int
}

// lease is the generation in which a request started. It is never zero.
type lease int

func (queue *leaseQueue) initialize(loop env.Loop, getLimit func() int64) {
	queue.loop, queue.running.GetDynamicLimit, queue.generation = loop, getLimit, 1
}

// tryAcquireLease returns zero if the request must wait. It runs on the loop.
func (queue *leaseQueue) tryAcquireLease() lease {
	if !queue.running.TryAcquire(1) {
		return 0
	}
	return queue.beginLease()
}

// waitForLease runs on the loop, and so does start.
func (queue *leaseQueue) waitForLease(user limiter.User, start func(lease)) {
	queue.running.Enqueue(user, 1, func() {
		queue.loop.Post(func() { start(queue.beginLease()) })
	})
	queue.scheduleExpiry()
}

func (queue *leaseQueue) beginLease() lease {
	if queue.timer != nil {
		queue.timer.Cancel()
		queue.timer = nil
	}
	queue.scheduleExpiry()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.startedCount++
	return lease(queue.generation)
}

func (queue *leaseQueue) scheduleExpiry() {
	if queue.timer != nil || queue.running.CountWaiters() == 0 {
		return
	}
	queue.timer = queue.loop.Schedule(leaseLifetime, func() {
		queue.mutex.Lock()
		expiredCount := queue.startedCount
		queue.timer, queue.startedCount = nil, 0
		queue.generation++
		queue.mutex.Unlock()
		queue.running.Release(int64(expiredCount))
		queue.scheduleExpiry()
	})
}

// releaseLease is safe for concurrent use.
func (queue *leaseQueue) releaseLease(released lease) {
	var releasedCount int
	queue.mutex.Lock()
	if int(released) == queue.generation {
		releasedCount = 1
	}
	queue.startedCount -= releasedCount
	queue.mutex.Unlock()
	queue.running.Release(int64(releasedCount))
}
