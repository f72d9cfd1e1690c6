package guard

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// unclosedConnection stands for a socket whose Close has not taken effect yet.
type unclosedConnection struct{ net.Conn }

func (unclosedConnection) Close() error { return nil }

func TestReadThatWaitsForASlotFailsAtClose(t *testing.T) {
	inbound := newInboundBudget(16 << 20)
	require.NoError(t, inbound.Slots.Acquire(t.Context(), "", 1))
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	connection, readError := newMeteredConnection(unclosedConnection{serverSocket}, inbound, &ResponseBudget{}), make(chan error)
	go func() { _, _ = clientSocket.Write(make([]byte, 2*maxUnmeteredBytes)) }()
	go func() {
		_, err := connection.Read(make([]byte, 2*maxUnmeteredBytes))
		readError <- err
	}()
	require.Eventually(t, func() bool { return inbound.Slots.CountWaiters() == 1 }, time.Minute, time.Millisecond)
	require.NoError(t, connection.Close())
	require.ErrorIs(t, <-readError, net.ErrClosed)
}

func TestConnectionsShareOneBufferWithoutASlot(t *testing.T) {
	const connectionCount, partBytes = 32, 32 << 10
	inbound := newInboundBudget(16 << 20)
	require.NoError(t, inbound.Slots.Acquire(t.Context(), "", 1))
	var readers sync.WaitGroup
	var readBytes atomic.Int64
	var connections []*MeteredConnection
	for range connectionCount {
		clientSocket, serverSocket := net.Pipe()
		connection := newMeteredConnection(serverSocket, inbound, &ResponseBudget{})
		connections = append(connections, connection)
		readers.Go(func() {
			count, _ := clientSocket.Write(make([]byte, 2*maxUnmeteredBytes)) // A pipe accepts only what is read.
			readBytes.Add(int64(count))
		})
		readers.Go(func() {
			for buffer, err := make([]byte, partBytes), error(nil); err == nil; {
				_, err = connection.Read(buffer)
			}
		})
	}
	require.Eventually(t, func() bool { return inbound.Slots.CountWaiters() == connectionCount }, time.Minute, time.Millisecond)
	for _, connection := range connections {
		require.NoError(t, connection.Close())
	}
	readers.Wait()
	require.LessOrEqual(t, readBytes.Load(), inbound.SharedBuffer.Limit+connectionCount*(MinUnmeteredBytes+2*partBytes))
	require.Zero(t, inbound.SharedBuffer.GetUsed())
}
