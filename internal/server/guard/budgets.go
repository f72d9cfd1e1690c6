package guard

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// RequestOverheadBytes is the least that a request is charged beside its size, so that one byte
	// limit also bounds the number of requests.
	RequestOverheadBytes = 1024
	// MaxSmallRequestBytes is the charge above which a request has a budget apart from the others, which it would fill.
	MaxSmallRequestBytes = 2 << 20
	// MaxBudgetWait bounds a large request's wait for its budget. It waits because a refusal makes its client send it again.
	MaxBudgetWait      = time.Second
	budgetPollInterval = 2 * time.Millisecond
)

// GetRequestBytes returns the memory of a decoded request.
func GetRequestBytes(encodedBytes, operationCount int) int64 {
	return int64(encodedBytes + max(RequestOverheadBytes, operationCount*DecodedOperationBytes))
}

// ByteBudget bounds the bytes that are in use. It is safe for concurrent use.
type ByteBudget struct {
	LimitBytes int64
	usedBytes  atomic.Int64
}

// TryAcquire succeeds while the use is below the limit. It may pass the limit by one
// acquisition, so that small requests cannot starve a large one.
func (budget *ByteBudget) TryAcquire(byteCount int64) bool {
	if budget.usedBytes.Add(byteCount)-byteCount >= budget.LimitBytes {
		budget.Release(byteCount)
		return false
	}
	return true
}

// Release returns byteCount acquired bytes.
func (budget *ByteBudget) Release(byteCount int64) { budget.usedBytes.Add(-byteCount) }

// GetUsedBytes returns the sum of the unreleased acquisitions.
func (budget *ByteBudget) GetUsedBytes() int64 { return budget.usedBytes.Load() }

// Budgets bounds the memory of a node's client traffic. It is safe for concurrent use.
type Budgets struct {
	Requests, LargeRequests ByteBudget
	Responses               ResponseBudget
	Inbound                 *InboundBudget
	calls                   *callLimiter
	getUptime               func() time.Duration
}

// NewBudgets allows budgetBytes for requests in flight, and again for unsent responses. getUptime is the clock of deadlines.
func NewBudgets(budgetBytes int64, getUptime func() time.Duration) *Budgets {
	budgets := &Budgets{Inbound: newInboundBudget(budgetBytes), calls: newCallLimiter(budgetBytes / 2), getUptime: getUptime}
	budgets.Requests.LimitBytes, budgets.Responses.LimitBytes = budgetBytes, budgetBytes
	budgets.LargeRequests.LimitBytes = max(budgetBytes/2, 1)
	return budgets
}

// GetRequestBudget returns the budget of a request that needs byteCount.
func (budgets *Budgets) GetRequestBudget(byteCount int64) *ByteBudget {
	if byteCount > MaxSmallRequestBytes {
		return &budgets.LargeRequests
	}
	return &budgets.Requests
}

// ReleaseRequest returns the whole charge of one request.
func (budgets *Budgets) ReleaseRequest(chargedBytes int64) {
	budgets.GetRequestBudget(chargedBytes).Release(chargedBytes)
}

// ReserveMemory runs before encoded is decoded into a message of the type of prototype. It charges a
// large request, for which it may wait until the uptime deadline, and leaves any other to its handler.
func (budgets *Budgets) ReserveMemory(prototype proto.Message, encoded []byte, deadline time.Duration) (reservedBytes int64, failure *pb.Error) {
	if len(encoded) <= MaxUncountedBytes {
		return 0, nil
	}
	byteCount, failure := EstimateDecodedBytes(prototype, encoded)
	if failure != nil || byteCount <= MaxSmallRequestBytes {
		return 0, failure
	}
	budget := &budgets.LargeRequests
	for !budget.TryAcquire(byteCount) {
		if budgets.getUptime() >= deadline {
			return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"the large requests in flight on this node reach its limit of %d bytes", budget.LimitBytes)
		}
		time.Sleep(budgetPollInterval)
	}
	return byteCount, nil
}
