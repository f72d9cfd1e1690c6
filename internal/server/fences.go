package server

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/security"
)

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
		return handle(ctx, request)
	}
	if refusal := pb.RequireFence(request); refusal != nil {
		return nil, refusal
	}
	return server.runChange(ctx, request, *field, info.FullMethod, handle)
}

// runChange runs a copy of request under fence.
func (server *Server) runChange(ctx context.Context, request any, fence *pb.Fence, method string, handle grpc.UnaryHandler) (any, error) {
	return runUnderCurrentRoles(ctx, server, method, func(rolesSequence uint64) (any, error) {
		attempt := proto.Clone(request.(proto.Message))
		field, _ := pb.FindFenceField(attempt)
		*field = nil
		encoded, err := proto.Marshal(attempt)
		if err != nil {
			return nil, err
		}
		requestHash := uint32(xxhash.Sum64String(method + getCaller(ctx).Name + string(encoded)))
		*field = &pb.Fence{Token: fence.Token, RequestHash: requestHash, RolesSequence: rolesSequence}
		return handle(ctx, attempt)
	})
}

// callWithRolesCheck is callOnLoop for a change whose request has no fence.
func callWithRolesCheck[Response any](ctx context.Context, server *Server, method string,
	start func(rolesCheck *directory.Change, done func(Response, *pb.Error)),
) (Response, error) {
	return runUnderCurrentRoles(ctx, server, method, func(rolesSequence uint64) (Response, error) {
		return callOnLoop(ctx, server, func(done func(Response, *pb.Error)) { start(directory.NewRolesCheck(rolesSequence), done) })
	})
}

// runUnderCurrentRoles authorizes method and calls run. The directory refuses its change unless rolesSequence is current,
// so it cannot follow its caller's revocation. After any other change of the roles, it is authorized and run again.
func runUnderCurrentRoles[Response any](ctx context.Context, server *Server, method string,
	run func(rolesSequence uint64) (Response, error),
) (empty Response, _ error) {
	caller, gate := getCaller(ctx), server.node.Access
	for {
		rolesSequence := gate.GetRolesSequence(caller.Name)
		if denial := server.authorizeMethod(caller, method); denial != nil {
			return empty, denial
		}
		response, err := run(rolesSequence)
		if rolesSequence == 0 || pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return response, err
		}
		hasChanged, syncErr := callDirectory(ctx, server, func(done func(bool, *pb.Error)) {
			server.node.Directory.SyncSetting(security.RolesSetting, func(failure *pb.Error) {
				done(gate.GetRolesSequence(caller.Name) != rolesSequence, failure)
			})
		})
		if syncErr != nil {
			return empty, syncErr
		} else if !hasChanged {
			return empty, err
		}
	}
}
