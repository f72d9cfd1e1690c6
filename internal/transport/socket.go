package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// unacknowledgedTimeout closes a connection whose peer acknowledges no data. A new connection
	// recovers from a partition sooner than TCP's exponential backoff does.
	unacknowledgedTimeout = 3 * time.Second
	// maxUnsentKernelBytes keeps a backlog in the send queues, where priorities apply.
	maxUnsentKernelBytes = 512 << 10
)

// errNoInput is a temporary net.Error, so crypto/tls keeps a partial record and can be read again.
var errNoInput error = os.ErrDeadlineExceeded

// socket is a blocking net.Conn during the handshake. After detach, Read and Write only use
// memory, and the loop moves those bytes with receiveBytes and sendOutput.
type socket struct {
	net.Conn
	isDetached bool
	descriptor int
	input      []byte
	output     []byte
	sentBytes  int // The prefix of output that the kernel has accepted.
}

// detach duplicates the descriptor, so that the net.Conn can be closed. That removes the socket
// from the Go runtime's poller, which would otherwise wake a thread for each packet.
func (socket *socket) detach() error {
	systemConnection, isSystem := socket.Conn.(syscall.Conn)
	if !isSystem {
		return fmt.Errorf("connection of type %T has no file descriptor", socket.Conn)
	}
	rawConnection, err := systemConnection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConnection.Control(func(descriptor uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds())),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes))
		if err == nil {
			socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	socket.isDetached = true
	return errors.Join(controlErr, err)
}

func (socket *socket) Read(buffer []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Read(buffer)
	}
	if len(socket.input) == 0 {
		return 0, errNoInput
	}
	count := copy(buffer, socket.input)
	socket.input = socket.input[count:]
	return count, nil
}

func (socket *socket) Write(buffer []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Write(buffer)
	}
	socket.output = append(socket.output, buffer...)
	return len(buffer), nil
}

// receiveBytes makes one system call, and returns the part of buffer that it filled.
func (socket *socket) receiveBytes(buffer []byte) ([]byte, error) {
	count, err := socket.transferBytes(unix.SYS_READ, buffer)
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		return nil, nil
	case err != nil:
		return nil, err
	case count == 0:
		return nil, io.EOF
	}
	return buffer[:count], nil
}

// sendOutput makes one system call, and returns the number of bytes that the kernel accepted.
// output is empty afterwards unless the socket is full.
func (socket *socket) sendOutput() (int, error) {
	count, err := socket.transferBytes(unix.SYS_WRITE, socket.output[socket.sentBytes:])
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	socket.sentBytes += count
	if socket.sentBytes == len(socket.output) {
		socket.output, socket.sentBytes = socket.output[:0], 0
	}
	return count, nil
}

// transferBytes reads or writes without blocking. It bypasses the scheduler's system call
// accounting, which would wake the runtime's monitor thread.
func (socket *socket) transferBytes(systemCall uintptr, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(systemCall, uintptr(socket.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (socket *socket) closeDescriptor() { _ = unix.Close(socket.descriptor) }
