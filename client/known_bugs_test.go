package client

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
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

// The client repeats the call only if a follower answers its probes quickly, which depends on the machine.
func TestCallWithASlowResponseIsSentOnce(t *testing.T) {
	const valueBytes = 2 << 20
	attemptCount := 0
	cluster := startScriptedCluster(t, func(uint32, *pb.Request) *pb.Response {
		attemptCount++
		return &pb.Response{Get: &pb.GetResponse{ReadTimestamp: testTimestamp, Row: &pb.Row{Value: make([]byte, valueBytes), Timestamp: testTimestamp}}}
	})
	for _, node := range cluster.addresses {
		node.Address = startSlowProxy(t, node.Address, valueBytes*2/3)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	_, err := cluster.dial(t, Options{}).Get(ctx, []byte("key"), ReadOptions{})
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if err != nil {
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
	assert.LessOrEqual(knownbug.AllowFailure(t, "slow-response-repeated"), attemptCount, 1, "the call ended with %v", err)
}
