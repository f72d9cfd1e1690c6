package transport

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

// descriptorReserve keeps the highest third of the process's file descriptors from clients. The kernel
// assigns the lowest free number, so a connection's own number tells whether the others are in use.
type descriptorReserve struct {
	firstDescriptor, maxWaitingCount int

	mutex sync.Mutex
	// waiting holds, oldest first, the connections in the reserve that may be peers. The end of a handshake closes
	// its connection, because a verified peer continues on a duplicate, so closing a listed one never affects a peer.
	waiting []net.Conn
}

func newDescriptorReserve(descriptorLimit int) *descriptorReserve {
	return &descriptorReserve{firstDescriptor: descriptorLimit / 3 * 2, maxWaitingCount: min(max(descriptorLimit/16, 1), 1024)}
}

// addConnection reports whether connection is in the reserve. It may close the oldest waiting one.
func (reserve *descriptorReserve) addConnection(connection net.Conn) (isReserved bool) {
	if rawConnection, err := connection.(syscall.Conn).SyscallConn(); err == nil {
		// This fails only for a closed connection, which has no descriptor.
		_ = rawConnection.Control(func(descriptor uintptr) { isReserved = int(descriptor) >= reserve.firstDescriptor })
	}
	if !isReserved {
		return false
	}
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	if reserve.waiting = append(reserve.waiting, connection); len(reserve.waiting) > reserve.maxWaitingCount {
		_ = reserve.waiting[0].Close()
		reserve.waiting = reserve.waiting[1:]
	}
	return true
}

func (reserve *descriptorReserve) removeConnection(connection net.Conn) {
	reserve.mutex.Lock()
	defer reserve.mutex.Unlock()
	reserve.waiting = slices.DeleteFunc(reserve.waiting, func(waiting net.Conn) bool { return waiting == connection })
}
