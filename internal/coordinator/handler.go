package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/stagetrace"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// maxRouteCount limits the cached routes that a WRONG_SHARD response carries.
const maxRouteCount = 64

// A handler drops a write above maxRetainedMutationCount once it is logged, because applying may decode a second copy.
const maxRetainedMutationCount = 1024

// shardHandler serves one ShardRequest on the local store. Every operation is idempotent.
type shardHandler struct {
	coordinator *Coordinator
	request     *coordinatorpb.ShardRequest
	// shardID is the local shard that held the request's key on arrival, or zero.
	shardID identity.ShardID
	// mergeGeneration is that of the shard on arrival.
	mergeGeneration uint64
	respond         func(*coordinatorpb.ShardResponse)
	// trace follows a read or write of a data shard.
	trace stagetrace.Trace
}

func (coordinator *Coordinator) handleShardRequest(from identity.NodeID, request *coordinatorpb.ShardRequest,
	respond func(*coordinatorpb.ShardResponse),
) {
	if refusal := coordinator.options.CheckPeer(from); refusal != nil {
		respond(&coordinatorpb.ShardResponse{Error: refusal})
		return
	}
	store := coordinator.options.Store
	handler := &shardHandler{coordinator: coordinator, request: request, respond: respond}
	handler.shardID = store.FindShardIn(request.IsSystem, request.Key)
	route := store.GetRoute(handler.shardID)
	handler.mergeGeneration = route.GetShard().GetMergeGeneration()
	switch {
	case route == nil && handler.relayRequest(identity.NodeID(request.Relay.GetLeaderNodeId())):
	case route == nil:
		coordinator.replaceStaleRoute(request.IsSystem, request.Key, request.Generation)
		handler.finish(&coordinatorpb.ShardResponse{Error: handler.newWrongShardError()})
	case request.Request.GetTimeoutMilliseconds() != 0, request.Request.GetWrite().GetSealChange() != nil:
		handler.admitRequest(from)
	case request.Request != nil:
		handler.serveRequest(admission.Ticket{})
	case request.Command != nil:
		handler.proposeCommand(request.Command)
	case request.Restore != nil:
		handler.proposeRestore()
	case request.Survey:
		handler.surveyShard()
	case request.Load != nil:
		handler.loadRows(from)
	case request.SuspensionStep != nil: // Release 0.13.0 sends it with GetReadTimestamp.
		handler.runSuspensionStep()
	case request.GetReadTimestamp:
		span := keyspan.Span{Start: request.Key, End: request.End}.Intersect(route.Shard.GetKeySpan())
		handler.readState(&span, func(state *shard.State) *coordinatorpb.ShardResponse {
			return &coordinatorpb.ShardResponse{Timestamp: uint64(state.HighestTimestamp)}
		})
	case request.ReachTimestamp != 0:
		handler.reachTimestamp()
	case request.CheckUnchanged != nil:
		handler.checkUnchanged(route.Shard)
	case request.GetVoterReport:
		store.Voters.PollVoter(handler.shardID, hlc.Timestamp(request.Floor), func(report *storepb.VoterReport) {
			handler.finish(&coordinatorpb.ShardResponse{VoterReport: report})
		})
		if request.QueryLeader {
			store.Voters.QueryLeaderFloor(handler.shardID, request.CampaignTerm)
		}
	case request.GetDecision != nil:
		handler.readState(nil, handler.getDecision)
	case request.FindResult != nil:
		handler.readState(nil, handler.findResult)
	case request.CheckPreparedPuts != nil:
		handler.readState(nil, handler.checkPreparedPuts)
	case request.ScanVersions != nil:
		handler.scanVersions(route.Shard)
	case request.HasVersionOf != nil:
		handler.findVersion(route.Shard)
	case request.ListSeals != nil:
		handler.readState(nil, handler.listSeals)
	case request.ReadOperands != nil:
		handler.readOperands()
	case request.ListRetention != nil:
		handler.readState(nil, handler.listRetention)
	case request.CheckRetention != nil:
		handler.readState(nil, handler.checkRetention)
	case request.SetSealPriority != nil:
		handler.readState(nil, handler.setSealPriority)
	case request.CheckPurgePriority != nil:
		handler.readState(nil, handler.checkPurgePriority)
	case request.CheckTombstoneMemory != nil:
		handler.readState(nil, handler.checkTombstoneMemory)
	case request.FindTombstoneSequence != 0:
		handler.readState(new(keyspan.FromKey(request.Key)), handler.findTombstone)
	case request.LogRequestPolicy != nil:
		handler.logRequestPolicy()
	case request.ReadRequestPolicy:
		handler.readState(nil, buildPolicyResponse)
	case request.CheckReceiptsThrough != 0:
		handler.readState(nil, handler.checkReceipts)
	default:
		handler.finish(&coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"node %d does not know the operation of a shard request", coordinator.options.NodeID)})
	}
}

