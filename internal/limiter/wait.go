package limiter

import (
	"context"
	"errors"
)

// ErrRefused ends a wait that an interrupt has cut short.
var ErrRefused = errors.New("the limiter refused the waiter")

// CountWaiters returns the length of the queue.
func (limiter *Limiter) CountWaiters() int64 { return limiter.waiterCount.Load() }

// Enqueue calls done once, when weight is acquired. done runs on the goroutine of any call that grants waiters,
// which may be this one, and must not block. Waiting users get equal weights, and each user's waiters keep their order.
func (limiter *Limiter) Enqueue(user User, weight int64, done func()) {
	limiter.addWaiter(user, &waiter{weight: weight, done: done})
}

func (limiter *Limiter) addWaiter(user User, added *waiter) {
	limiter.mutex.Lock()
	limiter.queue.addWaiter(user, added)
	limiter.waiterCount.Add(1)
	limiter.mutex.Unlock()
	limiter.GrantWaiters()
}

// Acquire waits for weight. It returns the error of ctx, or ErrRefused.
func (limiter *Limiter) Acquire(ctx context.Context, user User, weight int64) error {
	return limiter.AcquireUnless(ctx, nil, user, weight)
}

// AcquireUnless is an Acquire that also fails, with ErrRefused, once interrupt is closed.
func (limiter *Limiter) AcquireUnless(ctx context.Context, interrupt <-chan struct{}, user User, weight int64) (err error) {
	if limiter.TryAcquire(weight) {
		return nil
	}
	granted := make(chan struct{})
	added := &waiter{weight: weight, done: func() { close(granted) }}
	limiter.addWaiter(user, added)
	select {
	case <-granted:
		return nil
	case <-interrupt:
		err = ErrRefused
	case <-ctx.Done():
		err = ctx.Err()
	}
	if !limiter.cancelWaiter(added) {
		limiter.Release(weight)
	}
	return err
}

// cancelWaiter returns false if cancelled has left the queue, so that its callback runs.
func (limiter *Limiter) cancelWaiter(cancelled *waiter) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if cancelled.owner == nil {
		return false
	}
	limiter.queue.removeWaiter(cancelled)
	limiter.waiterCount.Add(-1)
	return true
}

// GrantWaiters runs the callbacks of the waiters that fit below the limit.
func (limiter *Limiter) GrantWaiters() {
	for limiter.waiterCount.Load() > 0 {
		next := limiter.takeWaiter()
		if next == nil {
			return
		}
		next.done()
	}
}

// takeWaiter returns nil if every waiter must remain.
func (limiter *Limiter) takeWaiter() *waiter {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	next := limiter.queue.getNextWaiter()
	if next == nil || !limiter.addBelowLimit(next.weight) {
		return nil
	}
	limiter.queue.recordGrant(next)
	limiter.queue.removeWaiter(next)
	limiter.waiterCount.Add(-1)
	return next
}
