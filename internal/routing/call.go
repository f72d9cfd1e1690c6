package routing

import (
	"hash/crc32"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Operation is the kind of a request.
type Operation uint8

// The operations.
const (
	OperationWrite Operation = iota
	OperationGet
	OperationScan
	OperationGetTimestamp
	// OperationMultiGet is also that of a multi-scan.
	OperationMultiGet
	OperationGetUsage
)

// ClientConnections is what a client knows of its connections.
type ClientConnections interface {
	Connections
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
	isBypass    bool
}

// GetPath returns the path of the last attempt, which went to node.
func (call *Call) GetPath(node identity.NodeID) Path { return Path{node, call.route, call.isBypass} }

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
	case request.MultiGet != nil, request.MultiScan != nil:
		call.Operation = OperationMultiGet
	case request.GetUsage != nil:
		call.Operation = OperationGetUsage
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

// SelectTarget returns the node for the next attempt, or zero, and whether
// that node can serve it from one replica.
func (call *Call) SelectTarget(segment Segment, connections ClientConnections) (identity.NodeID, bool) {
	isUp := func(node identity.NodeID) bool {
		_, isUp := connections.GetSilence(node)
		return isUp
	}
	leader := identity.NodeID(segment.Route.GetLeaderNodeId())
	isBypassed := connections.IsBypassed(leader)
	call.isBypass = isBypassed
	if isBypassed && call.rotation == 0 {
		call.rotation = selectForwarder(segment.Route, call.Span.Start)
	}
	// A silent leader has probably been replaced. A follower names its successor in one round trip, and a probe only after StallTimeout.
	silence, isLeaderUp := connections.GetSilence(leader)
	asksFollower := silence >= 2*StallTimeout && call.lastFailure == nil &&
		slices.ContainsFunc(segment.Route.GetShard().GetReplicas(), func(replica *pb.ReplicaDescriptor) bool {
			return replica.IsVoter() && isResponsive(connections, replica.GetNode())
		})
	node := call.SelectNode(segment.Route, func(node identity.NodeID) bool {
		if node == leader {
			return !isBypassed && !asksFollower && isLeaderUp
		}
		return isResponsive(connections, node)
	})
	if call.ReplicaNode != 0 && isUp(call.ReplicaNode) {
		return call.ReplicaNode, false
	}
	if node == 0 {
		if slices.ContainsFunc(segment.Route.GetShard().GetReplicas(), func(replica *pb.ReplicaDescriptor) bool {
			return replica.IsVoter() && isUp(replica.GetNode())
		}) {
			return 0, false // The voters are slow, and forwarding would only add to their load.
		}
		call.isBypass = true
		return connections.FindResponsiveNode(), false
	}
	needsCoordinator := call.Operation == OperationGetTimestamp || call.Operation == OperationMultiGet || call.Operation == OperationGetUsage
	isLocal := !needsCoordinator && call.ReplicaNode == 0 &&
		(call.Operation != OperationScan || segment.Span.Equal(call.Span))
	return node, isLocal && !isBypassed
}

// selectForwarder returns a rotation that spreads the keys of one shard evenly over its followers.
func selectForwarder(route *pb.Route, key []byte) uint32 {
	replicas := route.Shard.Replicas
	leaderIndex := slices.Index(replicas, route.Shard.FindReplica(identity.NodeID(route.LeaderNodeId)))
	return uint32(leaderIndex+1) + crc32.ChecksumIEEE(key)%uint32(max(len(replicas)-1, 1))
}

// ReadResponse returns the failure of the attempt that got response, or nil if it succeeded.
func (call *Call) ReadResponse(response *pb.Response) *pb.Error {
	if failure := response.Error; failure != nil {
		return failure
	}
	hasResult := [...]bool{
		OperationWrite: response.Write != nil, OperationGet: response.Get != nil,
		OperationScan: response.Scan != nil, OperationGetTimestamp: response.GetTimestamp != nil,
		OperationMultiGet: response.Scan != nil, OperationGetUsage: response.GetUsage != nil,
	}
	if !hasResult[call.Operation] {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "response has neither an error nor the operation's result")
	}
	return nil
}

// HandleFailure records a failed attempt. It reports whether another may follow, and whether that needs a new request ID.
func (call *Call) HandleFailure(failure *pb.Error) (isRetryable, needsNewID bool) {
	isRetryable = call.RecordFailure(failure)
	needsNewID = call.Operation == OperationWrite && (failure.Code == pb.ErrorCode_ERROR_CODE_ABORTED || call.GetRequiredIDTimestamp() != 0)
	return isRetryable || needsNewID, needsNewID
}
