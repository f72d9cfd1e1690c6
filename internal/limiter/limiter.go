// Package limiter bounds the use of one resource, and shares it fairly between users.
// Each memory budget of a node's request path is one Limiter. See journal/limiter.md.
package limiter

import (
	"sync"
	"sync/atomic"
)

// User identifies those among whom a Limiter is fair. It is any comparable value.
type User any

// Limiter bounds a sum of weights, such as bytes or calls. An acquisition succeeds while that sum is below the limit, so it may
// pass the limit by one weight, and small weights cannot starve a large one. It is safe for concurrent use. The exported fields
// are set before the first call.
type Limiter struct {
	Limit int64
	// GetDynamicLimit replaces Limit unless it is nil. It must not call the Limiter. GrantWaiters follows each increase.
	GetDynamicLimit func() int64

	used, waiterCount atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	shares map[User]int64
	queue  fairQueue
}

func (limiter *Limiter) getLimit() int64 {
	if limiter.GetDynamicLimit != nil {
		return limiter.GetDynamicLimit()
	}
	return limiter.Limit
}

// GetUsed returns the sum of the unreleased weights.
func (limiter *Limiter) GetUsed() int64 { return limiter.used.Load() }

// GetFree returns the limit minus GetUsed, which may be negative.
func (limiter *Limiter) GetFree() int64 { return limiter.getLimit() - limiter.used.Load() }

// TryAcquire never waits, and never passes a waiter.
func (limiter *Limiter) TryAcquire(weight int64) bool {
	return limiter.waiterCount.Load() == 0 && limiter.addBelowLimit(weight)
}

func (limiter *Limiter) addBelowLimit(weight int64) bool {
	limit := limiter.getLimit()
	for used := limiter.used.Load(); used < limit; used = limiter.used.Load() {
		if limiter.used.CompareAndSwap(used, used+weight) {
			return true
		}
	}
	return false
}

// Charge adds a weight that cannot be refused, or releases a negative one.
func (limiter *Limiter) Charge(weight int64) {
	limiter.used.Add(weight)
	if weight <= 0 {
		limiter.GrantWaiters()
	}
}

// Release returns an acquired weight, and runs the callbacks of the waiters that then fit.
func (limiter *Limiter) Release(weight int64) { limiter.Charge(-weight) }

// TryAcquireShare succeeds while user holds less than remains free. So one user gets at most half of the limit, and the user
// that holds the most is refused first. ReleaseShare reverses it.
func (limiter *Limiter) TryAcquireShare(user User, weight int64) bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.shares[user] >= limiter.GetFree() {
		return false
	}
	limiter.addShare(user, weight)
	return true
}

// ChargeShare is a TryAcquireShare that cannot be refused.
func (limiter *Limiter) ChargeShare(user User, weight int64) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.addShare(user, weight)
}

// ReleaseShare returns a weight that user holds.
func (limiter *Limiter) ReleaseShare(user User, weight int64) {
	limiter.ChargeShare(user, -weight)
	limiter.GrantWaiters()
}

// GetShare returns the weight that user holds through TryAcquireShare and ChargeShare.
func (limiter *Limiter) GetShare(user User) int64 {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.shares[user]
}

// addShare is called under mutex.
func (limiter *Limiter) addShare(user User, weight int64) {
	if limiter.shares == nil {
		limiter.shares = map[User]int64{}
	}
	limiter.used.Add(weight)
	limiter.shares[user] += weight
	if limiter.shares[user] == 0 {
		delete(limiter.shares, user)
	}
}
