package data

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// FramedServer serves the stream without gRPC. A goroutine greets each connection, and passes it to the loop.
type FramedServer struct {
	server   *Server
	listener net.Listener
	// running counts the acceptor and the open connections.
	running sync.WaitGroup
	// CloseConnections ends lifetime.
	lifetime         context.Context
	CloseConnections context.CancelFunc
	// receiver is that of the loop.
	receiver receiver
}

// StartFramedServer serves the connections of listener until StopAfter.
func (server *Server) StartFramedServer(listener net.Listener) *FramedServer {
	owner := &FramedServer{server: server, listener: listener, receiver: newReceiver(false)}
	owner.lifetime, owner.CloseConnections = context.WithCancel(context.Background())
	owner.running.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			owner.running.Go(func() { owner.greetConnection(connection) })
		}
	})
	return owner
}

// StopAfter refuses new connections, and closes those that are still open after gracePeriod.
func (owner *FramedServer) StopAfter(gracePeriod time.Duration) {
	_ = owner.listener.Close()
	defer owner.CloseConnections()
	defer time.AfterFunc(gracePeriod, owner.CloseConnections).Stop()
	owner.running.Wait()
}

// greetConnection takes a TCP connection, or TLS on an osenv.Socket. The client learns of an error when the connection closes.
func (owner *FramedServer) greetConnection(accepted net.Conn) {
	server := owner.server
	connection := &framedConnection{owner: owner, socket: &osenv.Socket{Conn: accepted}}
	var caller guard.Caller
	if secured, isTLS := accepted.(*tls.Conn); isTLS {
		caller, connection.tls, connection.socket = guard.NewCaller(new(secured.ConnectionState())), secured, secured.NetConn().(*osenv.Socket)
	}
	defer connection.socket.Conn.Close()
	defer context.AfterFunc(owner.lifetime, func() { _ = connection.socket.Conn.Close() })()
	var refusal *pb.Error
	if server.IsStarted() {
		refusal = server.AdmitMethod(owner.lifetime, caller, pb.KeyValue_Stream_FullMethodName)
	} else {
		refusal = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", server.DescribeStartup())
	}
	release := func() {}
	if refusal == nil {
		release, refusal = server.Budgets.AdmitConnection(caller, guard.FramedConnectionBytes)
	}
	if framed.SendGreeting(accepted, refusal) != nil || refusal != nil || connection.socket.Detach() != nil {
		release()
		return
	}
	connection.initialize(server, caller, connection)
	sender := &connection.sender
	connection.header, sender.batches, sender.parts = connection.inlineHeader[:0], sender.inlineBatches[:0], sender.inlineParts[:0]
	owner.running.Add(1)
	connection.lifetime, connection.cancel = context.WithCancel(owner.lifetime)
	server.Loop.Post(connection.open)
	context.AfterFunc(connection.lifetime, func() {
		defer owner.running.Done()
		defer release()
		if server.Loop.Call(connection.close) != nil {
			connection.socket.CloseDescriptor() // The node has failed.
		}
	})
}
