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
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/tcpdial"
)

// streamTransport carries a connection's batches, until the context of openTransport ends.
type streamTransport interface {
	// sendBatch frees the message.
	sendBatch(mem.BufferSlice) error
	receiveBatch(*receivedBatch) error
}

// openTransport returns a stream whose requests only the connection's own node serves.
func (connection *connection) openTransport(ctx context.Context) (streamTransport, error) {
	client, address, expected := connection.client, connection.address, connection.getRecipient()
	if client.usesGRPCStream() {
		channel, err := client.newChannel(address, grpc.WithTransportCredentials(
			progressCredentials{recipient.NewCredentials(address, client.options.TLS), connection.recordProgress}))
		if err != nil {
			return nil, err
		}
		sessionDone := ctx.Done()
		client.goroutines.Go(func() {
			<-sessionDone
			_ = channel.Close() // It fails only if the channel is closed already.
		})
		ctx = expected.Attach(ctx)
		if !connection.isUp() { // A stream reports its refusal only after the node has counted as up again.
			if _, err := recipient.FetchAncestry(ctx, channel); err != nil {
				return nil, err
			}
		}
		stream, err := pb.NewKeyValueClient(channel).Stream(ctx, grpc.ForceCodecV2(streamCodec{}))
		return grpcTransport{stream}, err
	}
	socket, err := tcpdial.Dial(ctx, new(net.Dialer), address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stream := socket
	if client.options.TLS != nil {
		config := recipient.NewTLSConfig(client.options.TLS, address)
		config.NextProtos = []string{framed.Protocol}
		secured := tls.Client(&framed.Socket{Conn: socket}, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			return nil, err
		}
		stream = secured
	} else if _, err := io.WriteString(socket, framed.Prefix); err != nil {
		return nil, err
	}
	transport := framedTransport{framed.NewConnection(stream), connection.recordProgress}
	return transport, transport.checkRecipient(expected)
}

type framedTransport struct {
	*framed.Connection
	recordProgress func()
}

func (transport framedTransport) checkRecipient(expected recipient.Identity) error {
	// A node that refuses the connection may close it first, and its greeting tells why.
	sendError := transport.RequestIdentity()
	if err := cmp.Or(transport.ReadGreeting(), sendError); err != nil {
		return err
	}
	actual, err := transport.ReadIdentity()
	if failure := expected.Check(actual); err == nil && failure != nil {
		return failure
	}
	return err
}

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
		err = transport.readBodyInParts(batch.resizeBuffer(length))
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
