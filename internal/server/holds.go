package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge"
)

// callDirectory is callOnLoop for a call that needs the directory shard. It fails shortly before the caller's
// deadline, at which gRPC would reset the stream without a reason.
func callDirectory[T any](ctx context.Context, server *Server, start func(done func(T, *pb.Error))) (T, error) {
	const maxMargin = time.Second
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/5, maxMargin)))
		defer cancel()
	}
	result, err := callOnLoop(ctx, server, start)
	if status.Code(err) == codes.DeadlineExceeded {
		// A status, not a *pb.Error, which would assert that the call had no effect.
		err = status.Error(codes.Unavailable, "the directory shard, which stores receipts and holds, does not answer; see 'tidemark status'")
	}
	return result, err
}

func (service *purgeService) authorizeHold(caller Caller, span *pb.Span) *pb.Error {
	if service.server.authorizer == nil {
		return nil
	}
	return service.server.authorizer.AuthorizeHold(caller, span.GetKeySpan())
}

func (service *purgeService) CreateHold(ctx context.Context, request *pb.CreateHoldRequest) (*pb.Hold, error) {
	if failure := purge.ValidateHold(request); failure != nil {
		return nil, failure
	}
	server, caller := service.server, getCaller(ctx)
	denial := service.authorizeHold(caller, request.Span)
	scan := &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}}
	if denial != nil && (denial.Code != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED || server.authorizer.AuthorizeRequest(caller, scan) != nil) {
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
	isAdministrator := server.authorizeMethod(caller, pb.Purges_ChangeSettings_FullMethodName) == nil
	hold, err := callDirectory(ctx, server, func(done func(*pb.Hold, *pb.Error)) {
		server.node.Purges.CreateHold(request, purge.HoldOwner{Principal: caller.Name, IsReader: denial != nil, HasQuota: !isAdministrator}, done)
	})
	if code := status.Code(err); code == codes.Unavailable || code == codes.Unknown {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the hold %q is not confirmed, and may be pending; it needs the directory and every shard of its span: repeat the request", request.Name)
	}
	if err == nil && request.DurationSeconds == 0 {
		server.logger.Info("hold created", "name", hold.Name, "timestamp", hold.Timestamp, "by", caller.Name)
	}
	return hold, err
}

func (service *purgeService) ListHolds(ctx context.Context, _ *pb.ListHoldsRequest) (*pb.ListHoldsResponse, error) {
	node := service.server.node
	holds, err := callDirectory(ctx, service.server, func(done func([]*pb.Hold, *pb.Error)) {
		node.Directory.SyncRecords(func(failure *pb.Error) { done(node.Purges.ListHolds(), failure) })
	})
	return &pb.ListHoldsResponse{Holds: slices.DeleteFunc(holds, func(hold *pb.Hold) bool {
		return service.authorizeHold(getCaller(ctx), hold.Span) != nil && service.authorizeSpans(ctx, hold.Span) != nil
	})}, err
}

func (service *purgeService) ReleaseHold(ctx context.Context, request *pb.ReleaseHoldRequest) (*pb.Hold, error) {
	caller := getCaller(ctx)
	authorize := func(hold *pb.Hold) *pb.Error {
		if hold.ExpirationTimestamp != 0 && hold.Principal == caller.Name || service.authorizeHold(caller, hold.Span) == nil {
			return nil
		}
		// The authorizer's message would reveal the span.
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q has no hold permission on the span of %q", caller.Name, hold.Name)
	}
	hold, err := callDirectory(ctx, service.server, func(done func(*pb.Hold, *pb.Error)) {
		service.server.node.Purges.ReleaseHold(request, caller.Name, authorize, done)
	})
	if err != nil {
		return nil, err
	}
	if hold == nil {
		return nil, status.Errorf(codes.NotFound, "no hold has the name %.200q", request.Name)
	}
	service.server.logger.Info("hold released", "name", hold.Name, "by", caller.Name)
	return hold, nil
}
