package guard

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/limiter"
)

const (
	// RequestOverheadBytes is the least that a call is charged.
	RequestOverheadBytes = admission.RequestOverheadBytes
	// MaxSmallRequestBytes is the charge above which a request has a budget apart from the others, which it would fill.
	MaxSmallRequestBytes = admission.MaxCountedBytes
	// MaxBudgetWait bounds a large request's wait for its budget. It waits because a refusal makes its client send it again.
	MaxBudgetWait = time.Second
)

// Budgets bounds the memory of a node's client traffic. It is safe for concurrent use.
type Budgets struct {
	Requests, LargeRequests limiter.Limiter
	Connections             limiter.Limiter
	Responses               ResponseBudget
	Inbound                 *InboundBudget
	calls                   *callLimiter
	getUptime               func() time.Duration
}

// NewBudgets allows budgetBytes for requests in flight, and again for unsent responses. getUptime is the clock of deadlines.
func NewBudgets(budgetBytes int64, getUptime func() time.Duration) *Budgets {
	budgets := &Budgets{Inbound: newInboundBudget(budgetBytes), calls: newCallLimiter(budgetBytes / 2), getUptime: getUptime}
	budgets.Requests.Limit, budgets.Responses.Limit = budgetBytes, budgetBytes
	budgets.LargeRequests.Limit = max(budgetBytes/2, 1)
	budgets.Connections.Limit = max(connectionBudgetFactor*budgetBytes, minConnectionBudgetBytes)
	return budgets
}

// GetRequestBudget returns the budget of a request that needs byteCount.
func (budgets *Budgets) GetRequestBudget(byteCount int64) *limiter.Limiter {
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
func (budgets *Budgets) ReserveMemory(user string, prototype proto.Message, encoded []byte, deadline time.Duration,
) (reservedBytes int64, failure *pb.Error) {
	if len(encoded) <= MaxUncountedBytes {
		return 0, nil
	}
	byteCount, failure := EstimateDecodedBytes(prototype, encoded)
	if failure != nil || byteCount <= MaxSmallRequestBytes {
		return 0, failure
	}
	ctx, cancel := context.WithTimeout(context.Background(), deadline-budgets.getUptime())
	defer cancel()
	if budgets.LargeRequests.Acquire(ctx, user, byteCount) != nil {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the large requests in flight on this node reach its limit of %d bytes", budgets.LargeRequests.Limit)
	}
	return byteCount, nil
}
