package guard

import (
	"sync"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// minUserCallBytes is what a user may have in calls of one method, however much the others have.
const minUserCallBytes = 64 * RequestOverheadBytes

// callLimiter bounds the calls that are not data requests. Each user has its own queue for each method, and the
// user with the most bytes in them is refused first. It is safe for concurrent use.
type callLimiter struct {
	limitBytes int64

	mutex     sync.Mutex
	usedBytes int64
	userBytes map[string]int64
	// queueBytes counts the waiting and running calls.
	queueBytes map[callQueueKey]int64
	semaphores map[semaphoreKey]*permitSemaphore
}

type callQueueKey struct{ user, method string }

func newCallLimiter(limitBytes int64) *callLimiter {
	return &callLimiter{
		limitBytes: limitBytes, userBytes: map[string]int64{}, queueBytes: map[callQueueKey]int64{}, semaphores: map[semaphoreKey]*permitSemaphore{},
	}
}

// addCall charges a call until removeCall.
func (limiter *callLimiter) addCall(key callQueueKey, byteCount int64) *pb.Error {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	freeBytes := limiter.limitBytes - limiter.usedBytes
	if limiter.userBytes[key.user] >= freeBytes && limiter.queueBytes[key]+byteCount > minUserCallBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unfinished calls of user %q on this node count as %d bytes, and %d remain free",
			key.user, limiter.userBytes[key.user], max(freeBytes, 0))
	}
	limiter.queueBytes[key] += byteCount
	limiter.userBytes[key.user] += byteCount
	limiter.usedBytes += byteCount
	return nil
}

func (limiter *callLimiter) removeCall(key callQueueKey, byteCount int64) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.usedBytes -= byteCount
	if limiter.userBytes[key.user] -= byteCount; limiter.userBytes[key.user] == 0 {
		delete(limiter.userBytes, key.user)
	}
	if limiter.queueBytes[key] -= byteCount; limiter.queueBytes[key] == 0 {
		delete(limiter.queueBytes, key)
	}
}

// callCharge keeps a call's permit and memory until its handler has returned and its work on the loop has ended.
type callCharge struct {
	referenceCount atomic.Int32
	permit         *callPermit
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
