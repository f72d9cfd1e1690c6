package server

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/security"
)

// awaitedMethods take effect outside a fenced write of the directory, so a revocation waits for their calls instead.
var awaitedMethods = []string{
	pb.Fleet_DrainNode_FullMethodName, pb.Fleet_TransferLeader_FullMethodName, pb.Fleet_SplitShard_FullMethodName,
	pb.Fleet_PreSplit_FullMethodName, pb.Admin_Recover_FullMethodName, pb.Admin_FinalizeVersion_FullMethodName,
	pb.Admin_FinishRecovery_FullMethodName,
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

// interceptChange runs a change under its fence, and refuses one that has none.
func (server *Server) interceptChange(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	field, sealSpans := pb.FindFenceField(request)
	if field == nil || len(sealSpans) > 0 { // The purge service requires the fence of seals, and the shards' leaders check the roles.
		return server.handleAwaited(ctx, request, info.FullMethod, handle)
	}
	if refusal := pb.RequireFence(request); refusal != nil {
		return nil, refusal
	}
	return server.runChange(ctx, request, *field, info.FullMethod, handle)
}

// runChange runs a copy of request under fence. The directory refuses it unless the roles that authorized it are current,
// so it cannot follow its caller's revocation. After any other change of the roles, it is authorized and run again.
func (server *Server) runChange(ctx context.Context, request any, fence *pb.Fence, method string, handle grpc.UnaryHandler) (any, error) {
	caller, gate := getCaller(ctx), server.node.Access
	for {
		attempt := proto.Clone(request.(proto.Message))
		field, _ := pb.FindFenceField(attempt)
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
