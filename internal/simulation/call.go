package simulation

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/session"
)

// call is one request with its retries.
type call struct {
	client   *client
	request  *pb.Request
	deadline time.Duration
	retry    routing.Call
	// ownsID is set if the client's sequencer has issued the write's request ID.
	ownsID bool
	// token is that of the client's session at the start of the call, or nil.
	token *session.Token
	done  func(*pb.Response)
}

func (client *client) newCall(request *pb.Request, deadline time.Duration, done func(*pb.Response)) *call {
	span := keyspan.Span{Start: request.Get.GetKey()}
	switch {
	case request.Write != nil:
		span.Start = request.Write.GetHomeKey()
	case request.Scan != nil:
		span = keyspan.Span{Start: request.Scan.Span.Start, End: request.Scan.Span.End}
	case len(request.GetTimestamp.GetSpans()) > 0:
		span.Start = request.GetTimestamp.Spans[0].Start
	}
	return &call{
		client: client, request: request, deadline: deadline, token: client.session.token,
		retry: routing.MakeCall(request, span), done: done,
	}
}

// startCall retries request until deadline, unless it is a write without an ID. An error passed to
// done holds for all attempts.
func (client *client) startCall(request *pb.Request, deadline time.Duration, done func(*pb.Response)) {
	client.newCall(request, deadline, done).makeAttempt()
}

// sendWrite is startCall for a write that gets its request IDs from the client.
func (client *client) sendWrite(write *pb.WriteRequest, deadline time.Duration, done func(*pb.Response)) {
	call := client.newCall(&pb.Request{Write: write}, deadline, done)
	call.issueID()
	call.makeAttempt()
}

func (call *call) issueID() {
	client, write := call.client, call.request.Write
	call.releaseID()
	write.Id = &pb.RequestId{
		ClientId: client.id, Timestamp: uint64(hlc.FromTime(client.cluster.world.GetWallTime().Add(client.clockOffset))),
	}
	write.Id.Timestamp = cmp.Or(call.retry.GetRequiredIDTimestamp(), write.Id.Timestamp)
	write.Id.Sequence, write.LowestUnansweredSequence = client.sequencer.Issue()
	call.ownsID = true
}

func (call *call) releaseID() {
	if call.ownsID {
		call.client.sequencer.Release(call.request.Write.Id.Sequence)
	}
}

// FindResponsiveNode implements routing.ClientConnections.
func (client *client) FindResponsiveNode() identity.NodeID {
	cluster := client.cluster
	for _, index := range cluster.random.Perm(len(cluster.machines)) {
		if silence, isUp := client.GetSilence(cluster.machines[index].id); isUp && silence < routing.StallTimeout {
			return cluster.machines[index].id
		}
	}
	return 0
}

// isRouted reports whether the Go client could send the request. Others go to any node, as from a plain gRPC caller.
func (call *call) isRouted() bool {
	write := call.request.Write
	return call.client.isDirect && (write == nil || write.Id != nil && (write.Cutoff != 0 || len(write.RangeDeletes) == 0))
}

func (call *call) makeAttempt() {
	client, cluster := call.client, call.client.cluster
	client.followSuccessor()
	if call.request.Direct = false; !call.isRouted() {
		client.sendAttempt(drawElement(cluster.random, cluster.machines...), call.request, call.handleResponse)
		return
	}
	// The Go client asks both the leader and a follower for a cutoff.
	findSegment := func() routing.Segment { return call.retry.FindSegment(client.routes) }
	node, isDirect := call.selectSessionTarget(findSegment()), true
	if node == 0 {
		node, isDirect = call.retry.SelectTarget(findSegment(), client)
	}
	if node == 0 {
		cluster.world.Schedule(time.Microsecond, func() { call.handleFailure(routing.NewNoNodeError(call.retry.GetRoute())) })
		return
	}
	attempt := &routing.Attempt{Node: node, Route: call.retry.GetRoute(), FindSegment: findSegment, Withdraw: call.handleFailure}
	if call.retry.ReplicaNode == 0 {
		client.Watch(attempt)
	}
	client.BeginRequest(node)
	call.request.Direct = isDirect
	client.sendAttempt(cluster.findMachine(node), call.request, func(response *pb.Response) {
		if client.EndRequest(node, response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN); attempt.Finish() {
			call.handleResponse(response)
		}
	})
}

func (call *call) handleResponse(response *pb.Response) {
	if call.token != nil {
		call.token.ObserveResponse(call.request, response)
	}
	if failure := call.retry.ReadResponse(response); failure != nil {
		call.client.routes.UpdateAll(failure.Routes)
		call.handleFailure(failure)
		return
	}
	call.releaseID()
	call.done(response)
}

func (call *call) handleFailure(failure *pb.Error) {
	cluster, write := call.client.cluster, call.request.Write
	isRetryable, needsNewID := call.retry.HandleFailure(failure)
	if !isRetryable || needsNewID && !call.ownsID || cluster.getTime() >= call.deadline || write != nil && write.Id == nil {
		call.releaseID()
		call.done(&pb.Response{Error: call.retry.GetFinalError(write != nil)})
		return
	}
	if needsNewID {
		call.issueID()
	}
	var route *pb.Route
	if call.isRouted() {
		route = call.retry.FindSegment(call.client.routes).Route
	}
	cluster.counts["client retries"]++
	cluster.world.Schedule(call.client.backoffFactor*call.retry.GetBackoff(route, cluster.random.Float64()), call.makeAttempt)
}
