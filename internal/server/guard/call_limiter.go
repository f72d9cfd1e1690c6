package guard

import (
	"sync"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/security"
)

// minUserCallBytes is what a user may have in calls of one method, however much the others have.
const minUserCallBytes = 64 * RequestOverheadBytes

// reservedUserDivisor gives the part of each budget that a reserved user may take, however much the others have.
const reservedUserDivisor = 4

// callLimiter bounds the calls that are not data requests. Each user has its own queue for each method, and the
// user with the most bytes in them is refused first. It is safe for concurrent use.
type callLimiter struct {
	// mutex makes the two charges of a call atomic, and guards permits.
	mutex sync.Mutex
	// They count the waiting and running calls. The shares of queueBytes are by callQueueKey, and the others by user.
	// The calls that never end are in endlessBytes instead of userBytes, because they would keep it full.
	userBytes, endlessBytes, queueBytes limiter.Limiter
	permits                             map[permitKey]*permitPool
}

type callQueueKey struct{ user, method string }

func newCallLimiter(limitBytes int64) *callLimiter {
	return &callLimiter{
		userBytes: limiter.Limiter{Limit: limitBytes}, endlessBytes: limiter.Limiter{Limit: limitBytes}, permits: map[permitKey]*permitPool{},
	}
}

func (calls *callLimiter) selectBudget(isEndless bool) *limiter.Limiter {
	if isEndless {
		return &calls.endlessBytes
	}
	return &calls.userBytes
}

// addCall charges a call until removeCall.
func (calls *callLimiter) addCall(key callQueueKey, byteCount int64, isEndless bool) *pb.Error {
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	budget := calls.selectBudget(isEndless)
	hasReserve := security.IsReserved(key.user) && budget.GetShare(key.user) < budget.Limit/reservedUserDivisor
	if hasReserve || calls.queueBytes.GetShare(key)+byteCount <= minUserCallBytes {
		budget.ChargeShare(key.user, byteCount)
	} else if !budget.TryAcquireShare(key.user, byteCount) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the unfinished calls of user %q on this node count as %d bytes, and %d remain free",
			key.user, budget.GetShare(key.user), max(budget.GetFree(), 0))
	}
	calls.queueBytes.ChargeShare(key, byteCount)
	return nil
}

func (calls *callLimiter) removeCall(key callQueueKey, byteCount int64, isEndless bool) {
	calls.selectBudget(isEndless).ReleaseShare(key.user, byteCount)
	calls.queueBytes.ReleaseShare(key, byteCount)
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