func (handler *shardHandler) proposeCommand(command *shardpb.Command) {
	urgency := replica.DueNow
	if handler.request.IsBatched {
		urgency = replica.DueWithBatch
	}
	handler.coordinator.options.Store.ProposeStep(handler.shardID, command, urgency, nil, func(result shard.Result) {
		handler.finishCovered(result.Descriptor, &coordinatorpb.ShardResponse{
			Error: result.Error, Timestamp: uint64(result.Timestamp), CommitLimit: uint64(result.CommitLimit),
		})
	})
}

// serveRequest releases ticket with the response.
func (handler *shardHandler) serveRequest(ticket admission.Ticket) {
	options, request, user := &handler.coordinator.options, handler.request.Request, handler.request.Principal
	if len(request.Write.GetMutations()) > maxRetainedMutationCount && handler.request.Relay == nil { // A relay passes the write on.
		sent := handler.request
		handler.request = &coordinatorpb.ShardRequest{
			IsSystem: sent.IsSystem, Key: sent.Key, End: sent.End, ShardId: sent.ShardId, Generation: sent.Generation, Term: sent.Term,
		}
	}
	operation := "forwarded_write"
	if request.Write == nil {
		operation = "forwarded_read"
	}
	respond := func(response *pb.Response) {
		if options.Admission.FinishRequest(ticket); handler.trace.IsForwarded {
			options.Store.GetStages().FinishTrace(&handler.trace, operation, response.Error)
		}
		if response.Error != nil {
			handler.finish(&coordinatorpb.ShardResponse{Error: response.Error})
		} else {
			handler.finish(&coordinatorpb.ShardResponse{Response: response})
		}
	}
	if handler.request.MaxStallNanoseconds != 0 {
		if respond = handler.limitStall(respond); respond == nil {
			return
		}
	}
	if request.Write == nil { // The store answers a read on any goroutine.
		respondOnLoop := respond
		respond = func(response *pb.Response) { options.Loop.Post(func() { respondOnLoop(response) }) }
	}
	if handler.request.IsSystem {
		options.Store.ServeSystem(request, respond)
		return
	}
	handler.trace = stagetrace.Trace{ArrivalTime: options.Loop.GetCycleTime(), IsForwarded: true}
	handler.trace.RecordCaller(user, request.Write.GetId())
	options.Store.GetStages().ServeRequest(&handler.trace, request, func() {
		if user != "" {
			handler.authorizeRequest(user, request, func(guard store.Guard) { options.Store.ServeGuarded(request, guard, respond) })
		} else {
			options.Store.Serve(request, respond)
		}
	})
}

// readState answers from a linearizable read of the shard's state.
func (handler *shardHandler) readState(span *keyspan.Span, buildResponse func(*shard.State) *coordinatorpb.ShardResponse) {
	handler.coordinator.options.Store.ReadState(handler.shardID, span, func(state *shard.State, failure *pb.Error) {
		if failure != nil {
			handler.finish(&coordinatorpb.ShardResponse{Error: failure})
		} else {
			handler.finishCovered(state.Descriptor, buildResponse(state))
		}
	})
}

// finishCovered answers an operation that acted on the span of descriptor, which a split may
// have shortened since the request arrived. A merge may have added keys for whose writes the operation has not waited.
func (handler *shardHandler) finishCovered(descriptor *pb.ShardDescriptor, response *coordinatorpb.ShardResponse) {
	if response.Error == nil &&
		(!descriptor.GetKeySpan().ContainsKey(handler.request.Key) || descriptor.GetMergeGeneration() != handler.mergeGeneration) {
		response.Error = handler.newWrongShardError()
	}
	if response.CoveredEnd == nil {
		response.CoveredEnd = descriptor.GetEnd()
	}
	handler.finish(response)
}

// finish adds the routes that the sender may lack, and responds.
func (handler *shardHandler) finish(response *coordinatorpb.ShardResponse) {
	request := handler.request
	route := handler.coordinator.options.Store.GetRoute(handler.shardID)
	if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_NOT_LEADER && handler.relayRequest(identity.NodeID(route.GetLeaderNodeId())) {
		return
	}
	isSameDescriptor := route.GetShard().GetId() == request.ShardId && route.GetShard().GetGeneration() == request.Generation
	if route != nil && (!isSameDescriptor || route.Term != request.Term || response.Error != nil) {
		response.Routes = append(response.Routes, route)
	}
	if !isSameDescriptor {
		// A forward scan needs the first route, and a reverse scan the last.
		cached := handler.coordinator.getRoutes(request.IsSystem).ListEnds(keyspan.Span{Start: request.Key, End: request.End}, maxRouteCount/2)
		response.Routes = append(response.Routes, cached...)
	}
	handler.respond(response)
}

func (handler *shardHandler) newWrongShardError() *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "node %d has no replica of shard %d that holds the key",
		handler.coordinator.options.NodeID, handler.request.ShardId)
}
