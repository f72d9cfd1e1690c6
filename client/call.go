package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// writeID is the part of a request ID that differs between the writes of one client.
type writeID struct {
	sequence, lowestUnanswered uint64
	timestamp                  Timestamp
	// afterTimestamp is the result of getAfterTimestamp when the client issued the ID.
	afterTimestamp uint64
}

// call is one operation with its retries. It has one owner at a time: a running goroutine, the
// pending calls of a connection, or the delayed calls of the monitor.
type call struct {
	client  *Client
	binding *binding
	ctx     context.Context
	done    func(*pb.Response, error)
	// preferred, if not nil, is the node for a GetTimestamp until an attempt fails.
	preferred *connection
	// forwarder is the node of the current attempt if no known replica was up, and otherwise nil.
	forwarder *connection
	// probe is set if the call is a probe, which has one attempt and does not count as pending.
	probe *routing.Probe
	// sessionRead is set for both calls of a session read, and isHedge for the second.
	sessionRead *sessionRead
	isHedge     bool
	// payload is the encoded Request, without the fields that appendAttempt adds.
	payload []byte
	// moveCount is the number of attempts that were withdrawn for a better path.
	moveCount int32
	// isDirect is the flag of the current attempt.
	isDirect bool
	// hasMetOutage is set once the call has found no leader to go to. It then counts in Client.outageCalls.
	hasMetOutage bool
	// isNamed is set for a named purge, and mayHoldName once its name may be claimed. hasClaim is set for the steps after the claim.
	isNamed, mayHoldName, hasClaim bool
	id                             writeID
	cutoff                         Timestamp
	retry                          routing.Call
	startTime                      time.Duration
	// attemptTime is when the current attempt began or, for a delayed call, when the next one is due.
	attemptTime time.Duration
}

// newCall validates and encodes request, and reserves its share of the pending limits.
func (client *Client) newCall(ctx context.Context, request *pb.Request, span keyspan.Span) (*call, error) {
	if failure := request.Validate(); failure != nil {
		return nil, convertError(failure, nil)
	}
	size := request.SizeVT()
	callCount, byteCount := client.pendingCalls.Add(1), client.pendingBytes.Add(int64(size))
	if callCount > int64(client.options.MaxPendingCalls) || (callCount > 1 && byteCount > int64(client.options.MaxPendingBytes)) {
		client.releasePending(size)
		client.overload.recordPendingLimit(client.getTime())
		return nil, newError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "client has %d pending calls of %d bytes; MaxPendingCalls is %d and MaxPendingBytes is %d",
			callCount, byteCount, client.options.MaxPendingCalls, client.options.MaxPendingBytes)
	}
	if callCount == 1 && client.monitor.isIdle.Load() {
		notifyChannel(client.monitor.wake)
	}
	return client.encodeCall(ctx, request, size, span), nil
}

// encodeCall returns the call of a valid request of size bytes, whose share of the pending limits is reserved.
func (client *Client) encodeCall(ctx context.Context, request *pb.Request, size int, span keyspan.Span) *call {
	payload := make([]byte, size, size+len(span.Start)+len(span.End))
	_, _ = request.MarshalToSizedBufferVT(payload) // It cannot fail on a buffer of its size.
	bounds := append(append(payload[size:], span.Start...), span.End...)
	now := client.getTime()
	return &call{
		client: client, binding: client.getBinding(ctx), ctx: ctx, payload: payload, startTime: now, attemptTime: now,
		isNamed: request.Write.GetPurge().GetName() != "",
		retry:   routing.MakeCall(request, keyspan.Span{Start: bounds[:len(span.Start)], End: bounds[len(span.Start):]}),
	}
}

func (client *Client) releasePending(size int) {
	client.pendingCalls.Add(-1)
	client.pendingBytes.Add(-int64(size))
}

// issueIDs gives a request ID to each write of calls that has none. It runs when they are sent,
// because every shard keeps the results from the lowest unanswered sequence on.
func (client *Client) issueIDs(calls []*call) {
	if len(calls) == 0 {
		return
	}
	timestamp := NewTimestamp(time.Now())
	client.sequenceMutex.Lock()
	defer client.sequenceMutex.Unlock()
	for _, call := range calls {
		if call.retry.Operation == routing.OperationWrite && call.id.sequence == 0 {
			call.id.sequence, call.id.lowestUnanswered = client.sequencer.Issue()
			call.id.afterTimestamp = call.binding.received.getAfterTimestamp()
			call.id.timestamp = cmp.Or(Timestamp(call.retry.GetRequiredIDTimestamp()), timestamp)
		}
	}
}

