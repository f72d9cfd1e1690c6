package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/framed"
)

// framedServer serves the stream without gRPC. A goroutine greets each connection, and passes it to the loop.
type framedServer struct {
	server   *Server
	listener net.Listener
	// running counts the acceptor and the open connections.
	running sync.WaitGroup
	// closeConnections ends lifetime.
	lifetime         context.Context
	closeConnections context.CancelFunc
	// All connections share these buffers, on the loop.
	receiveBuffer, plaintextBuffer []byte
}

func (server *Server) startFramedServer(listener net.Listener) *framedServer {
	owner := &framedServer{server: server, listener: listener, receiveBuffer: make([]byte, minUnmeteredBytes)}
	owner.lifetime, owner.closeConnections = context.WithCancel(context.Background())
	owner.running.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			owner.running.Go(func() { owner.greetConnection(connection) })
		}
	})
	return owner
}

// stopAfter refuses new connections, and closes those that are still open after gracePeriod.
func (owner *framedServer) stopAfter(gracePeriod time.Duration) {
	_ = owner.listener.Close()
	defer owner.closeConnections()
	defer time.AfterFunc(gracePeriod, owner.closeConnections).Stop()
	owner.running.Wait()
}

// greetConnection takes a TCP connection, or TLS on an osenv.Socket. The client learns of an error when the connection closes.
func (owner *framedServer) greetConnection(accepted net.Conn) {
	server := owner.server
	connection := &framedConnection{owner: owner, socket: &osenv.Socket{Conn: accepted}}
	var caller Caller
	if secured, isTLS := accepted.(*tls.Conn); isTLS {
		caller, connection.tls, connection.socket = newCaller(new(secured.ConnectionState())), secured, secured.NetConn().(*osenv.Socket)
	}
	defer connection.socket.Conn.Close()
	defer context.AfterFunc(owner.lifetime, func() { _ = connection.socket.Conn.Close() })()
	var refusal *pb.Error
	if server.isStarted() {
		refusal = server.admitMethod(owner.lifetime, caller, pb.KeyValue_Stream_FullMethodName)
	} else {
		refusal = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", server.describeStartup())
	}
	if framed.SendGreeting(accepted, refusal) != nil || refusal != nil || connection.socket.Detach() != nil {
		return
	}
	connection.initialize(server, caller, connection)
	owner.running.Add(1)
	connection.lifetime, connection.cancel = context.WithCancel(owner.lifetime)
	server.loop.Post(connection.open)
	context.AfterFunc(connection.lifetime, func() {
		defer owner.running.Done()
		if server.loop.Call(connection.close) != nil {
			connection.socket.CloseDescriptor() // The node has failed.
		}
	})
}
