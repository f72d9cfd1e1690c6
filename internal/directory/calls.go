package directory

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
)

const (
	// callTimeout ends the retries of one call.
	callTimeout = 10 * time.Second
	// After this many failures, half of the attempts ask a random node where the directory went.
	knownReplicaAttemptCount = 6
	// reportRetrySpacing is the mean time between the repeated reports of all nodes together. Unspaced, those of 1,000 nodes saturate
	// the directory's voters, so that no leader lasts.
	reportRetrySpacing = time.Millisecond
	// The ordinary backoff, about ten retries per second, keeps that spacing for up to unspacedNodeCount nodes.
	unspacedNodeCount = 100
)

var (
	serviceMethod = rpc.NewMethod[directorypb.ServiceRequest, directorypb.ServiceResponse](32)
	// relayMethod is serviceMethod, except that a node without the service passes the request on to it.
	relayMethod = rpc.NewMethod[directorypb.ServiceRequest, directorypb.ServiceResponse](34)
	agentMethod = rpc.NewMethod[directorypb.AgentRequest, directorypb.AgentResponse](33)
)

func newUnavailableError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func newInvalidError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

// leaderCall repeats a request until a shard's leader answers it or the deadline passes.
type leaderCall struct {
	directory *Directory
	deadline  time.Duration
	retry     routing.Retry
	// minBackoff applies to the next retry.
	minBackoff time.Duration
}

func (directory *Directory) newLeaderCall(timeout time.Duration) *leaderCall {
	return &leaderCall{directory: directory, deadline: directory.options.Loop.GetMonotonicTime() + timeout}
}

// scheduleRetry reports whether it scheduled attempt.
func (call *leaderCall) scheduleRetry(failure *pb.Error, attempt func()) bool {
	options := &call.directory.options
	call.retry.RecordFailure(failure)
	jitter := options.Random.Float64()
	backoff := max(call.retry.GetBackoff(call.retry.GetRoute(), jitter), time.Duration((0.5+jitter)*float64(call.minBackoff)))
	if options.Loop.GetMonotonicTime()+backoff > call.deadline {
		return false
	}
	options.Loop.Schedule(backoff, attempt)
	return true
}

// callService sends an idempotent request to the service. The response is never nil.
func (directory *Directory) callService(request *directorypb.ServiceRequest, timeout time.Duration, done func(*directorypb.ServiceResponse)) {
	call, router, endpoint := directory.newLeaderCall(timeout), directory.options.Router, directory.options.Endpoint
	findSegment := func() routing.Segment { return directory.options.SystemRoutes.FindSegment(nil) }
	var makeAttempt func()
	var attemptedRoute *pb.Route
	handleFailure := func(failure *pb.Error) {
		if request.Report != nil {
			call.minBackoff = directory.getMinReportBackoff(attemptedRoute, findSegment().Route)
		}
		directory.search.retry.RecordFailure(failure)
		directory.search.failureCount++
		if !call.scheduleRetry(failure, makeAttempt) {
			done(&directorypb.ServiceResponse{Error: newUnavailableError("the directory shard is unavailable: %s", failure.Message)})
		}
	}
	makeAttempt = func() {
		node, isRelay := directory.selectServiceNode()
		method := serviceMethod
		if isRelay {
			method = relayMethod
		}
		attemptedRoute = findSegment().Route
		attempt := &routing.Attempt{Node: node, Route: attemptedRoute, FindSegment: findSegment, Withdraw: handleFailure}
		router.Watch(attempt)
		router.BeginRequest(node)
		method.Call(endpoint, node, request, routing.AttemptTimeout, func(response *directorypb.ServiceResponse, err error) {
			switch router.EndRequest(node, err == nil); {
			case !attempt.Finish():
			case err != nil:
				handleFailure(routing.NewTransportError(node, err, false))
			case response.Redirect != nil:
				directory.ObserveSeed(response.Redirect)
				failure := pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "node %d does not lead it", node)
				failure.Routes = []*pb.Route{response.Redirect.Route}
				handleFailure(failure)
			default:
				directory.search = serviceSearch{answeringNode: node, isRelay: isRelay}
				done(response)
			}
		})
	}
	makeAttempt()
}

// getMinReportBackoff is zero if the directory's route has got a new leader since the failed attempt.
func (directory *Directory) getMinReportBackoff(attempted, current *pb.Route) time.Duration {
	if leader := current.GetLeaderNodeId(); leader != 0 && leader != attempted.GetLeaderNodeId() {
		return 0
	}
	return time.Duration(max(0, len(directory.catalog.GetNodeIDs())-unspacedNodeCount)) * reportRetrySpacing
}