func (call *call) releaseID() {
	if call.id.sequence != 0 {
		call.client.sequenceMutex.Lock()
		call.client.sequencer.Release(call.id.sequence)
		call.client.sequenceMutex.Unlock()
		call.id = writeID{}
	}
}

// findSegment returns the route that the call needs first. The caller holds routeMutex.
func (call *call) findSegment() routing.Segment { return call.retry.FindSegment(call.client.routes) }

// getKeyIn returns the call's first key in the result of findSegment.
func (call *call) getKeyIn(segment routing.Segment) []byte {
	if call.retry.Operation == routing.OperationScan {
		return segment.Span.Start
	}
	return call.retry.Span.Start
}

func (call *call) findRoute() *pb.Route {
	call.client.routeMutex.RLock()
	defer call.client.routeMutex.RUnlock()
	return call.findSegment().Route
}

// dispatch starts an attempt at attemptTime.
func (call *call) dispatch() {
	if cause := call.getEndCause(call.attemptTime); cause != nil {
		call.fail(cause)
		return
	}
	var connection *connection
	connection, call.isDirect = call.selectConnection()
	if connection != nil && call.retry.Operation == routing.OperationGetTimestamp {
		connection = connection.getCutoffConnection()
	}
	if connection == nil {
		call.handleFailure(routing.NewNoNodeError(call.retry.GetRoute()))
	} else if err := connection.enqueue(call); err != nil {
		call.handleFailure(routing.NewTransportError(connection.node, err, false))
	}
}

// selectConnection returns the connection for the next attempt, or nil, and whether that node can
// serve the call from one replica.
func (call *call) selectConnection() (selected *connection, isDirect bool) {
	client := call.client
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	if call.binding != client.binding.Load() {
		return nil, false
	}
	segment := call.findSegment()
	if call.sessionRead != nil {
		if selected = call.selectSessionReplica(segment); selected != nil || call.isHedge {
			return selected, true
		}
	}
	node, isDirect := call.retry.SelectTarget(segment, call)
	if leader := identity.NodeID(segment.Route.GetLeaderNodeId()); node != leader && call.IsBypassed(leader) {
		client.connections[leader].bypassedSegment.Store(new(segment))
	}
	call.forwarder = nil
	if segment.Route != nil && !isDirect && segment.Route.Shard.FindReplica(node) == nil {
		call.forwarder = client.connections[node]
	}
	if segment.Route == nil || call.forwarder != nil {
		client.lookups.addLookup(call.getKeyIn(segment), segment.Route)
	}
	if call.retry.GetPath(node).IsBypass {
		call.recordOutage()
	}
	if call.preferred.isUp() && call.retry.GetLastFailure() == nil {
		return call.preferred, false
	}
	return client.connections[node], isDirect
}

// GetSilence implements routing.Connections. The caller holds routeMutex.
func (call *call) GetSilence(node identity.NodeID) (silence time.Duration, isUp bool) {
	connection := call.client.connections[node]
	if !connection.isUp() {
		return 0, false
	}
	return connection.getSilence(call.attemptTime), true
}

// IsBypassed implements routing.Connections. The caller holds routeMutex.
func (call *call) IsBypassed(node identity.NodeID) bool {
	connection := call.client.connections[node]
	return connection != nil && connection.isBypassed.Load()
}

// FindResponsiveNode implements routing.ClientConnections. The caller holds routeMutex.
func (call *call) FindResponsiveNode() identity.NodeID {
	canForward := func(candidate *connection) bool {
		return candidate.isResponsive(call.attemptTime) &&
			(call.retry.GetRoute() == nil || call.attemptTime >= time.Duration(candidate.forwardingTime.Load()))
	}
	gateway := &call.client.lookups.gateway
	if node := identity.NodeID(gateway.Load()); call.retry.GetLastFailure() == nil && canForward(call.client.connections[node]) {
		return node
	}
	for node, connection := range call.client.connections {
		if canForward(connection) {
			gateway.Store(uint32(node))
			return node
		}
	}
	return 0
}

