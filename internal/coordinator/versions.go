package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/store"
)

// ScanVersions reads one page of a valid request from the first shard of its span, on behalf of user.
func (coordinator *Coordinator) ScanVersions(user string, request *pb.ScanVersionsRequest, done func(*pb.ScanVersionsResponse, *pb.Error)) {
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{ScanVersions: request}
	}
	job := &job{coordinator: coordinator, principal: user, timeout: requestTimeout}
	job.newKeyCall(request.Span.Start, buildRequest, func(response *coordinatorpb.ShardResponse) {
		done(response.Versions, response.Error)
	}).start()
}

func (handler *shardHandler) scanVersions(descriptor *pb.ShardDescriptor) {
	request := handler.request.ScanVersions
	span := request.Span.GetKeySpan().Intersect(descriptor.GetKeySpan())
	// The page has the rows that scans from its start timestamp on return.
	scan := &pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(span), ReadTimestamp: request.StartTimestamp}}
	respond := func(page *pb.ScanVersionsResponse, failure *pb.Error) {
		handler.finishCovered(descriptor, &coordinatorpb.ShardResponse{Versions: page, Error: failure})
	}
	handler.authorizeRequest(handler.request.Principal, scan, func(guard store.Guard) {
		handler.coordinator.options.Store.Inspector.ScanVersions(handler.request.Principal, handler.shardID, span, request, guard, respond)
	})
}
