package admin

import (
	"context"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

var retentionMethods = guard.Methods{
	pb.Retention_SetRetention_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount, GetScope: guard.GetSpanScope,
	},
	pb.Retention_RemoveRetention_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.CheapCallCount, GetScope: guard.GetSpanScope,
	},
	pb.Retention_ListRetention_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount, GetScope: guard.GetSpanScope,
	},
}

type retentionService struct {
	pb.UnimplementedRetentionServer
	server *Server
	purges *purgeService
}

func (service *retentionService) SetRetention(ctx context.Context, request *pb.ChangeRetentionRequest) (*pb.ChangeRetentionResponse, error) {
	return service.changePolicy(ctx, request, false)
}

func (service *retentionService) RemoveRetention(ctx context.Context, request *pb.ChangeRetentionRequest) (*pb.ChangeRetentionResponse, error) {
	return service.changePolicy(ctx, request, true)
}

func (service *retentionService) changePolicy(ctx context.Context, request *pb.ChangeRetentionRequest, isRemoval bool,
) (*pb.ChangeRetentionResponse, error) {
	if failure := request.Validate(isRemoval); failure != nil {
		return nil, failure
	}
	server, caller := service.server, guard.GetCaller(ctx)
	if denial := server.authorizeRetention(caller, request.Span, request.AllowLarge); denial != nil {
		return nil, denial
	}
	guard.BindRequestID(request.Id, caller.Name)
	call := retention.Change{User: caller.Name, Request: request, IsRemoval: isRemoval, Keep: time.Duration(request.KeepSeconds) * time.Second}
	return guard.CallOnLoop(ctx, server.Loop, func(done func(*pb.ChangeRetentionResponse, *pb.Error)) {
		server.Node.Purges.Retention.ChangePolicy(call, func(response *pb.ChangeRetentionResponse, failure *pb.Error) {
			if failure == nil && !request.IsDryRun {
				server.Logger.Info("retention changed", "policy", response.Policy.GetId(), "keep", call.Keep, "by", caller.Name)
			}
			done(response, failure)
		})
	})
}

// authorizeRetention checks a change of span that shortens no retention. The home shard's leader checks the actual change.
func (server *Server) authorizeRetention(caller guard.Caller, span *pb.Span, allowsLarge bool) *pb.Error {
	if server.Authorizer == nil {
		return nil
	}
	write := &pb.WriteRequest{SealChange: &pb.SealChange{Span: span, Retention: &pb.RetentionChange{Span: span}}}
	if allowsLarge {
		write = &pb.WriteRequest{RangeDeletes: []*pb.Span{span}, Purge: &pb.PurgeOptions{AllowLarge: true}}
	}
	return server.Authorizer.AuthorizeRequest(caller, &pb.Request{Write: write})
}

func (service *retentionService) ListRetention(ctx context.Context, request *pb.ListRetentionRequest) (*pb.ListRetentionResponse, error) {
	if failure := request.Span.Validate("span"); failure != nil {
		return nil, failure
	}
	authorize := func(span *pb.Span) *pb.Error {
		if service.server.authorizeRetention(guard.GetCaller(ctx), span, false) == nil {
			return nil
		}
		return service.purges.authorizeSpans(ctx, span)
	}
	if denial := authorize(request.Span); denial != nil {
		return nil, denial
	}
	return service.server.ListRetention(ctx, request, func(span *pb.Span) bool { return authorize(span) == nil })
}

// ListRetention returns one page of a valid span. It clips the spans that are not visible to the request's.
func (server *Server) ListRetention(ctx context.Context, request *pb.ListRetentionRequest, isVisible func(*pb.Span) bool,
) (*pb.ListRetentionResponse, error) {
	requested := request.Span.GetKeySpan()
	cursor := coordinator.RetentionCursor{Span: requested}
	if len(request.PageToken) > 0 {
		var token coordinatorpb.RetentionQuery
		if token.UnmarshalVT(request.PageToken) != nil || token.Span.Validate("") != nil || !requested.ContainsSpan(token.Span.GetKeySpan()) {
			return nil, pb.NewInvalidError("page_token is not the next_page_token of a request with this span")
		}
		cursor = coordinator.RetentionCursor{Span: token.Span.GetKeySpan(), After: token.After}
	}
	var next *coordinator.RetentionCursor
	policies, err := guard.CallOnLoop(ctx, server.Loop, func(done func([]*pb.RetentionPolicy, *pb.Error)) {
		server.Node.Coordinator.ListRetention(cursor, func(policies []*pb.RetentionPolicy, remaining *coordinator.RetentionCursor, failure *pb.Error) {
			next = remaining
			done(policies, failure)
		})
	})
	if err != nil {
		return nil, err
	}
	clipSpan := func(span *pb.Span) *pb.Span {
		if span == nil || isVisible(span) {
			return span
		}
		return pb.NewSpan(span.GetKeySpan().Intersect(requested))
	}
	response := &pb.ListRetentionResponse{Policies: policies}
	if next != nil {
		response.NextPageToken = shardpb.MustMarshal(&coordinatorpb.RetentionQuery{Span: pb.NewSpan(next.Span), After: clipSpan(next.After)})
	}
	for _, policy := range policies {
		policy.Span = clipSpan(policy.Span)
	}
	return response, nil
}
