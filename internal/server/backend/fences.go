package backend

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// interceptChange runs a change under its fence, and refuses one that has none.
func (backend *Backend) interceptChange(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	field, sealSpans := pb.FindFenceField(request)
	if field == nil || len(sealSpans) > 0 { // The purge service requires the fence of seals, and the shards' leaders check the roles.
		return handle(ctx, request)
	}
	if refusal := pb.RequireFence(request); refusal != nil {
		return nil, refusal
	}
	return backend.runChange(ctx, request, *field, info.FullMethod, handle)
}

// runChange runs a copy of request under fence.
func (backend *Backend) runChange(ctx context.Context, request any, fence *pb.Fence, method string, handle grpc.UnaryHandler) (any, error) {
	return runUnderCurrentRoles(ctx, backend, method, func(rolesSequence uint64) (any, error) {
		attempt := proto.Clone(request.(proto.Message))
		field, _ := pb.FindFenceField(attempt)
		*field = nil
		encoded, err := proto.Marshal(attempt)
		if err != nil {
			return nil, err
		}
		requestHash := uint32(xxhash.Sum64String(method + guard.GetCaller(ctx).Name + string(encoded)))
		*field = &pb.Fence{Token: fence.Token, RequestHash: requestHash, RolesSequence: rolesSequence}
		return handle(ctx, attempt)
	})
}

// CallWithRolesCheck is CallOnLoop for a change whose request has no fence.
func CallWithRolesCheck[Response any](ctx context.Context, backend *Backend, method string,
	start func(rolesCheck *directory.Change, done func(Response, *pb.Error)),
) (Response, error) {
	return runUnderCurrentRoles(ctx, backend, method, func(rolesSequence uint64) (Response, error) {
		return guard.CallOnLoop(ctx, backend.Loop, func(done func(Response, *pb.Error)) {
			start(directory.NewRolesCheck(rolesSequence), done)
		})
	})
}

// runUnderCurrentRoles authorizes method and calls run. The directory refuses its change unless rolesSequence is current,
// so it cannot follow its caller's revocation. After any other change of the roles, it is authorized and run again.
func runUnderCurrentRoles[Response any](ctx context.Context, backend *Backend, method string,
	run func(rolesSequence uint64) (Response, error),
) (empty Response, _ error) {
	caller, gate := guard.GetCaller(ctx), backend.Node.Access
	for {
		rolesSequence := gate.GetRolesSequence(caller.Name)
		if denial := backend.AuthorizeMethod(caller, method); denial != nil {
			return empty, denial
		}
		response, err := run(rolesSequence)
		if rolesSequence == 0 || pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return response, err
		}
		hasChanged, syncErr := CallDirectory(ctx, backend.Loop, func(done func(bool, *pb.Error)) {
			backend.Node.Directory.SyncSetting(security.RolesSetting, func(failure *pb.Error) {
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
