package osenv

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// MaxUnsentKernelBytes keeps a backlog in the process, where priorities and budgets apply.
	MaxUnsentKernelBytes = 512 << 10
	// sendTimeout closes a connection whose other end takes no data.
	sendTimeout = time.Minute
	// maxOutputBytes exceeds what a socket's owner writes at a time. It bounds the replies to TLS key updates.
	maxOutputBytes = 2 << 20
	// maxPartsPerCall is the number of buffers that one system call sends.
	maxPartsPerCall = 128
)

// ErrNoInput is a temporary net.Error, so crypto/tls keeps a partial record and can be read again.
var ErrNoInput error = os.ErrDeadlineExceeded

// outputBuffers lets all sockets use the few buffers that are in the processor's cache.
var outputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Socket is a blocking net.Conn during a handshake. After Detach no method blocks: Read returns only the
// bytes of SetInput, and Write collects bytes for SendOutput, so that TLS runs on memory.
//
// One goroutine may receive, while any other sends or closes.
type Socket struct {
	net.Conn
	isDetached bool
	input      []byte

	mutex sync.Mutex
	// descriptor is -1 after CloseDescriptor.
	descriptor int
	// output is nil when it is empty. The kernel has accepted its first sentBytes.
	output    *[]byte
	sentBytes int
}

// Detach duplicates the descriptor, so that the caller can close the net.Conn. That removes the socket
// from the Go runtime's poller, which would otherwise wake a thread for each packet.
func (socket *Socket) Detach() error {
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
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(sendTimeout.Milliseconds())),
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentKernelBytes))
		if err == nil {
			socket.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	socket.isDetached = true
	return errors.Join(controlErr, err)
}

// GetDescriptor returns the descriptor of a detached socket.
func (socket *Socket) GetDescriptor() int { return socket.descriptor }

// SetInput provides the bytes of the next calls of Read. The socket refers to them until Read returns ErrNoInput.
func (socket *Socket) SetInput(input []byte) { socket.input = input }

// Read implements net.Conn.
func (socket *Socket) Read(buffer []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Read(buffer)
	}
	if len(socket.input) == 0 {
		return 0, ErrNoInput
	}
	count := copy(buffer, socket.input)
	socket.input = socket.input[count:]
	return count, nil
}

// Write implements net.Conn.
func (socket *Socket) Write(buffer []byte) (int, error) {
	if !socket.isDetached {
		return socket.Conn.Write(buffer)
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.output == nil {
		socket.output = outputBuffers.Get().(*[]byte)
	}
	if len(*socket.output) > maxOutputBytes {
		return 0, fmt.Errorf("socket has %d unsent bytes, above the limit of %d", len(*socket.output), maxOutputBytes)
	}
	*socket.output = append(*socket.output, buffer...)
	return len(buffer), nil
}

// ReceiveBytes makes one system call, and returns the part of buffer that it filled.
func (socket *Socket) ReceiveBytes(buffer []byte) ([]byte, error) {
	socket.mutex.Lock() // After CloseDescriptor, the number may belong to another socket.
	defer socket.mutex.Unlock()
	// Raw calls bypass the scheduler's accounting, which would wake the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0)
	if errno == 0 && count == 0 {
		return nil, io.EOF
	}
	byteCount, err := convertResult(count, errno)
	return buffer[:byteCount], err
}

// SendOutput makes at most one system call for the bytes of Write, and returns how many the kernel accepted.
func (socket *Socket) SendOutput() (byteCount int, isFull bool, err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.output == nil {
		return 0, false, nil
	}
	unsent := (*socket.output)[socket.sentBytes:]
	byteCount, err = socket.sendBytesLocked(unsent)
	if socket.sentBytes += byteCount; byteCount == len(unsent) {
		*socket.output = (*socket.output)[:0]
		outputBuffers.Put(socket.output)
		socket.output, socket.sentBytes = nil, 0
	}
	return byteCount, socket.output != nil, err
}

// SendParts makes one system call for the first of parts, without copying them, and returns how many bytes the kernel accepted.
func (socket *Socket) SendParts(parts [][]byte) (byteCount int, isFull bool, err error) {
	const typicalPartCount = 8 // Clearing the large array takes as long as the rest of a small response.
	if len(parts) <= typicalPartCount {
		return socket.sendVectors(parts, make([]unix.Iovec, typicalPartCount))
	}
	return socket.sendVectors(parts, make([]unix.Iovec, maxPartsPerCall))
}

func (socket *Socket) sendVectors(parts [][]byte, vectors []unix.Iovec) (byteCount int, isFull bool, err error) {
	header, offeredBytes := unix.Msghdr{Iov: &vectors[0]}, 0
	parts = parts[:min(len(parts), len(vectors))]
	header.SetIovlen(len(parts))
	for index, part := range parts {
		vectors[index].Base, offeredBytes = unsafe.SliceData(part), offeredBytes+len(part)
		vectors[index].SetLen(len(part))
	}
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if len(parts) == 1 {
		byteCount, err = socket.sendBytesLocked(parts[0])
	} else {
		count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&header)), unix.MSG_NOSIGNAL)
		byteCount, err = convertResult(count, errno)
	}
	return byteCount, byteCount < offeredBytes, err
}

func (socket *Socket) sendBytesLocked(data []byte) (byteCount int, err error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(socket.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return convertResult(count, errno)
}

// convertResult treats a transfer that would block as one of zero bytes.
func convertResult(count uintptr, errno syscall.Errno) (int, error) {
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	default:
		return 0, errno
	}
}

// CloseDescriptor closes a detached socket. Later transfers fail.
func (socket *Socket) CloseDescriptor() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	_ = unix.Close(socket.descriptor)
	socket.descriptor = -1
}
