package guard

import (
	"sync"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// These are the charges of an idle connection: its buffers, its state and the stacks of its goroutines.
const (
	FramedConnectionBytes = 8 << 10
	grpcConnectionBytes   = 80 << 10
	tlsSessionBytes       = 16 << 10
	// connectionBudgetFactor is the limit of Budgets.Connections as a multiple of that of Budgets.Requests.
	connectionBudgetFactor, minConnectionBudgetBytes = 4, 4 << 20
	adminShareDivisor                                = 4
)

var connectionCount atomic.Uint64

// NewConnectionID returns an admission.Source.ID that no other connection, and no peer, has.
func NewConnectionID() uint64 { return 1<<32 + connectionCount.Add(1) }

// AdmitConnection charges a connection until release, which may be called repeatedly. Once the budget is full, it admits
// only nodes, and the user admin up to 1/adminShareDivisor of it.
func (budgets *Budgets) AdmitConnection(caller Caller, byteCount int64) (release func(), refusal *pb.Error) {
	budget := &budgets.Connections
	if caller.Certificate != nil {
		byteCount += tlsSessionBytes
	}
	// Without TLS there is no other user to leave a share for.
	if caller.Name == security.NodeUser || (caller.Certificate == nil || caller.Name == security.AdminUser) && budget.GetFree() > 0 ||
		caller.Name == security.AdminUser && budget.GetShare(caller.Name) < budget.Limit/adminShareDivisor {
		budget.ChargeShare(caller.Name, byteCount)
	} else if !budget.TryAcquireShare(caller.Name, byteCount) {
		return func() {}, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the connections of user %q count as %d bytes, and %d remain free on this node; share clients, or raise --memory",
			caller.Name, budget.GetShare(caller.Name), max(budget.GetFree(), 0))
	}
	return sync.OnceFunc(func() { budget.ReleaseShare(caller.Name, byteCount) }), nil
}
