package coordinator

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
)

const (
	// maxCallCount limits the unanswered attempts on one node.
	maxCallCount = 8192
	// maxStepTimeout bounds an attempt to resolve a part, which blocks reads and erasure meanwhile. A slower disk counts as stalled.
	maxStepTimeout = 12 * time.Second
	// retrySpacing is the mean time between a node's retries when many wait. It bounds their rate
	// during an outage, which would otherwise grow with the backlog.
	retrySpacing = 200 * time.Microsecond
)

// scheduleRetry runs retry after backoff, or later if many retries wait and backoff is not zero.
func (coordinator *Coordinator) scheduleRetry(backoff time.Duration, retry func()) {
	if backoff > 0 {
		backoff = max(backoff, time.Duration(float64(coordinator.backoffCount)*float64(retrySpacing)*(0.5+coordinator.options.Random.Float64())))
	}
	coordinator.stats.RetryCount++
	coordinator.backoffCount++
	coordinator.options.Loop.Schedule(backoff, func() {
		coordinator.backoffCount--
		retry()
	})
}

// job holds what the shard calls of one request or one commit phase have in common.
type job struct {
	coordinator *Coordinator
	isSystem    bool
	// principal is the user who made the request, or empty.
	principal string
	// timeout limits the retries on each shard. Zero means no limit.
	timeout time.Duration
	// transferTime extends timeout, and that of each attempt, for a large write.
	transferTime time.Duration
	// isForwarded is set for a client's request, whose attempts pass the admission of the nodes that serve them.
	isForwarded bool
	// isCancelled stops the job's calls, whose callbacks then never run.
	isCancelled bool
	// sessionRead is nil for any other request.
	sessionRead *sessionRead
}

func (job *job) getRoutes() *routing.Cache { return job.coordinator.getRoutes(job.isSystem) }

func (job *job) getTime() time.Duration { return job.coordinator.options.Loop.GetMonotonicTime() }

func (job *job) hasExpired(startTime time.Duration) bool {
	return job.timeout != 0 && job.getTime()-startTime >= job.timeout+job.transferTime
}

// send makes one attempt on node, and adds the routes of the response to the cache. A transport
// failure becomes the response's error.
func (job *job) send(node identity.NodeID, route *pb.Route, request *coordinatorpb.ShardRequest, timeout time.Duration,
	done func(*coordinatorpb.ShardResponse),
) {
	job.addRoute(request, route)
	job.coordinator.sendRequest(node, request, timeout, func(response *coordinatorpb.ShardResponse) {
		if !job.isCancelled {
			done(response)
		}
	})
}

// addRoute completes a request that is sent under route.
func (job *job) addRoute(request *coordinatorpb.ShardRequest, route *pb.Route) {
	request.IsSystem, request.Principal, request.Term = job.isSystem, job.principal, route.GetTerm()
	// The response has a route only if the term differs, and a route without a leader needs one.
	if route.GetLeaderNodeId() == 0 {
		request.Term = 0
	}
	request.ShardId, request.Generation = route.GetShard().GetId(), route.GetShard().GetGeneration()
}

// sendRequest is job.send for a request that is complete.
func (coordinator *Coordinator) sendRequest(node identity.NodeID, request *coordinatorpb.ShardRequest, timeout time.Duration,
	done func(*coordinatorpb.ShardResponse),
) {
	loop, router := coordinator.options.Loop, coordinator.router
	if router.GetRequestCount(node) >= maxCallCount && !request.IsSystem {
		loop.Post(func() {
			done(&coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"node %d has %d unanswered calls to node %d", coordinator.options.NodeID, maxCallCount, node)})
		})
		return
	}
	router.BeginRequest(node)
	shardMethod.Call(coordinator.options.Endpoint, node, request, timeout, func(response *coordinatorpb.ShardResponse, err error) {
		if router.EndRequest(node, err == nil); err != nil {
			response = &coordinatorpb.ShardResponse{Error: routing.NewTransportError(node, err, rpc.MayHaveBeenDelivered(err))}
		}
		for _, routes := range [...][]*pb.Route{response.Routes, response.Error.GetRoutes()} {
			for _, route := range routes {
				coordinator.getRoutes(route.GetShard().GetShardID().IsSystem()).Update(route)
			}
		}
		done(response)
	})
}

// shardCall is one operation on one shard, with its retries.
type shardCall struct {
	job *job
	// findSegment returns the current route of the operation.
	findSegment func() routing.Segment
	// buildRequest returns a new request for an attempt on segment. If the operation does not fit
	// in segment, it returns nil, and done gets nil.
	buildRequest func(segment routing.Segment) *coordinatorpb.ShardRequest
	// replicaNode is the only node that may serve the call, or zero.
	replicaNode identity.NodeID
	isWrite     bool
	// isSessionRead lets any replica serve the call.
	isSessionRead bool
	// done gets the successful response, or one with the final error.
	done func(*coordinatorpb.ShardResponse)

	retry     routing.Retry
	startTime time.Duration
}

