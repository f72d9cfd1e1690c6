package admin

import (
	"context"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/guard"
)

var feedMethods = guard.Methods{
	pb.Feed_Watch_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.UnqueuedCallCount,
	},
	pb.Feed_ListPartitions_FullMethodName: {
		Level: security.LevelUser, MaxRequestBytes: guard.SmallRequestBytes, MaxUserCallCount: guard.PageCallCount,
	},
}

type feedService struct {
	pb.UnimplementedFeedServer
	server *Server
}

func (service *feedService) Watch(request *pb.WatchRequest, stream pb.Feed_WatchServer) error {
	if failure := request.Validate(); failure != nil {
		return failure
	}
	loop, ctx, ended := service.server.Loop, stream.Context(), make(chan *pb.Error, 1)
	consumer := feed.Consumer{
		OnEnd: func(failure *pb.Error) { ended <- failure },
		Send: func(response feed.Response, done func()) {
			go func() { // The handler's return ends a send that waits for the consumer.
				if stream.SendMsg(encodeWatchResponse(response)) == nil {
					loop.Post(done)
				}
			}()
			loop.RequestYield()
		},
	}
	var started *feed.Feed // It belongs to the loop.
	loop.Post(func() { started = service.server.Node.Feeds.StartFeed(guard.GetCaller(ctx).Name, request, consumer) })
	defer loop.Post(func() { started.Cancel() })
	select {
	case failure := <-ended:
		if failure != nil {
			return failure
		}
		return nil
	case <-ctx.Done():
		return status.FromContextError(context.Cause(ctx)).Err()
	}
}

// encodeWatchResponse does not copy the changes. Concatenated protobuf messages decode as their union.
func encodeWatchResponse(response feed.Response) (encoded mem.BufferSlice) {
	for _, changes := range response.EncodedChanges {
		encoded = append(encoded, mem.SliceBuffer(changes))
	}
	trailer, _ := response.Trailer.MarshalVT() // It has only integers.
	return append(encoded, mem.SliceBuffer(trailer))
}

func (service *feedService) ListPartitions(ctx context.Context, request *pb.ListPartitionsRequest) (*pb.ListPartitionsResponse, error) {
	failure := request.Validate()
	if authorizer := service.server.Authorizer; failure == nil && authorizer != nil {
		failure = authorizer.AuthorizeRequest(guard.GetCaller(ctx), &pb.Request{Scan: &pb.ScanRequest{Span: request.Span}})
	}
	if failure != nil {
		return nil, failure
	}
	return guard.CallOnLoop(ctx, service.server.Loop, func(done func(*pb.ListPartitionsResponse, *pb.Error)) {
		service.server.Node.Feeds.ListPartitions(request, done)
	})
}
