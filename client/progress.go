package client

import (
	"context"
	"net"

	"google.golang.org/grpc/credentials"
)

// A large response on a slow link delays the answers to probes as well. Its node is not silent while parts of it
// arrive, or the call would move to another node, over the same link, until its deadline.

const (
	// progressPartBytes is the part of a message whose arrival ends the silence of a direct connection.
	progressPartBytes = 16 << 10
	// minProgressReadBytes exceeds the HTTP/2 control frames, which a node sends even if it serves no request.
	minProgressReadBytes = 512
)

// recordProgress restarts the silence of a node that owes a response.
func (connection *connection) recordProgress() {
	if since := connection.waitingSince.Load(); since != 0 {
		connection.waitingSince.CompareAndSwap(since, int64(connection.client.getTime()))
	}
}

func (transport framedTransport) readBodyInParts(body []byte) error {
	for ; len(body) > progressPartBytes; body = body[progressPartBytes:] {
		if err := transport.ReadBody(body[:progressPartBytes]); err != nil {
			return err
		}
		transport.recordProgress()
	}
	return transport.ReadBody(body)
}

// progressCredentials observes the reads of a gRPC connection. Unlike a dialer, it leaves gRPC's use of proxies intact.
type progressCredentials struct {
	credentials.TransportCredentials
	recordProgress func()
}

func (observer progressCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return observer.TransportCredentials.ClientHandshake(ctx, authority, progressSocket{socket, observer.recordProgress})
}

func (observer progressCredentials) Clone() credentials.TransportCredentials {
	return progressCredentials{observer.TransportCredentials.Clone(), observer.recordProgress}
}

type progressSocket struct {
	net.Conn
	recordProgress func()
}

func (socket progressSocket) Read(buffer []byte) (int, error) {
	byteCount, err := socket.Conn.Read(buffer)
	if byteCount >= minProgressReadBytes {
		socket.recordProgress()
	}
	return byteCount, err
}
