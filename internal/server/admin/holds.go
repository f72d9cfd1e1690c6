package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func (service *purgeService) authorizeHold(caller guard.Caller, span *pb.Span) *pb.Error {
	if service.server.Authorizer == nil {
		return nil
	}
	return service.server.Authorizer.AuthorizeHold(caller, span.GetKeySpan())
}

func (service *purgeService) CreateHold(ctx context.Context, request *pb.CreateHoldRequest) (*pb.Hold, error) {
	if failure := hold.ValidateRequest(request); failure != nil {
		return nil, failure
	}
	server, caller := service.server, guard.GetCaller(ctx)
	denial := service.authorizeHold(caller, request.Span)
	scan := &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}}
	if denial != nil && (denial.Code != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED || server.Authorizer.AuthorizeRequest(caller, scan) != nil) {
		return nil, denial
	}
	if denial == nil {
		var err error
		if denial, err = service.checkHoldSplits(ctx, request); err != nil {
			return nil, err
		} else if denial != nil && request.DurationSeconds == 0 { // An expiring hold continues as a reader's, which causes no split.
			return nil, denial
		}
	}
	isAdministrator := server.AuthorizeMethod(caller, pb.Purges_ChangeSettings_FullMethodName) == nil
	hold, err := backend.CallDirectory(ctx, server.Loop, func(done func(*pb.Hold, *pb.Error)) {
		owner := hold.Owner{Principal: caller.Name, IsReader: denial != nil, HasQuota: !isAdministrator}
		if owner.HasQuota {
			policy, failure := server.Node.Access.GetPolicy(caller.Name)
			if failure != nil {
				done(nil, failure)
				return
			}
			owner.Tenants = policy.ListHoldTenants()
		}
		server.Node.Purges.Holds.CreateHold(request, owner, done)
	})
	if code := status.Code(err); code == codes.Unavailable || code == codes.Unknown {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the hold %q is not confirmed, and may be pending; it needs the directory and every shard of its span: repeat the request", request.Name)
	}
	if err == nil && request.DurationSeconds == 0 {
		server.Logger.Info("hold created", "name", hold.Name, "timestamp", hold.Timestamp, "by", caller.Name)
	}
	return hold, err
}

func (service *purgeService) ListHolds(ctx context.Context, _ *pb.ListHoldsRequest) (*pb.ListHoldsResponse, error) {
	node := service.server.Node
	holds, err := backend.CallDirectory(ctx, service.server.Loop, func(done func([]*pb.Hold, *pb.Error)) {
		node.Directory.SyncRecords(func(failure *pb.Error) { done(node.Purges.Holds.ListHolds(), failure) })
	})
	return &pb.ListHoldsResponse{Holds: slices.DeleteFunc(holds, func(hold *pb.Hold) bool {
		return service.authorizeHold(guard.GetCaller(ctx), hold.Span) != nil && service.authorizeSpans(ctx, hold.Span) != nil
	})}, err
}

func (service *purgeService) ReleaseHold(ctx context.Context, request *pb.ReleaseHoldRequest) (*pb.Hold, error) {
	caller := guard.GetCaller(ctx)
	authorize := func(hold *pb.Hold) *pb.Error {
		if hold.ExpirationTimestamp != 0 && hold.Principal == caller.Name || service.authorizeHold(caller, hold.Span) == nil {
			return nil
		}
		// The authorizer's message would reveal the span.
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no hold permission on the span of %q", caller.Name, hold.Name)
	}
	hold, err := backend.CallDirectory(ctx, service.server.Loop, func(done func(*pb.Hold, *pb.Error)) {
		service.server.Node.Purges.Holds.ReleaseHold(request, caller.Name, authorize, done)
	})
	if err != nil {
		return nil, err
	}
	if hold == nil {
		return nil, status.Errorf(codes.NotFound, "no hold has the name %.200q", request.Name)
	}
	service.server.Logger.Info("hold released", "name", hold.Name, "by", caller.Name)
	return hold, nil
}