// handleResponse does not retain response, nor does call.done.
func (call *call) handleResponse(response *pb.Response) {
	if call.probe != nil {
		call.client.monitor.finishProbe(call, response)
		return
	}
	if cause := call.binding.getEndCause(); cause != nil && errors.Is(cause, ErrClusterReplaced) {
		call.fail(cause)
		return
	}
	if failure := call.retry.ReadResponse(response); failure != nil {
		call.client.updateRoutes(call.binding, failure.Routes)
		if failure.Code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD && call.findRoute() == call.retry.GetRoute() {
			call.client.monitor.needsRoutes.Store(true)
		}
		if failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED && !failure.IsRateLimited && call.forwarder != nil {
			call.forwarder.forwardingTime.Store(int64(call.client.getTime() + forwardingPause))
		}
		if failure.Code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
			call.binding.received.observeTimestamp(failure.Timestamp)
			call.observeResponse(response)
		}
		call.mayHoldName = call.mayHoldName || call.isNamed && slices.Contains(claimingCodes, failure.Code)
		call.handleFailure(&pb.Error{
			PreconditionIndex: failure.PreconditionIndex, AddPosition: failure.AddPosition,
			Code: failure.Code, Message: strings.Clone(failure.Message), Timestamp: failure.Timestamp,
			HasBacklog: failure.HasBacklog, IsRateLimited: failure.IsRateLimited,
		})
		return
	}
	if call.retry.GetLastFailure() != nil {
		call.client.monitor.recordRecovery(call.retry.GetRoute())
	}
	timestamp := max(response.Write.GetCommitTimestamp(), response.Get.GetReadTimestamp(), response.Scan.GetReadTimestamp())
	call.binding.received.observeTimestamp(timestamp)
	call.observeResponse(response)
	call.finish(response, nil)
}

// handleFailure retries or ends the call after a failed attempt.
func (call *call) handleFailure(failure *pb.Error) {
	if call.probe != nil {
		call.client.monitor.finishProbe(call, nil)
		return
	}
	isRetryable, needsNewID := call.retry.HandleFailure(failure)
	if routing.IsRouteFailure(failure) {
		call.recordOutage()
	}
	call.mayHoldName = call.mayHoldName || call.isNamed && failure.Code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	if needsNewID {
		call.releaseID() // The next attempt gets a new one.
	} else if !isRetryable || (failure.HasBacklog || failure.IsRateLimited) && call.mustShed(call.client.getTime()) {
		call.fail(nil)
		return
	}
	backoff := call.retry.GetBackoff(call.findRoute(), rand.Float64())
	now := call.client.getTime()
	if cause := call.getEndCause(now); cause != nil {
		call.fail(cause)
		return
	}
	call.attemptTime = now + backoff
	if backoff == 0 {
		call.dispatch()
	} else {
		call.client.monitor.scheduleRetry(call)
	}
}

// getStallTimeout returns the age from which the attempt may move to another node. For a read, it doubles with each move
// after the second: a move discards the transfer of the response, which may take longer than a leadership lasts.
func (call *call) getStallTimeout() time.Duration {
	const promptMoveCount, maxDoublings = 2, 7
	if call.retry.Operation == routing.OperationWrite {
		return routing.StallTimeout
	}
	return routing.StallTimeout << min(max(call.moveCount-promptMoveCount, 0), maxDoublings)
}

// getRemainingTime returns the time until the call ends, or zero if no attempt waits that long on a node.
func (call *call) getRemainingTime() time.Duration {
	if call.probe != nil {
		return 0
	}
	endTime := call.startTime + call.client.options.Timeout
	if deadline, hasDeadline := call.ctx.Deadline(); hasDeadline {
		endTime = deadline.Sub(call.client.origin)
	}
	if endTime-call.attemptTime > routing.AttemptTimeout+busyTimeout {
		return 0
	}
	return max(endTime-call.client.getTime(), 1)
}

// getEndCause returns why the call may not continue, or nil.
func (call *call) getEndCause(now time.Duration) error {
	if cause := cmp.Or(call.ctx.Err(), call.binding.getEndCause()); cause != nil {
		return cause
	}
	if call.isSuperseded() {
		return errHedgeEnded
	}
	if now-call.startTime >= call.client.options.Timeout {
		if _, hasDeadline := call.ctx.Deadline(); !hasDeadline {
			return context.DeadlineExceeded
		}
	}
	return nil
}

// fail ends the call with its last failure. cause is nil if that failure is not retryable.
func (call *call) fail(cause error) {
	if errors.Is(cause, ErrClusterReplaced) {
		failure := &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "the call is not repeated on a successor", cause: cause}
		if call.retry.Operation == routing.OperationWrite {
			markOutcomeUnknown(failure)
		}
		call.finish(nil, failure)
		return
	}
	if call.retry.GetLastFailure() == nil {
		call.retry.RecordFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request was not sent"))
	}
	call.finish(nil, call.reportHeldName(convertError(call.retry.GetFinalError(call.retry.Operation == routing.OperationWrite), cause)))
}

func (call *call) finish(response *pb.Response, err error) {
	call.releaseID()
	if call.hasMetOutage {
		call.client.outageCalls.Add(-1)
	}
	call.client.releasePending(len(call.payload))
	call.done(response, err)
}
