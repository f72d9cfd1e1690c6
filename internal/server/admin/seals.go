package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func (service *purgeService) CreateSeal(ctx context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	return service.changeSeal(ctx, request, false)
}

func (service *purgeService) RemoveSeal(ctx context.Context, request *pb.SealRequest) (*pb.SealResponse, error) {
	return service.changeSeal(ctx, request, true)
}

func (service *purgeService) changeSeal(ctx context.Context, request *pb.SealRequest, isRemoval bool) (*pb.SealResponse, error) {
	if failure := request.Validate(); failure != nil {
		return nil, failure
	}
	server, user := service.server, guard.GetCaller(ctx).Name
	if denial := server.authorizeSeals(guard.GetCaller(ctx), []*pb.Span{request.Span}); denial != nil {
		return nil, denial
	}
	guard.BindRequestID(request.Id, user)
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.SealResponse, *pb.Error)) {
		server.Node.Purges.Seals.ChangeSeal(user, request, isRemoval, func(response *pb.SealResponse, failure *pb.Error) {
			server.Logger.Info("seal changed", "is_removal", isRemoval, "is_complete", failure == nil, "by", user)
			done(response, failure)
		})
	})
}

func (service *purgeService) ListSeals(ctx context.Context, request *pb.ListSealsRequest) (*pb.ListSealsResponse, error) {
	if failure := request.Span.Validate("span"); failure != nil {
		return nil, failure
	}
	server, span := service.server, request.Span.GetKeySpan()
	if denial := service.authorizeSpans(ctx, request.Span); denial != nil && server.Authorizer.AuthorizeSeal(guard.GetCaller(ctx), span) != nil {
		return nil, denial
	}
	return server.ListSeals(ctx, span)
}

// ListSeals returns one page of the seals in span, without authorization.
func (server *Server) ListSeals(ctx context.Context, span keyspan.Span) (*pb.ListSealsResponse, error) {
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.ListSealsResponse, *pb.Error)) {
		server.Node.Coordinator.ListSeals(span, done)
	})
}
