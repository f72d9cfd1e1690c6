package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// silentStream resolves one timestamp, and then receives nothing.
type silentStream struct {
	grpc.ClientStream
	ctx      context.Context
	resolved uint64
}

func (*silentStream) SendMsg(any) error { return nil }
func (*silentStream) CloseSend() error  { return nil }

func (stream *silentStream) RecvMsg(response any) error {
	if stream.resolved == 0 {
		<-stream.ctx.Done()
	}
	response.(*pb.WatchResponse).ResolvedTimestamp, stream.resolved = stream.resolved, 0
	return stream.ctx.Err()
}

func TestWatchLeavesASilentNodeWithinThreeSeconds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var lastTarget string
		resolved := testTimestamp
		interceptWatch := func(ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string,
			openStream grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			if method != pb.Feed_Watch_FullMethodName {
				return openStream(ctx, description, channel, method, options...)
			}
			require.NotEqual(t, lastTarget, channel.Target())
			lastTarget, resolved = channel.Target(), resolved+1
			return &silentStream{ctx: ctx, resolved: resolved}, nil
		}
		options := Options{DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(interceptWatch)}}
		client := startVirtualCluster(t, acknowledgeWrite).dial(t, options)
		eventTime := time.Now()
		for event, err := range client.Watch(t.Context(), NewPrefixSpan([]byte("a")), WatchOptions{}) {
			require.NoError(t, err)
			require.Less(t, time.Since(eventTime), 3*time.Second)
			if uint64(event.Timestamp) == testTimestamp+20 {
				break
			}
			eventTime = time.Now()
		}
	})
}
