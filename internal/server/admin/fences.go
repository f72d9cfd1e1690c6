package admin

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/backend"
	"github.com/wilvane/tidemark/internal/server/guard"
)

func (service *purgeService) GetFence(ctx context.Context, request *pb.GetFenceRequest) (*pb.Fence, error) {
	return service.server.issueFence(ctx, request.SealSpans)
}

func (server *Server) issueFence(ctx context.Context, sealSpans []*pb.Span) (*pb.Fence, error) {
	if len(sealSpans) == 0 {
		return backend.CallDirectory(ctx, server.Loop, server.Node.Directory.IssueFence)
	}
	if failure := (&pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: sealSpans}}).Validate(); failure != nil {
		return nil, failure
	}
	caller := guard.GetCaller(ctx)
	mayChangeRetention := len(sealSpans) == 1 && server.authorizeRetention(caller, sealSpans[0], false) == nil
	if denial := server.authorizeSeals(caller, sealSpans); denial != nil && !mayChangeRetention {
		return nil, denial
	}
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.Fence, *pb.Error)) { server.Node.Purges.Seals.IssueSealFence(sealSpans, done) })
}

func (server *Server) authorizeSeals(caller guard.Caller, spans []*pb.Span) (denial *pb.Error) {
	for index := 0; server.Authorizer != nil && index < len(spans) && denial == nil; index++ {
		denial = server.Authorizer.AuthorizeSeal(caller, spans[index].GetKeySpan())
	}
	return denial
}

func getFenceScope(request any) guard.Scope {
	return guard.Scope{Spans: request.(*pb.GetFenceRequest).SealSpans}
}
