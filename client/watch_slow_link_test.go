package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// slowConnection receives bytesPerSecond at most.
type slowConnection struct {
	net.Conn
	bytesPerSecond int
}

func (connection slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer[:min(len(buffer), 16<<10)])
	time.Sleep(time.Second * time.Duration(byteCount) / time.Duration(connection.bytesPerSecond))
	return byteCount, err
}

// largePutFeed has one put of 4 MiB, which no smaller page could divide.
type largePutFeed struct{ pb.UnimplementedFeedServer }

func (largePutFeed) Watch(request *pb.WatchRequest, stream pb.Feed_WatchServer) error {
	err := stream.Send(&pb.WatchResponse{ResolvedTimestamp: request.FromTimestamp})
	if err != nil {
		return err
	}
	put := &pb.Change{Key: []byte("a"), Value: make([]byte, 4<<20), Timestamp: request.UntilTimestamp}
	return stream.Send(&pb.WatchResponse{Changes: []*pb.Change{put}, ResolvedTimestamp: request.UntilTimestamp})
}

func TestFeedReceivesALargePutOnASlowLink(t *testing.T) {
	countPuts := func(bytesPerSecond int) (putCount int) {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := newRecordingCluster(7)
			cluster.leader = 1
			server, listener := grpc.NewServer(), bufconn.Listen(64<<10)
			pb.RegisterKeyValueServer(server, &recordingNode{recordingCluster: cluster, id: 1})
			pb.RegisterFeedServer(server, largePutFeed{})
			go func() { _ = server.Serve(listener) }()
			defer time.Sleep(time.Second) // Each slowConnection ends its Read.
			defer server.Stop()
			dialSlowly := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				connection, err := listener.DialContext(ctx)
				return slowConnection{connection, bytesPerSecond}, err
			})
			client, err := Dial(t.Context(), Options{Endpoints: []string{formatNodeAddress(1)}, DialOptions: []grpc.DialOption{dialSlowly}})
			require.NoError(t, err)
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			options := WatchOptions{From: Timestamp(testTimestamp), Until: Timestamp(testTimestamp + 1)}
			for event, err := range client.Watch(ctx, NewPrefixSpan([]byte("a")), options) {
				if err != nil {
					require.ErrorIs(t, err, context.DeadlineExceeded)
				} else if event.Operation == OperationPut {
					putCount++
				}
			}
		})
		return putCount
	}
	require.Equal(t, 1, countPuts(5_000_000))
	assert.Equal(t, 1, countPuts(500_000), "a response of 8.4 s did not arrive in 2 minutes")
}
