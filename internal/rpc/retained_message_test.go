package rpc_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/transport"
)

// retainingTransport retains a part above transport.MaxCopiedBytes, as the TCP transport does.
type retainingTransport struct {
	transport.Transport
	retained, expected []byte
}

func (network *retainingTransport) Send(_ identity.NodeID, _ transport.Channel, parts ...[]byte) bool {
	if len(parts[0]) > transport.MaxCopiedBytes {
		network.retained, network.expected = parts[0], bytes.Clone(parts[0])
	}
	return true
}

func TestRetainedMessageIsNotModified(t *testing.T) {
	process := simenv.NewWorld(1).StartProcess()
	network := &retainingTransport{Transport: process.NewTransport(1, "", nil)}
	node := &testNode{Endpoint: rpc.NewEndpoint(rpc.Options{NodeID: 1, Loop: process, Transport: network})}
	node.startCall(echoMethod, 2, strings.Repeat("a", transport.MaxCopiedBytes))
	node.startCall(echoMethod, 2, "b")
	require.True(t, bytes.Equal(network.expected, network.retained))
}
