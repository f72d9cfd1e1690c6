package server

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// awaitedMethods take effect outside a fenced write of the directory, so a revocation waits for their calls instead.
var awaitedMethods = []string{
	pb.Fleet_DrainNode_FullMethodName, pb.Fleet_TransferLeader_FullMethodName, pb.Fleet_SplitShard_FullMethodName,
	pb.Fleet_PreSplit_FullMethodName, pb.Admin_Recover_FullMethodName, pb.Admin_FinalizeVersion_FullMethodName,
}

func (service *purgeService) GetFence(ctx context.Context, request *pb.GetFenceRequest) (*pb.Fence, error) {
	return service.server.issueFence(ctx, request.SealSpans)
}

func (server *Server) issueFence(ctx context.Context, sealSpans []*pb.Span) (*pb.Fence, error) {
	if len(sealSpans) == 0 {
		return callDirectory(ctx, server, server.node.Directory.IssueFence)
	}
	if failure := (&pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: sealSpans}}).Validate(); failure != nil {
		return nil, failure
	}
	if denial := server.authorizeSeals(getCaller(ctx), sealSpans); denial != nil {
		return nil, denial
	}
	return callOnLoop(ctx, server, func(done func(*pb.Fence, *pb.Error)) { server.node.Purges.IssueSealFence(sealSpans, done) })
}

func (server *Server) authorizeSeals(caller Caller, spans []*pb.Span) (denial *pb.Error) {
	for index := 0; server.authorizer != nil && index < len(spans) && denial == nil; index++ {
		denial = server.authorizer.AuthorizeSeal(caller, spans[index].GetKeySpan())
	}
	return denial
}

// interceptChange fences a change. One without a fence gets one, and is dropped if its caller has gone by then.
func (server *Server) interceptChange(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	method := info.FullMethod
	field, sealSpans := pb.FindFenceField(request)
	if field == nil {
		return server.handleAwaited(ctx, request, method, handle)
	}
	if token := (*field).GetToken(); token != 0 {
		return server.runChange(ctx, request, &pb.Fence{Token: token}, method, handle)
	}
	if validated, hasValidation := request.(interface{ Validate() *pb.Error }); hasValidation {
		if failure := validated.Validate(); failure != nil {
			return nil, failure
		}
	}
	for {
		fence, err := server.issueFence(ctx, sealSpans)
		if err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, status.FromContextError(err).Err()
		}
		identified, _ := request.(interface{ GetId() *pb.RequestId })
		fence.IsImplicit = identified != nil && identified.GetId() != nil // The caller then decides whether to try again.
		response, err := server.runChange(ctx, request, fence, method, handle)
		if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_STALE_FENCE {
			return response, err
		}
	}
}

// serveUnfencedPurge fixes the fence of a stream's purge with a seal, and drops the purge if the stream has ended by then.
func (call *streamCall) serveUnfencedPurge(request *pb.Request) {
	stream, server := call.stream, call.stream.server
	if denial := server.authorizeSeals(stream.caller, request.Write.RangeDeletes); denial != nil {
		call.queueResponse(&pb.Response{Error: denial})
		return
	}
	server.node.Purges.IssueSealFence(request.Write.RangeDeletes, func(fence *pb.Fence, failure *pb.Error) {
		if stream.isClosed.Load() || stream.transport.isCancelled() {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the stream of a purge without a fence has ended")
		}
		if failure != nil {
			call.queueResponse(&pb.Response{Error: failure})
			return
		}
		request.Write.Purge.Fence = &pb.Fence{Token: fence.Token, IsImplicit: true}
		server.serve(request, call.queueResponse)
	})
}

// runChange runs a copy of request under fence. The directory refuses it unless the roles that authorized it are current,
// so it cannot follow its caller's revocation. After any other change of the roles, it is authorized and run again.
func (server *Server) runChange(ctx context.Context, request any, fence *pb.Fence, method string, handle grpc.UnaryHandler) (any, error) {
	caller, gate := getCaller(ctx), server.node.Access
	for {
		attempt := proto.Clone(request.(proto.Message))
		field, sealSpans := pb.FindFenceField(attempt)
		if len(sealSpans) > 0 { // The shards' leaders check the roles.
			*field = fence
			return handle(ctx, attempt)
		}
		*field = nil
		encoded, err := proto.Marshal(attempt)
		if err != nil {
			return nil, err
		}
		rolesSequence := gate.GetRolesSequence(caller.Name)
		*field = &pb.Fence{Token: fence.Token, RequestHash: uint32(xxhash.Sum64String(method + caller.Name + string(encoded))), RolesSequence: rolesSequence}
		if denial := server.authorizeMethod(caller, method); denial != nil {
			return nil, denial
		}
		response, err := server.handleAwaited(ctx, attempt, method, handle)
		if rolesSequence == 0 || pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return response, err
		}
		hasChanged, syncErr := callDirectory(ctx, server, func(done func(bool, *pb.Error)) {
			server.node.Directory.SyncSetting(security.RolesSetting, func(failure *pb.Error) {
				done(gate.GetRolesSequence(caller.Name) != rolesSequence, failure)
			})
		})
		if syncErr != nil {
			return nil, syncErr
		} else if !hasChanged {
			return nil, err
		}
	}
}

// handleAwaited makes revocations wait for a call of awaitedMethods, also after its caller has gone.
func (server *Server) handleAwaited(ctx context.Context, request any, method string, handle grpc.UnaryHandler) (any, error) {
	if server.authorizer == nil || !slices.Contains(awaitedMethods, method) {
		return handle(ctx, request)
	}
	ctx = context.WithoutCancel(ctx)
	release, err := callOnLoop(ctx, server, func(done func(func(), *pb.Error)) {
		done(server.node.Access.AdmitAdministration(getCaller(ctx).Name, method))
	})
	if err != nil {
		return nil, err
	}
	defer release()
	return handle(ctx, request)
}
