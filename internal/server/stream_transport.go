package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// A framed connection is closed when a response takes sendTimeout, or when a request above
	// minUnmeteredBytes takes largeReceiveTimeout more than its size allows for.
	sendTimeout, largeReceiveTimeout = time.Minute, 10 * time.Second
	// maxUnslottedBytes is the largest framed message that can be read without a slot.
	maxUnslottedBytes = 2 << 20
)

// streamTransport carries the batches of a clientStream. Its receiver ends when the stream has ended.
type streamTransport interface {
	// receiveBatch returns an encoded RequestBatch. It counts as inbound until the caller calls finish, once.
	receiveBatch() (batch []byte, finish func(), err error)
	// sendBatch frees the message.
	sendBatch(mem.BufferSlice) error
}

type grpcTransport struct{ grpc.ServerStream }

// Stream implements pb.KeyValueServer.
func (service *keyValueService) Stream(stream grpc.BidiStreamingServer[pb.RequestBatch, pb.ResponseBatch]) error {
	return service.server.serveStream(grpcTransport{stream}, getCaller(stream.Context()))
}

func (transport grpcTransport) receiveBatch() ([]byte, func(), error) {
	var batch encodedMessage
	if err := transport.RecvMsg(&batch); err != nil {
		return nil, nil, err
	}
	length := len(batch)
	return batch, func() { getConnection(transport.Context()).recordMessage(length) }, nil
}

func (transport grpcTransport) sendBatch(message mem.BufferSlice) error {
	return transport.SendMsg(message)
}

type framedTransport struct {
	*framed.Connection
	lifetime context.Context
	inbound  *inboundBudget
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
	transport := framedTransport{framed.NewConnection(socket), ctx, server.inbound}
	if transport.SendGreeting(refusal) == nil && refusal == nil && transport.AnswerIdentityRequest(server.getRecipient()) == nil {
		_ = server.serveStream(transport, caller) // The client learns of an error when the connection closes.
	}
}

func (transport framedTransport) receiveBatch() (batch []byte, finish func(), err error) {
	length, err := transport.ReadLength()
	if err != nil {
		return nil, nil, err
	}
	if length <= minUnmeteredBytes {
		batch = make([]byte, length)
		return batch, func() {}, transport.ReadBody(batch)
	}
	inbound, read := transport.inbound, transport.ReadBody
	if length <= maxUnslottedBytes && inbound.sharedBuffer.tryAcquire(int64(length)) {
		finish = func() { inbound.sharedBuffer.release(int64(length)) }
	} else if err := inbound.acquireSlot(transport.lifetime); err != nil {
		return nil, nil, err
	} else {
		finish, read = inbound.releaseSlot, transport.readWithSlot
	}
	_ = transport.SetReadDeadline(time.Now().Add(largeReceiveTimeout + routing.GetTransferTime(length))) // ReadBody reports a closed connection.
	defer func() { _ = transport.SetReadDeadline(time.Time{}) }()
	batch = make([]byte, length)
	if err := read(batch); err != nil {
		finish()
		return nil, nil, err
	}
	return batch, finish, nil
}

// readWithSlot fills body. It fails if minSlotBytes take over slotInterval while another connection waits
// for a slot.
func (transport framedTransport) readWithSlot(body []byte) error {
	const checkInterval = slotInterval / 10
	var receivedBytes atomic.Int64
	ctx, cancel := context.WithCancel(transport.lifetime)
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	defer cancel()
	watchdog.Go(func() {
		// Counting checks instead of time ignores a pause of this process.
		for lastBytes, stallTime := int64(0), time.Duration(0); ; stallTime += checkInterval {
			if currentBytes := receivedBytes.Load(); currentBytes != lastBytes {
				lastBytes, stallTime = currentBytes, 0
			} else if stallTime >= slotInterval && transport.inbound.waiterCount.Load() > 0 {
				_ = transport.SetReadDeadline(time.Now()) // This fails only on a closed connection.
				return
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(checkInterval):
			}
		}
	})
	for part := range slices.Chunk(body, minSlotBytes) {
		if err := transport.ReadBody(part); err != nil {
			return fmt.Errorf("receive a message of %d bytes, after %d: %w", len(body), receivedBytes.Load(), err)
		}
		receivedBytes.Add(int64(len(part)))
	}
	return nil
}

func (transport framedTransport) sendBatch(message mem.BufferSlice) error {
	_ = transport.SetWriteDeadline(time.Now().Add(sendTimeout)) // SendMessage reports a closed connection.
	return transport.SendMessage(message)
}