// serviceSearch is the state of a node's search for the service. It outlasts a call, because the
// timeouts of two unreachable replicas take longer than one.
type serviceSearch struct {
	retry        routing.Retry
	failureCount int
	// answeringNode ended the last search. The route may name no leader for good: it keeps the term of a lost campaign.
	answeringNode identity.NodeID
	isRelay       bool
}

// GetLeader returns the node that is last known to lead the directory, or zero.
func (directory *Directory) GetLeader() identity.NodeID { return directory.getServiceLeader() }

func (directory *Directory) getServiceLeader() identity.NodeID {
	return identity.NodeID(directory.options.SystemRoutes.Find(nil).GetLeaderNodeId())
}

func (directory *Directory) selectServiceNode() (node identity.NodeID, isRelay bool) {
	options, search := &directory.options, &directory.search
	if directory.service != nil {
		return options.NodeID, false
	}
	if search.failureCount == 0 && search.answeringNode != 0 && directory.getServiceLeader() == 0 {
		return search.answeringNode, search.isRelay
	}
	if search.failureCount >= knownReplicaAttemptCount && options.Random.IntN(2) == 0 {
		if nodes := directory.listKnownNodes(); len(nodes) > 0 {
			return nodes[options.Random.IntN(len(nodes))], false
		}
	}
	node, relayedLeader := options.Router.SelectPath(&search.retry, options.SystemRoutes.Find(nil), options.NodeID)
	return cmp.Or(node, options.NodeID), relayedLeader != 0
}

// callAgent makes one attempt. The response is never nil.
func (directory *Directory) callAgent(node identity.NodeID, request *directorypb.AgentRequest, timeout time.Duration, done func(*directorypb.AgentResponse)) {
	agentMethod.Call(directory.options.Endpoint, node, request, timeout, func(response *directorypb.AgentResponse, err error) {
		if err != nil {
			response = &directorypb.AgentResponse{Error: routing.NewTransportError(node, err, false)}
		}
		for _, route := range response.Error.GetRoutes() {
			directory.publishRoute(route)
		}
		done(response)
	})
}

func (directory *Directory) handleServiceRequest(_ identity.NodeID, request *directorypb.ServiceRequest, respond func(*directorypb.ServiceResponse)) {
	if directory.service == nil {
		respond(&directorypb.ServiceResponse{Redirect: directory.GetSeed()})
		return
	}
	directory.service.HandleRequest(request, respond)
}

func (directory *Directory) handleRelayRequest(from identity.NodeID, request *directorypb.ServiceRequest, respond func(*directorypb.ServiceResponse)) {
	leader := directory.getServiceLeader()
	if directory.service != nil || leader == 0 {
		directory.handleServiceRequest(from, request, respond)
		return
	}
	serviceMethod.Call(directory.options.Endpoint, leader, request, routing.AttemptTimeout,
		func(response *directorypb.ServiceResponse, err error) {
			if err != nil { // The request may have had an effect, but it is idempotent.
				response = &directorypb.ServiceResponse{Redirect: directory.GetSeed()}
			}
			respond(response)
		})
}

func (directory *Directory) handleAgentRequest(_ identity.NodeID, request *directorypb.AgentRequest, respond func(*directorypb.AgentResponse)) {
	respondWithError := func(failure *pb.Error) { respond(&directorypb.AgentResponse{Error: failure}) }
	switch {
	case request.RelayedNodeId != 0:
		directory.relayAgentRequest(request, respond)
	case request.Ping:
		respondWithError(nil)
	case len(request.Absences) > 0:
		respond(&directorypb.AgentResponse{ShardExposures: directory.listShardExposures(request.Absences)})
	case request.GetSummary:
		replicas := directory.options.Store.ListReplicas()
		summary := directory.makeSummary(replicas)
		summary.VerifiedReplicas = directory.listVerifiedReplicas(replicas)
		respond(&directorypb.AgentResponse{Summary: summary})
	case request.Order != nil:
		directory.executeOrder(request.Order, respondWithError)
	case request.Offer != nil:
		directory.balancer.HandleOffer(request.Offer, respond)
	case request.CheckVersion != 0 || request.PinVersion != 0:
		directory.handleVersionRequest(request, respondWithError)
	case request.SaveRecords:
		directory.saveCurrentRecords(respondWithError)
	case request.SyncSetting != "":
		directory.SyncSetting(request.SyncSetting, respondWithError)
	case request.Drain != nil:
		directory.handleDrain(request.Drain, respondWithError)
	default:
		respondWithError(newInvalidError("node %d does not support the request", directory.options.NodeID))
	}
}
