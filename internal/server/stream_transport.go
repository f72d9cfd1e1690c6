package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// A framed connection is closed when a response takes sendTimeout, or when a request that holds a
	// slot takes largeReceiveTimeout more than its size allows for.
	sendTimeout, largeReceiveTimeout = time.Minute, 10 * time.Second
	// maxUnslottedBytes is the largest framed message that is read without a slot.
	maxUnslottedBytes = 2 << 20
)

// streamTransport carries the batches of a clientStream. Its receiver ends when the stream has ended.
type streamTransport interface {
	receiveBatch(*requestBatch) error
	// sendBatch frees the message.
	sendBatch(mem.BufferSlice) error
}

type grpcTransport struct{ grpc.ServerStream }

// Stream implements pb.KeyValueServer.
func (service *keyValueService) Stream(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	return service.server.serveStream(grpcTransport{stream}, getCaller(stream.Context()))
}

func (transport grpcTransport) receiveBatch(batch *requestBatch) error {
	err := transport.RecvMsg(batch)
	getConnection(transport.Context()).recordMessage(batch.messageBytes)
	return err
}

func (transport grpcTransport) sendBatch(message mem.BufferSlice) error {
	return transport.SendMsg(message)
}

type framedTransport struct {
	*framed.Connection
	lifetime context.Context
	slots    chan struct{}
}

// framedServer serves the stream without gRPC.
type framedServer struct {
	listener   net.Listener
	goroutines sync.WaitGroup
	// closeConnections ends every stream.
	closeConnections context.CancelFunc
}

func (server *Server) startFramedServer(listener net.Listener) *framedServer {
	lifetime, cancel := context.WithCancel(context.Background())
	result := &framedServer{listener: listener, closeConnections: cancel}
	result.goroutines.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			result.goroutines.Go(func() { server.serveFramed(lifetime, connection) })
		}
	})
	return result
}

// stopAfter refuses new connections, and closes those that are still open after gracePeriod.
func (server *framedServer) stopAfter(gracePeriod time.Duration) {
	_ = server.listener.Close()
	defer server.closeConnections()
	defer time.AfterFunc(gracePeriod, server.closeConnections).Stop()
	server.goroutines.Wait()
}

func (server *Server) serveFramed(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var caller Caller
	raw := socket // Closing the TLS layer would wait for a blocked write.
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		caller, raw = newCaller(new(secured.ConnectionState())), secured.NetConn()
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	var refusal *pb.Error
	if server.isStarted() {
		refusal = server.authorizeMethod(caller, pb.KeyValue_Stream_FullMethodName)
	} else {
		refusal = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", server.describeStartup())
	}
	transport := framedTransport{framed.NewConnection(socket), ctx, server.inboundSlots}
	if transport.SendGreeting(refusal) == nil && refusal == nil {
		_ = server.serveStream(transport, caller) // The client learns of an error when the connection closes.
	}
}

func (transport framedTransport) receiveBatch(batch *requestBatch) error {
	length, err := transport.ReadLength()
	if err != nil {
		return err
	}
	if length > maxUnslottedBytes {
		select {
		case transport.slots <- struct{}{}:
		case <-transport.lifetime.Done():
			return transport.lifetime.Err()
		}
		_ = transport.SetReadDeadline(time.Now().Add(largeReceiveTimeout + routing.GetTransferTime(length))) // ReadBody reports a closed connection.
		defer func() {
			<-transport.slots
			_ = transport.SetReadDeadline(time.Time{})
		}()
	}
	encoded := make([]byte, length)
	if err := transport.ReadBody(encoded); err != nil {
		return err
	}
	return batch.UnmarshalVTUnsafe(encoded)
}

func (transport framedTransport) sendBatch(message mem.BufferSlice) error {
	_ = transport.SetWriteDeadline(time.Now().Add(sendTimeout)) // SendMessage reports a closed connection.
	return transport.SendMessage(message)
}
