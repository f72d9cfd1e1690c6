// Package portmux divides the client connections of one port among gRPC, the framed stream and HTTP.
package portmux

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/framed"
)

const (
	// HandshakeTimeout bounds the time until a new connection has named its protocol.
	HandshakeTimeout = 10 * time.Second
	// http2Prefix begins an HTTP/2 connection, and no HTTP/1 request.
	http2Prefix = "PRI "
)

// Router divides client connections among gRPC, which is HTTP/2, the framed stream and the HTTP/1 pages.
type Router struct {
	listener                                            net.Listener
	tlsConfig                                           *tls.Config
	GRPCConnections, FramedConnections, HTTPConnections chan net.Conn
}

// NewRouter returns a router for listener. tlsConfig is nil for plaintext.
func NewRouter(listener net.Listener, tlsConfig *tls.Config) *Router {
	router := &Router{
		listener: listener, GRPCConnections: make(chan net.Conn), FramedConnections: make(chan net.Conn), HTTPConnections: make(chan net.Conn),
	}
	if tlsConfig != nil {
		// Browsers and scrapers offer both protocols; gRPC offers only the second.
		router.tlsConfig = tlsConfig.Clone()
		router.tlsConfig.NextProtos = []string{"http/1.1", "h2", framed.Protocol}
	}
	return router
}

// Run routes connections until the listener is closed.
func (router *Router) Run(ctx context.Context) {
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

func (router *Router) selectProtocol(connection net.Conn) (net.Conn, chan net.Conn, error) {
	_ = connection.SetDeadline(time.Now().Add(HandshakeTimeout))
	defer func() { _ = connection.SetDeadline(time.Time{}) }()
	if router.tlsConfig != nil {
		secured := tls.Server(&osenv.Socket{Conn: connection}, router.tlsConfig)
		err := secured.Handshake()
		switch secured.ConnectionState().NegotiatedProtocol {
		case "h2":
			return secured, router.GRPCConnections, err
		case framed.Protocol:
			return secured, router.FramedConnections, err
		}
		return secured, router.HTTPConnections, err
	}
	prefixed := &prefixedConnection{Conn: connection, prefix: make([]byte, len(http2Prefix))}
	_, err := io.ReadFull(connection, prefixed.prefix)
	switch string(prefixed.prefix) {
	case http2Prefix:
		return prefixed, router.GRPCConnections, err
	case framed.Prefix:
		return connection, router.FramedConnections, err
	}
	return prefixed, router.HTTPConnections, err
}

// NewListener returns a listener that accepts from connections. Closing it leaves the router open.
func (router *Router) NewListener(connections <-chan net.Conn) net.Listener {
	return NewChannelListener(router.listener.Addr(), connections)
}

// NewChannelListener returns a listener that accepts from connections.
func NewChannelListener(address net.Addr, connections <-chan net.Conn) *ChannelListener {
	closed := make(chan struct{})
	return &ChannelListener{address, connections, closed, sync.OnceFunc(func() { close(closed) })}
}

// ChannelListener is a net.Listener for connections that another goroutine has accepted.
type ChannelListener struct {
	address     net.Addr
	connections <-chan net.Conn
	Closed      <-chan struct{}
	markClosed  func()
}

// Accept implements net.Listener.
func (listener *ChannelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.Closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (listener *ChannelListener) Close() error {
	listener.markClosed()
	return nil
}

// Addr implements net.Listener.
func (listener *ChannelListener) Addr() net.Addr { return listener.address }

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
