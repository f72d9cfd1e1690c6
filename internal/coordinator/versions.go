package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// ScanVersions reads one page of a valid request from the first shard of its span.
func (coordinator *Coordinator) ScanVersions(request *pb.ScanVersionsRequest, done func(*pb.ScanVersionsResponse, *pb.Error)) {
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{ScanVersions: request}
	}
	job := &job{coordinator: coordinator, timeout: requestTimeout}
	job.newKeyCall(request.Span.Start, buildRequest, func(response *coordinatorpb.ShardResponse) {
		done(response.Versions, response.Error)
	}).start()
}

func (handler *shardHandler) scanVersions(descriptor *pb.ShardDescriptor) {
	request := handler.request.ScanVersions
	span := request.Span.GetKeySpan().Intersect(descriptor.GetKeySpan())
	handler.coordinator.options.Store.ScanVersions(handler.shardID, span, request, func(page *pb.ScanVersionsResponse, failure *pb.Error) {
		handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{Versions: page, Error: failure})
	})
}
