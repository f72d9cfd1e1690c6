package conformance_test

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// lossMarker in a request makes a lossyProxy drop all responses from then on.
const lossMarker = "lose-the-response"

// lossyProxy forwards TCP connections to one node. It has one period of loss.
type lossyProxy struct {
	address   string
	hasMarker atomic.Bool
	// endLoss closes the open connections. Later ones lose nothing.
	endLoss func()
}

func startProxy(t *testing.T, target string) *lossyProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	lossContext, endLoss := context.WithCancel(t.Context())
	proxy := &lossyProxy{address: listener.Addr().String(), endLoss: endLoss}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			if lossContext.Err() == nil {
				go proxy.forwardConnection(lossContext, caller, target, true)
			} else {
				go proxy.forwardConnection(t.Context(), caller, target, false)
			}
		}
	}()
	return proxy
}

func (proxy *lossyProxy) forwardConnection(ctx context.Context, caller net.Conn, target string, isLossy bool) {
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	node, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	go copyChunks(caller, node, func([]byte) bool { return !isLossy || !proxy.hasMarker.Load() })
	var received []byte
	copyChunks(node, caller, func(chunk []byte) bool {
		if received = append(received, chunk...); bytes.Contains(received, []byte(lossMarker)) {
			proxy.hasMarker.Store(true)
		}
		return true
	})
}

func copyChunks(destination, source net.Conn, isForwarded func(chunk []byte) bool) {
	defer destination.Close()
	for buffer := make([]byte, 32<<10); ; {
		byteCount, err := source.Read(buffer)
		if err == nil && isForwarded(buffer[:byteCount]) {
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			return
		}
	}
}
