// Package backend is the node as its services see it: its components, its startup state, and the authorization
// and fencing of calls.
package backend

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
	"github.com/wilvane/tidemark/internal/transport"
)

// Backend is the state that all services of one node share.
type Backend struct {
	AdvertiseAddress, Zone string
	// Credentials is nil for plaintext.
	Credentials *security.NodeCredentials
	Logger      *slog.Logger
	BootID      identity.BootID
	// GetIdentity returns zero IDs until the node belongs to a cluster.
	GetIdentity func() recipient.Identity
	Budgets     *guard.Budgets
	Metrics     *metrics.Registry
	IsStopping  atomic.Bool

	startTime time.Time
	// startupReason says what the node waits for. It is nil once the node runs, and the fields
	// below do not change from then on.
	startupReason atomic.Pointer[string]

	Loop    *osenv.Loop
	Network *transport.TCP
	// Node and Clock belong to the loop.
	Node  *node.Node
	Clock *hlc.Clock
	// Authorizer is nil if every caller may do everything.
	Authorizer Authorizer
	GRPCServer *guard.Server
}

// New starts the uptime, and creates the budgets for budgetBytes.
func New(budgetBytes int64) *Backend {
	backend := &Backend{startTime: time.Now(), Metrics: metrics.NewRegistry()}
	backend.Budgets = guard.NewBudgets(budgetBytes, backend.GetUptime)
	return backend
}

// GetUptime returns the monotonic time since New.
func (backend *Backend) GetUptime() time.Duration { return time.Since(backend.startTime) }

// SetStartupReason records what the starting node waits for.
func (backend *Backend) SetStartupReason(reason string) { backend.startupReason.Store(&reason) }

// IsStarted reports whether the node's loop runs.
func (backend *Backend) IsStarted() bool { return backend.startupReason.Load() == nil }

// DescribeStartup returns the error message for a call that arrives before the node runs.
func (backend *Backend) DescribeStartup() string {
	if reason := backend.startupReason.Load(); reason != nil {
		return "the node is starting: " + *reason
	}
	return "the node has just started"
}

// MarkStarted records that the node's loop runs.
func (backend *Backend) MarkStarted() { backend.startupReason.Store(nil) }
