package client

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
)

// startSlowProxy returns an address that passes the responses of target on at bytesPerSecond at most.
func startSlowProxy(t *testing.T, target string, bytesPerSecond int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(node, caller)
			_ = node.Close()
		}()
		for buffer := make([]byte, 16<<10); err == nil; {
			var byteCount int
			byteCount, err = node.Read(buffer)
			time.Sleep(time.Second * time.Duration(byteCount) / time.Duration(bytesPerSecond))
			_, _ = caller.Write(buffer[:byteCount])
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forward(caller)
		}
	}()
	return listener.Addr().String()
}

func TestPartsOfAResponseEndTheSilenceOfAGRPCStream(t *testing.T) {
	const valueBytes, bytesPerSecond = 2 << 20, 32 << 10 // No response arrives whole within the test.
	var client *Client
	var responseTime atomic.Int64
	cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
		responseTime.CompareAndSwap(0, int64(client.getTime()))
		return &pb.Response{Get: &pb.GetResponse{ReadTimestamp: testTimestamp, Row: &pb.Row{Value: make([]byte, valueBytes), Timestamp: testTimestamp}}}
	})
	cluster.addresses[0].Address = startSlowProxy(t, cluster.addresses[0].Address, bytesPerSecond)
	dialed := cluster.dial(t, Options{})
	cluster.mutex.Lock()
	client = dialed
	cluster.silentNode = 2
	cluster.mutex.Unlock()
	cluster.servers[3].Stop() // No follower answers, so the call stays on the leader.
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		_, err := client.Get(ctx, []byte("key"), ReadOptions{})
		result <- err
	}()
	assert.Eventually(t, func() bool {
		client.routeMutex.RLock()
		defer client.routeMutex.RUnlock()
		return responseTime.Load() != 0 && client.connections[1].waitingSince.Load() > responseTime.Load()
	}, silenceTimeout-time.Second, time.Millisecond)
	cancel()
	require.Error(t, <-result)
}

func TestPartsOfAResponseEndTheSilenceOfADirectConnection(t *testing.T) {
	const partCount = 4
	clientEnd, nodeEnd := net.Pipe()
	go func() {
		_, _ = nodeEnd.Write(append(framed.AppendLength(nil, 2*partCount*progressPartBytes), make([]byte, partCount*progressPartBytes)...))
		_ = nodeEnd.Close()
	}()
	progressCount := 0
	transport := framedTransport{framed.NewConnection(clientEnd), func() { progressCount++ }}
	require.ErrorIs(t, transport.receiveBatch(&receivedBatch{}), io.EOF)
	require.Equal(t, partCount, progressCount)
}
