// Package guard enforces what each gRPC method declares in its Method: authorization, size limits and permits.
// It also holds the budgets that bound the memory of requests and responses.
package guard

import (
	"math"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// Method holds all guards of one gRPC method. Its fence follows from its request: see pb.FindFenceField.
type Method struct {
	// Level is checked before the request is received. The handler checks the permissions on spans.
	Level security.Level
	// MaxRequestBytes limits each encoded message.
	MaxRequestBytes int
	// MaxUserCallCount is the number of one user's calls with one permitScope that run at once on a node, or AdmittedPerRequest.
	MaxUserCallCount int
	// GetScope is nil if the method addresses no data shard. request need not be valid.
	GetScope func(request any) Scope
	// IsRead is set if the method changes nothing, so that a node may refuse to queue its response.
	// Registration sets it if pb.IsReadOnlyMethod is true, so only third-party services declare it.
	IsRead bool
	// IsDiagnostic is set if the method must work without any quorum. It returns no value and changes nothing.
	// Registration sets it for the reads above security.LevelUser.
	IsDiagnostic bool
	// IgnoresRoles admits only the users that have Level without any role.
	IgnoresRoles bool
	// ValidatesOwnText is set if the handler checks the request's strings, without reflection.
	ValidatesOwnText bool
	// HasOwnReceiveQueue keeps the method's unfinished requests from delaying the connection's other unary calls.
	HasOwnReceiveQueue bool
	// IsUrgent lets one request at a time pass a full queue. It fails instead of waiting for memory, and if its connection overflows.
	IsUrgent bool
}

// Methods maps full method names to their guards.
type Methods map[string]Method

// Values of Method.MaxRequestBytes.
const (
	SmallRequestBytes = streamWindowBytes
	LargeRequestBytes = pb.MaxMessageBytes
)

// Values of Method.MaxUserCallCount.
const (
	// AdmittedPerRequest marks the data methods, whose handlers charge each request instead.
	AdmittedPerRequest = 0
	// PageCallCount is for calls that build megabytes.
	PageCallCount = 4
	// DirectoryCallCount is for those that mostly wait for the directory.
	DirectoryCallCount = 16
	CheapCallCount     = 64
	// ChunkCallCount keeps a shard busy with the chunks of one import.
	ChunkCallCount = 8
	// UnqueuedCallCount is for calls that never end, behind which another would wait forever. Only their memory is limited.
	UnqueuedCallCount = math.MaxInt32
)

// Scope is what a call may wait for.
type Scope struct {
	Spans []*pb.Span
	// NeedsDirectory distinguishes the calls of a method that need the directory beside the shards of Spans.
	NeedsDirectory bool
}

// GetSpanScope is the Method.GetScope of a request with one span.
func GetSpanScope(request any) Scope {
	return Scope{Spans: []*pb.Span{request.(interface{ GetSpan() *pb.Span }).GetSpan()}}
}

// DataService implements the unary methods that are AdmittedPerRequest.
type DataService interface {
	// BindCall returns the implementation for one call, and that call's state.
	BindCall() (implementation any, call *DataCall)
}

// DataCall is the state that the guard shares with the handler of a unary data request.
type DataCall struct {
	// ReservedBytes is the charge of a large request. The handler takes it, and sets it to zero.
	ReservedBytes int64
	// HasLargeResponse is set by the handler if the response counts against the response budget.
	HasLargeResponse bool
}
