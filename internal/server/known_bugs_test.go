package server_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestIdleHTTPConnectionsStayWithinTheNodesMemory(t *testing.T) {
	t.Parallel()
	// An idle connection has two buffers of 4 KiB and a goroutine, and the clients' connections may take a part of the memory.
	const memoryBytes, connectionBytes = 64 << 20, 16 << 10
	const maxCount = memoryBytes / connectionBytes
	var descriptors syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors))
	if descriptors.Max < 4*maxCount {
		t.Skipf("the limit of %d file descriptors would bound the connections first", descriptors.Max)
	}
	node := localtest.StartCluster(t, local.Options{NodeCount: 1, MemoryBytes: memoryBytes}).Nodes[0]
	servedCount := 0
	for ; servedCount < maxCount; servedCount++ {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		_, _ = io.WriteString(socket, "GET /unknown HTTP/1.1\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		if err != nil || response.Body.Close() != nil || response.Close {
			break
		}
	}
	require.Positive(t, servedCount)
	assert.Less(knownbug.ExpectFailure(t, "http-connections-uncharged"), servedCount, maxCount)
}
