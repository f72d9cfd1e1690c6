package client

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

// lossyStream drops what it sends from lossTime on, like a TCP connection in a long retransmission backoff.
type lossyStream struct {
	grpc.ClientStream
	lossTime time.Time
}

func (stream lossyStream) SendMsg(message any) error {
	if time.Now().Before(stream.lossTime) {
		return stream.ClientStream.SendMsg(message)
	}
	return nil
}

func TestClientReplacesItsSilentConnectionToANodeThatLeadsAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster, lossTime := startVirtualCluster(t, acknowledgeWrite), time.Now().Add(time.Second)
		var hasConnected atomic.Bool
		wrapFirstStream := func(ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string,
			openStream grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := openStream(ctx, description, channel, method, options...)
			if err == nil && strings.HasSuffix(channel.Target(), cluster.addresses[0].Address) && !hasConnected.Swap(true) {
				stream = lossyStream{stream, lossTime}
			}
			return stream, err
		}
		client := cluster.dial(t, Options{DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(wrapFirstStream)}})
		require.NoError(t, <-startPut(t.Context(), client))
		time.Sleep(time.Until(lossTime))
		cluster.electLeader(2)
		require.NoError(t, <-startPut(t.Context(), client))
		time.Sleep(5 * time.Second)
		cluster.electLeader(1)
		returnTime := time.Now()
		require.NoError(t, <-startPut(t.Context(), client))
		require.Less(t, time.Since(returnTime), 100*time.Millisecond)
	})
}
