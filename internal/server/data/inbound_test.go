package data

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// countingListener counts the bytes that its connections have read.
type countingListener struct {
	net.Listener
	readBytes atomic.Int64
}

type countingConnection struct {
	net.Conn
	readBytes *atomic.Int64
}

func (listener *countingListener) Accept() (net.Conn, error) {
	connection, err := listener.Listener.Accept()
	return countingConnection{connection, &listener.readBytes}, err
}

func (connection countingConnection) Read(buffer []byte) (int, error) {
	count, err := connection.Conn.Read(buffer)
	connection.readBytes.Add(int64(count))
	return count, err
}

func TestConcurrentLargeWritesAreNotAllBuffered(t *testing.T) {
	const callCount, valueBytes = 12, 3 << 20
	write := &pb.WriteRequest{}
	for key := range byte(5) {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte{key}, Value: make([]byte, valueBytes)})
	}
	sendUnary := func(ctx context.Context, client pb.KeyValueClient) error {
		_, err := client.Write(ctx, write)
		return err
	}
	sendOnStream := func(ctx context.Context, client pb.KeyValueClient) error {
		stream, err := client.Stream(ctx)
		if err == nil {
			_ = stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Write: write}}}) // Recv returns the error.
			_, err = stream.Recv()
		}
		return err
	}
	for name, test := range map[string]struct {
		connectionCount int
		send            func(context.Context, pb.KeyValueClient) error
	}{"one connection": {1, sendUnary}, "many connections": {callCount, sendUnary}, "streams": {callCount, sendOnStream}} {
		t.Run(name, func(t *testing.T) {
			inner, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listener := &countingListener{Listener: inner}
			var firstReadBytes atomic.Int64
			server, _ := startStreamServer(t, 1, func(_ *pb.Request, respond func(*pb.Response)) {
				firstReadBytes.CompareAndSwap(0, listener.readBytes.Load())
				respond(&pb.Response{Write: &pb.WriteResponse{}})
			})
			server.Budgets.LargeRequests.Limit = 1 << 30 // The server has one slot, but refuses nothing.
			go func() { _ = server.GRPCServer.Serve(listener) }()
			var calls sync.WaitGroup
			for range test.connectionCount {
				connection, err := grpc.NewClient(inner.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
					grpc.WithDefaultCallOptions(grpc.ForceCodecV2(guard.Codec{})))
				require.NoError(t, err)
				defer connection.Close()
				for range callCount / test.connectionCount {
					calls.Go(func() {
						if err := test.send(t.Context(), pb.NewKeyValueClient(connection)); err != nil {
							assert.ErrorContains(t, err, "unfinished requests")
						}
					})
				}
			}
			calls.Wait()
			require.Positive(t, firstReadBytes.Load())
			require.Less(t, firstReadBytes.Load(), int64(callCount*write.SizeVT()/2), "bytes read before the first request was served")
		})
	}
}
