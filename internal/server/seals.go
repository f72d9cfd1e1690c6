package server

import (
	"context"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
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
	server, user := service.server, getCaller(ctx).Name
	if denial := server.authorizeSeals(getCaller(ctx), []*pb.Span{request.Span}); denial != nil {
		return nil, denial
	}
	bindRequestID(request.Id, user)
	return callOnLoop(ctx, server, func(done func(*pb.SealResponse, *pb.Error)) {
		server.node.Purges.ChangeSeal(user, request, isRemoval, func(response *pb.SealResponse, failure *pb.Error) {
			server.logger.Info("seal changed", "is_removal", isRemoval, "is_complete", failure == nil, "by", user)
			done(response, failure)
		})
	})
}

func (service *purgeService) ListSeals(ctx context.Context, request *pb.ListSealsRequest) (*pb.ListSealsResponse, error) {
	if failure := request.Span.Validate("span"); failure != nil {
		return nil, failure
	}
	server, span := service.server, request.Span.GetKeySpan()
	if denial := service.authorizeSpans(ctx, request.Span); denial != nil && server.authorizer.AuthorizeSeal(getCaller(ctx), span) != nil {
		return nil, denial
	}
	return server.listSeals(ctx, span)
}

func (server *Server) listSeals(ctx context.Context, span keyspan.Span) (*pb.ListSealsResponse, error) {
	return callOnLoop(ctx, server, func(done func(*pb.ListSealsResponse, *pb.Error)) { server.node.Coordinator.ListSeals(span, done) })
}

type consoleSealList struct {
	Spans []string `json:"spans"`
	// IsPartial is set if seals or shards were left out.
	IsPartial bool `json:"is_partial"`
}

// describeSeals returns the first seals of the cluster, or nil if it finds none before ctx ends.
func (server *Server) describeSeals(ctx context.Context) *consoleSealList {
	var seals []keyspan.Span
	remaining := pb.NewSpan(keyspan.Span{})
	for remaining != nil && len(seals) <= consoleRowCount {
		page, err := server.listSeals(ctx, remaining.GetKeySpan())
		if err != nil && len(seals) == 0 {
			return nil
		} else if err != nil {
			break
		}
		for _, seal := range page.Seals {
			seals = append(seals, seal.GetKeySpan())
		}
		seals, remaining = keyspan.Merge(seals), page.RemainingSpan
	}
	list := &consoleSealList{IsPartial: remaining != nil || len(seals) > consoleRowCount}
	for _, seal := range seals[:min(len(seals), consoleRowCount)] {
		list.Spans = append(list.Spans, describeSpan(seal))
	}
	return list
}
