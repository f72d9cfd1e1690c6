package access

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// A node's roles may be old, so a quorum of some shard vouches for them in every request of a user:
//
//	write, latest read     the leader's guard compares them with the version in its log
//	read at a timestamp    a read index first, and then the replica's guard
//	session read           none: its revocation waits for every node (session_reads.go)
//	cutoff                 the versions in the voters' reports
//	purge                  a read index first, because its name and size check precede its write

func (gate *Gate) checkRequest(user string, request *pb.Request) *pb.Error {
	policy, failure := gate.GetPolicy(user)
	if failure != nil {
		return failure
	}
	return policy.AuthorizeRequest(user, request)
}

// authorizeRequest is checkRequest, but refreshes the roles before a denial. A grant therefore needs no announcement.
func (gate *Gate) authorizeRequest(user string, request *pb.Request, done func(*pb.Error)) {
	failure := gate.checkRequest(user, request)
	if failure.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		done(failure)
		return
	}
	startTime := gate.options.Loop.GetMonotonicTime()
	gate.RefreshRoles(func(*pb.Error) {
		request.ShortenCutoffTimeout(gate.options.Loop.GetMonotonicTime() - startTime)
		done(gate.checkRequest(user, request))
	})
}

// ServeClient passes a valid request to serve if request.Principal may make it. The response reveals no keys outside
// that user's spans. respond may run on any goroutine.
func (gate *Gate) ServeClient(request *pb.Request, respond func(*pb.Response), serve func(*pb.Request, func(*pb.Response))) {
	user := request.Principal
	if IsUnrestricted(user) {
		serve(request, respond)
		return
	}
	if request.GetTimestamp.GetClipsToLoadableKeys() {
		gate.serveLoadCutoff(request, respond, serve)
		return
	}
	gate.authorizeRequest(user, request, func(failure *pb.Error) {
		finish := func(response *pb.Response) { respond(gate.clipResponse(user, request, response)) }
		switch {
		case failure != nil:
			respond(&pb.Response{Error: failure})
		case request.GetTimestamp != nil:
			serve(request, func(response *pb.Response) {
				gate.RequireRoles(gate.options.Coordinator.GetPolledRolesVersion(), gate.makeRecheck(request, respond, func() { finish(response) }))
			})
		case request.Write.GetPurge() != nil || len(request.Write.GetRangeDeletes()) > 0:
			recheck := gate.makeRecheck(request, respond, func() { serve(request, finish) })
			gate.confirmWithShard(request.Write.GetHomeKey(), func(_ hlc.Timestamp, failure *pb.Error) { recheck(failure) })
		default:
			serve(request, finish)
		}
	})
}

// serveLoadCutoff is ServeClient for a cutoff of the keys that the user may load. It needs the current roles: old ones could
// omit a span for which a later load is authorized.
func (gate *Gate) serveLoadCutoff(request *pb.Request, respond func(*pb.Response), serve func(*pb.Request, func(*pb.Response))) {
	startTime := gate.options.Loop.GetMonotonicTime()
	gate.RefreshRoles(func(refreshFailure *pb.Error) {
		clipped := proto.CloneOf(request)
		policy, failure := gate.GetPolicy(request.Principal)
		if failure == nil && refreshFailure != nil {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "read the current roles: %s", refreshFailure.Message)
		}
		if failure == nil {
			clipped.GetTimestamp.Spans, failure = policy.ClipToLoadableKeys(request.Principal, request.GetTimestamp.Spans)
		}
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
		clipped.GetTimestamp.ClipsToLoadableKeys = false
		clipped.ShortenCutoffTimeout(gate.options.Loop.GetMonotonicTime() - startTime)
		gate.ServeClient(clipped, respond, serve)
	})
}

// makeRecheck returns the callback of a confirmation of the roles. It calls proceed if they permit request, and otherwise responds.
func (gate *Gate) makeRecheck(request *pb.Request, respond func(*pb.Response), proceed func()) func(*pb.Error) {
	return func(failure *pb.Error) {
		if failure == nil {
			failure = gate.checkRequest(request.Principal, request)
		}
		if failure != nil {
			respond(&pb.Response{Error: failure})
		} else {
			proceed()
		}
	}
}

