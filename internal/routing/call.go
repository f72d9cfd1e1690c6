package routing

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// StallTimeout is how long a node may owe a response before a client prefers other nodes.
	StallTimeout = 150 * time.Millisecond
	// AttemptTimeout is the age at which a client repeats an attempt on a silent node.
	AttemptTimeout = 3 * time.Second
	// forwardingDelay is the age at which a call lets a follower forward it to the leader that the
	// follower names, if the client cannot reach that leader. The cluster has replaced a failed leader
	// by then, so only the client's own path is broken. A call never waits for an election on a node.
	forwardingDelay = time.Second
)

// Operation is the kind of a request.
type Operation uint8

// The operations.
const (
	OperationWrite Operation = iota
	OperationGet
	OperationScan
	OperationGetTimestamp
)

// Connections is what a client knows of its connections.
type Connections interface {
	// GetSilence returns how long node has owed a response without sending any, and whether its connection is up.
	GetSilence(node identity.NodeID) (silence time.Duration, isUp bool)
	// FindResponsiveNode returns any node that is up and not silent for StallTimeout, or zero.
	FindResponsiveNode() identity.NodeID
}

// Call decides where the attempts of one client call go, and whether another follows. It does no I/O and
// reads no clock, so the Go client and the simulation share it.
type Call struct {
	Retry
	// Span is the span of a scan. For other operations only Start is set, to the key to route by.
	Span      keyspan.Span
	Operation Operation
	IsReverse bool
	// ReplicaNode is the node that a read names, or zero.
	ReplicaNode identity.NodeID
	// namedLeader is the leader that the last error response named, or zero.
	namedLeader identity.NodeID
}

// MakeCall returns the state of request before its first attempt. It retains only span.
func MakeCall(request *pb.Request, span keyspan.Span) Call {
	call := Call{Span: span}
	switch {
	case request.Get != nil:
		call.Operation, call.ReplicaNode = OperationGet, identity.NodeID(request.Get.ReplicaNodeId)
	case request.Scan != nil:
		call.Operation, call.ReplicaNode, call.IsReverse = OperationScan, identity.NodeID(request.Scan.ReplicaNodeId), request.Scan.Reverse
	case request.GetTimestamp != nil:
		call.Operation = OperationGetTimestamp
	}
	return call
}

// FindSegment returns the route that the call needs first.
func (call *Call) FindSegment(routes *Cache) Segment {
	if call.Operation == OperationScan {
		return routes.FindEdge(call.Span, call.IsReverse)
	}
	return routes.FindSegment(call.Span.Start)
}

// SelectTarget returns the node for the next attempt of a call of the given age, or zero, and whether
// that node can serve it from one replica.
func (call *Call) SelectTarget(segment Segment, connections Connections, age time.Duration) (identity.NodeID, bool) {
	isUp := func(node identity.NodeID) bool {
		_, isUp := connections.GetSilence(node)
		return isUp
	}
	leader := identity.NodeID(segment.Route.GetLeaderNodeId())
	leaderSilence, isLeaderUp := connections.GetSilence(leader)
	node := call.SelectNode(segment.Route, func(node identity.NodeID) bool {
		if node == leader {
			return isLeaderUp
		}
		silence, isUp := connections.GetSilence(node)
		return isUp && silence < StallTimeout
	})
	if call.ReplicaNode != 0 && isUp(call.ReplicaNode) {
		return call.ReplicaNode, false
	}
	if node == 0 {
		if slices.ContainsFunc(segment.Route.GetShard().GetReplicas(), func(replica *pb.ReplicaDescriptor) bool {
			return isUp(replica.GetNode())
		}) {
			return 0, false // The replicas are slow, and forwarding would only add to their load.
		}
		return connections.FindResponsiveNode(), false
	}
	isForwarded := node != leader && leader != 0 && leader == call.namedLeader && age > forwardingDelay &&
		(!isLeaderUp || leaderSilence > AttemptTimeout)
	isLocal := call.Operation != OperationGetTimestamp && call.ReplicaNode == 0 &&
		(call.Operation != OperationScan || segment.Span.Equal(call.Span))
	return node, isLocal && !isForwarded
}

// ReadResponse returns the failure of the attempt that got response, or nil if it succeeded.
func (call *Call) ReadResponse(response *pb.Response) *pb.Error {
	if failure := response.Error; failure != nil {
		if call.namedLeader = 0; len(failure.Routes) > 0 {
			call.namedLeader = identity.NodeID(failure.Routes[0].LeaderNodeId)
		}
		return failure
	}
	hasResult := [...]bool{
		OperationWrite: response.Write != nil, OperationGet: response.Get != nil,
		OperationScan: response.Scan != nil, OperationGetTimestamp: response.GetTimestamp != nil,
	}
	if !hasResult[call.Operation] {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "response has neither an error nor the operation's result")
	}
	return nil
}

// HandleFailure records a failed attempt. It reports whether another may follow, and whether that needs a new request ID.
func (call *Call) HandleFailure(failure *pb.Error) (isRetryable, needsNewID bool) {
	needsNewID = failure.Code == pb.ErrorCode_ERROR_CODE_ABORTED && call.Operation == OperationWrite
	return call.RecordFailure(failure) || needsNewID, needsNewID
}