// newKeyCall returns a call on the shard that holds key. buildRequest need not set Key.
func (job *job) newKeyCall(key []byte, buildRequest func(routing.Segment) *coordinatorpb.ShardRequest,
	done func(*coordinatorpb.ShardResponse),
) *shardCall {
	return &shardCall{
		job:         job,
		findSegment: func() routing.Segment { return job.getRoutes().FindSegment(key) },
		buildRequest: func(segment routing.Segment) *coordinatorpb.ShardRequest {
			request := buildRequest(segment)
			request.Key, request.End = key, segment.Span.End
			return request
		},
		done: done,
	}
}

func (call *shardCall) start() {
	call.startTime = call.job.getTime()
	call.makeAttempt()
}

func (call *shardCall) makeAttempt() {
	if call.job.isCancelled {
		return
	}
	segment := call.findSegment()
	request := call.buildRequest(segment)
	if request == nil {
		call.done(nil)
		return
	}
	node, relayedLeader := call.selectNode(segment.Route)
	if node == 0 {
		call.job.coordinator.replaceStaleRoute(call.job.isSystem, request.Key, 0)
		call.handleFailure(routing.NewNoNodeError(segment.Route))
		return
	}
	windows := &call.job.coordinator.readWindows
	var window *readWindow
	if call.replicaNode == 0 { // A silent replica must not delay the reads that the leader serves.
		window = windows.getWindow(request.Request, segment.Route)
	}
	if window != nil && !windows.hasRoom(window) {
		call.waitForWindow(window, request.Request)
		return
	}
	timeout := call.retry.GetAttemptTimeout()
	if call.job.timeout != 0 {
		timeout = min(timeout, max(call.startTime+call.job.timeout-call.job.getTime(), routing.MaxBackoff))
	} else if request.Command != nil {
		timeout = min(timeout, maxStepTimeout)
	}
	if timeout += call.job.transferTime; relayedLeader != 0 {
		request.Relay = &coordinatorpb.Relay{LeaderNodeId: uint32(relayedLeader), TimeoutNanoseconds: int64(timeout)}
	}
	if call.job.isForwarded && request.Request != nil {
		request.Request.SetTimeout(timeout)
	}
	if call.replicaNode != 0 {
		call.job.send(node, segment.Route, request, timeout, call.handleResponse)
		return
	}
	// The size of the response is unknown, and a repeated attempt adds to a slow transfer. Each attempt
	// therefore tolerates as much more silence as the call has lasted.
	transferTime := call.job.transferTime + call.job.getTime() - call.startTime
	chargedBytes := windows.chargeRead(window)
	if chargedBytes > 0 {
		request.MaxStallNanoseconds = int64(call.getStallLimit())
	}
	attempt := &routing.Attempt{
		Node: node, Route: segment.Route, FindSegment: call.findSegment, TransferTime: transferTime,
		Withdraw: func(failure *pb.Error) {
			windows.finishRead(window, chargedBytes, nil, func() { call.handleFailure(failure) })
		},
	}
	call.job.coordinator.router.Watch(attempt)
	call.job.addRoute(request, segment.Route)
	call.job.coordinator.sendRequest(node, request, timeout, func(response *coordinatorpb.ShardResponse) {
		if !attempt.Finish() {
			return
		}
		windows.finishRead(window, chargedBytes, response, func() {
			if !call.job.isCancelled {
				call.handleResponse(response)
			}
		})
	})
}

func (call *shardCall) handleResponse(response *coordinatorpb.ShardResponse) {
	if response.Error == nil {
		call.done(response)
		return
	}
	call.handleFailure(response.Error)
}

func (call *shardCall) handleFailure(failure *pb.Error) {
	if call.job.isCancelled {
		return
	}
	job, route := call.job, call.findSegment().Route
	if call.replicaNode != 0 && routing.IsRouteFailure(failure) && route != nil && route.Shard.FindReplica(call.replicaNode) == nil {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "replica_node_id is %d, but shard %d has its replicas on nodes %v",
			call.replicaNode, route.Shard.Id, listNodes(route.Shard))
	}
	// A job without a timeout must succeed, so it outlasts every kind of refusal.
	// A leader's backlog goes to the caller, who alone can lower the load.
	if isRetryable := call.retry.RecordFailure(failure) && !failure.HasBacklog; job.timeout != 0 && (!isRetryable || job.hasExpired(call.startTime)) {
		call.done(&coordinatorpb.ShardResponse{Error: call.retry.GetFinalError(call.isWrite)})
		return
	}
	job.coordinator.scheduleRetry(call.retry.GetBackoff(route, job.coordinator.options.Random.Float64()), call.makeAttempt)
}

func listNodes(descriptor *pb.ShardDescriptor) []identity.NodeID {
	nodes := make([]identity.NodeID, len(descriptor.Replicas))
	for index, replica := range descriptor.Replicas {
		nodes[index] = replica.GetNode()
	}
	return nodes
}

// convertResponse returns the client's response to a forwarded request. The result is new, so its
// receiver may set the tag.
func convertResponse(response *coordinatorpb.ShardResponse) *pb.Response {
	result := response.Response
	return &pb.Response{Error: response.Error, Write: result.GetWrite(), Get: result.GetGet(), Scan: result.GetScan()}
}