func (gate *Gate) clipResponse(user string, request *pb.Request, response *pb.Response) *pb.Response {
	if len(response.Error.GetRoutes()) > 0 {
		response = &pb.Response{Error: proto.CloneOf(response.Error)}
		response.Error.Routes = gate.ClipRoutes(user, response.Error.Routes)
	}
	if route := response.GetRoute.GetRoute(); route != nil {
		response = &pb.Response{GetRoute: &pb.GetRouteResponse{IsLeaderBusy: response.GetRoute.IsLeaderBusy}}
		for _, part := range gate.ClipRoutes(user, []*pb.Route{route}) {
			if part.Shard.GetKeySpan().ContainsKey(request.GetRoute.Key) {
				response.GetRoute.Route = part
			}
		}
	}
	return response
}

// ServeDirect is Store.Serve on behalf of request.Principal.
func (gate *Gate) ServeDirect(request *pb.Request, respond store.Responder) {
	if IsUnrestricted(request.Principal) {
		gate.options.Store.Serve(request, respond)
		return
	}
	gate.AuthorizeLocal(request.Principal, request, func(guard store.Guard, failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
		} else {
			gate.options.Store.ServeGuarded(request, guard, respond)
		}
	})
}

// AuthorizeLocal calls done with the guard under which the node's replica may serve a direct request of user.
func (gate *Gate) AuthorizeLocal(user string, request *pb.Request, done func(store.Guard, *pb.Error)) {
	readTimestamp := hlc.Timestamp(request.GetReadTimestamp())
	switch {
	case IsUnrestricted(user):
		done(nil, nil)
	case readTimestamp != 0:
		gate.authorizeHistoricalRead(user, request, readTimestamp, done)
	case request.GetSession() != nil:
		gate.authorizeSessionRead(user, request, done)
	case gate.checkRequest(user, request) == nil:
		done(gate.current.Load().guard, nil)
	default:
		gate.authorizeRequest(user, request, func(failure *pb.Error) { done(gate.current.Load().guard, failure) })
	}
}

func (gate *Gate) authorizeHistoricalRead(user string, request *pb.Request, timestamp hlc.Timestamp, done func(store.Guard, *pb.Error)) {
	gate.confirmWithShard(security.ListReadSpans(request)[0].Start, func(historyStart hlc.Timestamp, failure *pb.Error) {
		finish := func(failure *pb.Error) {
			done(gate.current.Load().makeReadGuard(user, request, timestamp, historyStart), failure)
		}
		switch {
		case failure != nil:
			done(nil, failure)
		case timestamp < historyStart: // The guard cannot wait for a recent grant of read-held.
			gate.RefreshRoles(func(*pb.Error) { finish(gate.checkRequest(user, request)) })
		default:
			gate.authorizeRequest(user, request, finish)
		}
	})
}

// makeReadGuard also refuses a read that only another's hold permits. historyStart is the leader's, because the replica may lag.
func (roles *roles) makeReadGuard(user string, request *pb.Request, readTimestamp, historyStart hlc.Timestamp) store.Guard {
	return func(logged *shardpb.SettingVersion, state *shard.State) *pb.Error {
		failure, threshold := roles.guard(logged, state), max(historyStart, state.RequestedGCThreshold)
		if failure != nil || readTimestamp >= threshold {
			return failure
		}
		failure = roles.policy.AuthorizeHeldRead(user, request, func(span keyspan.Span) bool {
			return state.HasExpiringHold(user, span, readTimestamp)
		})
		if failure != nil {
			failure = pb.NewError(failure.Code, "read timestamp %d precedes the history, which starts at %d, and %s",
				readTimestamp, threshold, failure.Message)
			failure.Timestamp = uint64(threshold) // It distinguishes this refusal from that of a user who may not read the keys at all.
		}
		return failure
	}
}
