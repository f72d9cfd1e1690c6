package server

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

const (
	// nodeCallFactor is the ratio of a method's running calls on a node to those of one user.
	nodeCallFactor = 4
	// minUserCallBytes is what a user may have in calls of one method, however much the others have.
	minUserCallBytes = 64 * requestOverheadBytes
)

// callLimiter bounds the calls that are not data requests. Each user has its own queue for each method, and the
// user with the most bytes in them is refused first. It is safe for concurrent use.
type callLimiter struct {
	limitBytes int64

	mutex     sync.Mutex
	usedBytes int64
	userBytes map[string]int64
	queues    map[callQueueKey]*callQueue
	// nodePermits maps a method to the semaphore that all users share.
	nodePermits map[string]chan struct{}
}

type callQueueKey struct{ user, method string }

// callQueue holds the waiting and running calls of one user and method.
type callQueue struct {
	permits   chan struct{}
	byteCount int64
}

func newCallLimiter(limitBytes int64) *callLimiter {
	return &callLimiter{limitBytes: limitBytes, userBytes: map[string]int64{}, queues: map[callQueueKey]*callQueue{}, nodePermits: map[string]chan struct{}{}}
}

// acquirePermit waits until a call that needs byteCount may run, or until ctx ends.
func (limiter *callLimiter) acquirePermit(ctx context.Context, key callQueueKey, maxUserCallCount int, byteCount int64) (release func(), err error) {
	semaphores, failure := limiter.addCall(key, maxUserCallCount, byteCount)
	if failure != nil {
		return nil, failure
	}
	acquiredCount := 0
	release = func() {
		for _, semaphore := range semaphores[:acquiredCount] {
			<-semaphore
		}
		limiter.removeCall(key, byteCount)
	}
	for _, semaphore := range semaphores {
		select {
		case semaphore <- struct{}{}:
			acquiredCount++
		case <-ctx.Done():
			release()
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	return release, nil
}

// addCall charges a call, and returns the semaphores that it must acquire in order.
func (limiter *callLimiter) addCall(key callQueueKey, maxUserCallCount int, byteCount int64) ([]chan struct{}, *pb.Error) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	queue, freeBytes := limiter.queues[key], limiter.limitBytes-limiter.usedBytes
	if queue == nil {
		queue = &callQueue{permits: make(chan struct{}, maxUserCallCount)}
	}
	if limiter.userBytes[key.user] >= freeBytes && queue.byteCount+byteCount > minUserCallBytes {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unfinished calls of user %q on this node count as %d bytes, and %d remain free",
			key.user, limiter.userBytes[key.user], max(freeBytes, 0))
	}
	limiter.queues[key] = queue
	queue.byteCount += byteCount
	limiter.userBytes[key.user] += byteCount
	limiter.usedBytes += byteCount
	if security.IsReserved(key.user) { // Administration waits for no tenant.
		return []chan struct{}{queue.permits}, nil
	}
	if limiter.nodePermits[key.method] == nil {
		limiter.nodePermits[key.method] = make(chan struct{}, nodeCallFactor*maxUserCallCount)
	}
	return []chan struct{}{queue.permits, limiter.nodePermits[key.method]}, nil
}

func (limiter *callLimiter) removeCall(key callQueueKey, byteCount int64) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.usedBytes -= byteCount
	if limiter.userBytes[key.user] -= byteCount; limiter.userBytes[key.user] == 0 {
		delete(limiter.userBytes, key.user)
	}
	queue := limiter.queues[key]
	if queue.byteCount -= byteCount; queue.byteCount == 0 {
		delete(limiter.queues, key)
	}
}

// callCharge keeps a call's permit and memory until its handler has returned and its work on the loop has ended.
type callCharge struct {
	referenceCount atomic.Int32
	release        func()
	// releaseOnce covers a goroutine that outlives the handler, and adds a reference after the last was dropped.
	releaseOnce sync.Once
}

type callChargeKey struct{}

// addReference returns a function that drops the reference. It may be called repeatedly.
func (charge *callCharge) addReference() func() {
	charge.referenceCount.Add(1)
	return sync.OnceFunc(func() {
		if charge.referenceCount.Add(-1) == 0 {
			charge.releaseOnce.Do(charge.release)
		}
	})
}
