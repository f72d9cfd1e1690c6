package server

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/framed"
)

const (
	handshakeTimeout = 10 * time.Second
	// http2Prefix begins an HTTP/2 connection, and no HTTP/1 request.
	http2Prefix = "PRI "
)

// clientRouter divides client connections among gRPC, which is HTTP/2, the framed stream and the HTTP/1 pages.
type clientRouter struct {
	listener                                            net.Listener
	tlsConfig                                           *tls.Config
	grpcConnections, framedConnections, httpConnections chan net.Conn
}

func newClientRouter(listener net.Listener, tlsConfig *tls.Config) *clientRouter {
	router := &clientRouter{
		listener: listener, grpcConnections: make(chan net.Conn), framedConnections: make(chan net.Conn), httpConnections: make(chan net.Conn),
	}
	if tlsConfig != nil {
		// Browsers and scrapers offer both protocols; gRPC offers only the second.
		router.tlsConfig = tlsConfig.Clone()
		router.tlsConfig.NextProtos = []string{"http/1.1", "h2", framed.Protocol}
	}
	return router
}

// run routes connections until the listener is closed.
func (router *clientRouter) run(ctx context.Context) {
	for {
		connection, err := router.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			routed, destination, err := router.selectProtocol(connection)
			if err == nil {
				select {
				case destination <- routed:
					return
				case <-ctx.Done():
				}
			}
			_ = connection.Close()
		}()
	}
}

func (router *clientRouter) selectProtocol(connection net.Conn) (net.Conn, chan net.Conn, error) {
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	defer func() { _ = connection.SetDeadline(time.Time{}) }()
	if router.tlsConfig != nil {
		secured := tls.Server(&osenv.Socket{Conn: connection}, router.tlsConfig)
		err := secured.Handshake()
		switch secured.ConnectionState().NegotiatedProtocol {
		case "h2":
			return secured, router.grpcConnections, err
		case framed.Protocol:
			return secured, router.framedConnections, err
		}
		return secured, router.httpConnections, err
	}
	prefixed := &prefixedConnection{Conn: connection, prefix: make([]byte, len(http2Prefix))}
	_, err := io.ReadFull(connection, prefixed.prefix)
	switch string(prefixed.prefix) {
	case http2Prefix:
		return prefixed, router.grpcConnections, err
	case framed.Prefix:
		return connection, router.framedConnections, err
	}
	return prefixed, router.httpConnections, err
}

// newListener returns a listener that accepts from connections. Closing it leaves the router open.
func (router *clientRouter) newListener(connections <-chan net.Conn) net.Listener {
	return newChannelListener(router.listener.Addr(), connections)
}

func newChannelListener(address net.Addr, connections <-chan net.Conn) *channelListener {
	closed := make(chan struct{})
	return &channelListener{address, connections, closed, sync.OnceFunc(func() { close(closed) })}
}

type channelListener struct {
	address     net.Addr
	connections <-chan net.Conn
	closed      <-chan struct{}
	markClosed  func()
}

func (listener *channelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *channelListener) Close() error {
	listener.markClosed()
	return nil
}

func (listener *channelListener) Addr() net.Addr { return listener.address }

// prefixedConnection returns the bytes that were already read before any others.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (connection *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(connection.prefix) == 0 {
		return connection.Conn.Read(buffer)
	}
	count := copy(buffer, connection.prefix)
	connection.prefix = connection.prefix[count:]
	return count, nil
}

// routedCredentials tells gRPC about the TLS session that the router has established, and
// meters the connection.
type routedCredentials struct {
	credentials.TransportCredentials
	inbound   *inboundBudget
	responses *responseBudget
}

func (server *Server) newRoutedCredentials() routedCredentials {
	return routedCredentials{insecure.NewCredentials(), server.inbound, &server.responseBudget}
}

func (routed routedCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	metered := newMeteredConnection(connection, routed.inbound, routed.responses)
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		state := secured.ConnectionState()
		metered.user = newCaller(&state).Name
		return metered, credentials.TLSInfo{State: state}, nil
	}
	return routed.TransportCredentials.ServerHandshake(metered)
}
