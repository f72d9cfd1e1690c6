package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
)

// streamTransport carries a connection's batches, until the context of openTransport ends.
type streamTransport interface {
	// sendBatch frees the message.
	sendBatch(mem.BufferSlice) error
	receiveBatch(*receivedBatch) error
}

// openTransport returns once the node has accepted a stream. channel is that of the node's other calls.
func (client *Client) openTransport(ctx context.Context, address string, channel *grpc.ClientConn) (streamTransport, error) {
	if client.options.UsesGRPCStream || len(client.options.DialOptions) > 0 {
		stream, err := pb.NewKeyValueClient(channel).Stream(ctx, grpc.ForceCodecV2(streamCodec{}))
		return grpcTransport{stream}, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if config := client.options.TLS.Clone(); config != nil {
		host, _, _ := net.SplitHostPort(address) // The dialer has checked it.
		config.NextProtos, config.ServerName = []string{framed.Protocol}, cmp.Or(config.ServerName, host)
		connection = tls.Client(&framed.Socket{Conn: socket}, config)
	} else if _, err := io.WriteString(socket, framed.Prefix); err != nil {
		return nil, err
	}
	transport := framedTransport{framed.NewConnection(connection)}
	return transport, transport.ReadGreeting()
}

type framedTransport struct{ *framed.Connection }

func (transport framedTransport) sendBatch(message mem.BufferSlice) error {
	err := transport.SendMessage(message)
	if err != nil {
		_ = transport.Close() // This ends the receiver.
	}
	return err
}

func (transport framedTransport) receiveBatch(batch *receivedBatch) error {
	length, err := transport.ReadLength()
	if err == nil {
		err = transport.ReadBody(batch.resizeBuffer(length))
	}
	if err != nil {
		return fmt.Errorf("the connection ended: %w", err)
	}
	return batch.decodeBuffer()
}

type grpcTransport struct{ grpc.ClientStream }

func (transport grpcTransport) sendBatch(message mem.BufferSlice) error {
	return transport.SendMsg(message)
}

func (transport grpcTransport) receiveBatch(batch *receivedBatch) error {
	return transport.RecvMsg(batch)
}
