package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/wilvane/tidemark/internal/env/osenv"
)

const (
	// firstByteTimeout closes a connection that sends nothing.
	firstByteTimeout = 20 * time.Second
	// acceptRetryDelay follows a failure of Accept, such as a lack of file descriptors.
	acceptRetryDelay = 50 * time.Millisecond
)

// SplitListener divides the TCP connections of listener by their first byte: those of the peer
// protocol go to peers, all others to clients. It consumes no byte and does not wrap the
// connections. Closing both results closes listener. It closes the client connections that would
// take the last third of descriptorLimit, which is the process's limit of open files, and bounds the
// peer connections there. A peer connection that completes its handshake must be duplicated, as osenv.Socket.Detach does.
func SplitListener(listener net.Listener, descriptorLimit int, logger *slog.Logger) (peers, clients net.Listener) {
	reserve, warnings := newDescriptorReserve(descriptorLimit), rate.Sometimes{Interval: warningInterval}
	peerBranch, clientBranch := newBranchListener(listener), newBranchListener(listener)
	peerBranch.sibling, clientBranch.sibling = clientBranch, peerBranch
	go func() {
		defer peerBranch.cancel()
		defer clientBranch.cancel()
		acceptUntilClosed(listener, func(connection net.Conn) {
			isReserved := reserve.addConnection(connection)
			go func() {
				firstByte, err := peekFirstByte(connection)
				// Anyone can send the peers' first byte. Such a connection stays listed during its handshake.
				if isReserved && (err != nil || firstByte != magic[0]) {
					reserve.removeConnection(connection)
				}
				switch {
				case err != nil:
					_ = connection.Close()
				case firstByte == magic[0]:
					peerBranch.offerConnection(connection)
				case isReserved:
					_ = connection.Close()
					warnings.Do(func() {
						logger.Warn("refusing client connections, because two thirds of the file descriptors are in use", "limit", descriptorLimit)
					})
				default:
					limitUnsentBytes(connection)
					clientBranch.offerConnection(connection)
				}
			}()
		})
	}()
	return peerBranch, clientBranch
}

func acceptUntilClosed(listener net.Listener, handle func(net.Conn)) {
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			handle(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

func peekFirstByte(connection net.Conn) (byte, error) {
	rawConnection, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	if err := connection.SetReadDeadline(time.Now().Add(firstByteTimeout)); err != nil {
		return 0, err
	}
	// At the end of the stream or after an error the byte stays zero, and the reader sees the rest.
	var buffer [1]byte
	err = rawConnection.Read(func(descriptor uintptr) bool {
		_, _, peekErr := unix.Recvfrom(int(descriptor), buffer[:], unix.MSG_PEEK)
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	return buffer[0], errors.Join(err, connection.SetReadDeadline(time.Time{}))
}

// limitUnsentBytes lets the server notice a slow client before the kernel holds seconds of responses.
// If that fails, the connection only buffers more.
func limitUnsentBytes(connection net.Conn) {
	if rawConnection, err := connection.(syscall.Conn).SyscallConn(); err == nil {
		_ = rawConnection.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, osenv.MaxUnsentKernelBytes)
		})
	}
}

type branchListener struct {
	net.Listener
	sibling     *branchListener
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newBranchListener(listener net.Listener) *branchListener {
	lifetime, cancel := context.WithCancel(context.Background())
	return &branchListener{Listener: listener, connections: make(chan net.Conn), lifetime: lifetime, cancel: cancel}
}

// offerConnection closes connection unless Accept takes it in time.
func (branch *branchListener) offerConnection(connection net.Conn) {
	select {
	case branch.connections <- connection:
	case <-branch.lifetime.Done():
		_ = connection.Close()
	case <-time.After(firstByteTimeout):
		_ = connection.Close()
	}
}

func (branch *branchListener) Accept() (net.Conn, error) {
	select {
	case connection := <-branch.connections:
		return connection, nil
	case <-branch.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (branch *branchListener) Close() error {
	branch.cancel()
	if branch.sibling.lifetime.Err() != nil {
		if err := branch.Listener.Close(); !errors.Is(err, net.ErrClosed) {
			return err
		}
	}
	return nil
}
