package limiter

import (
	"context"
	"errors"
	"time"
)

// ErrRefused ends a wait that a DelayPolicy or an interrupt has cut short.
var ErrRefused = errors.New("the limiter refused the waiter")

// DelayPolicy separates an overload from a burst. Once the queue has not been empty for BurstDuration, a waiter whose turn comes
// after more than MaxDelay is refused, provided that the others suffice to fill the limit. A user that asks for less than an
// equal share has a short queue of its own, and so is not refused.
type DelayPolicy struct {
	MaxDelay, BurstDuration time.Duration
	// GetTime is monotonic.
	GetTime func() time.Duration
}

// CountWaiters returns the length of the queue.
func (limiter *Limiter) CountWaiters() int64 { return limiter.waiterCount.Load() }

// Enqueue calls done once, when weight is acquired or refused. done runs on the goroutine of any call that grants waiters,
// which may be this one, and must not block. Waiting users get equal weights, and each user's waiters keep their order.
func (limiter *Limiter) Enqueue(user User, weight int64, done func(isGranted bool)) {
	limiter.addWaiter(user, &waiter{weight: weight, done: done})
}

func (limiter *Limiter) addWaiter(user User, added *waiter) {
	limiter.mutex.Lock()
	if limiter.Delay != nil {
		added.startTime = limiter.Delay.GetTime()
	}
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
	result := make(chan bool, 1)
	added := &waiter{weight: weight, done: func(isGranted bool) { result <- isGranted }}
	limiter.addWaiter(user, added)
	select {
	case isGranted := <-result:
		if isGranted {
			return nil
		}
		return ErrRefused
	case <-interrupt:
		err = ErrRefused
	case <-ctx.Done():
		err = ctx.Err()
	}
	if !limiter.cancelWaiter(added) && <-result {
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

// GrantWaiters runs the callbacks of the waiters that fit below the limit, or are refused.
func (limiter *Limiter) GrantWaiters() {
	for limiter.waiterCount.Load() > 0 {
		next, isGranted := limiter.takeWaiter()
		if next == nil {
			return
		}
		next.done(isGranted)
	}
}

// takeWaiter returns nil if every waiter must remain.
func (limiter *Limiter) takeWaiter() (next *waiter, isGranted bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	next = limiter.queue.getNextWaiter()
	switch {
	case next == nil:
		return nil, false
	case limiter.isOverdue(next):
	case limiter.addBelowLimit(next.weight):
		limiter.queue.recordGrant(next)
		isGranted = true
	default:
		return nil, false
	}
	limiter.queue.removeWaiter(next)
	limiter.waiterCount.Add(-1)
	return next, isGranted
}

// isOverdue is called under mutex.
func (limiter *Limiter) isOverdue(next *waiter) bool {
	policy, queue := limiter.Delay, &limiter.queue
	if policy == nil || queue.weight-next.weight <= limiter.getLimit() {
		return false
	}
	now := policy.GetTime()
	return now-queue.startTime > policy.BurstDuration && now-next.startTime > policy.MaxDelay
}
