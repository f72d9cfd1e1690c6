package transport

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnfinishedPeerHandshakesCannotFillTheReserve(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// With this limit, every descriptor is in the reserve, which keeps one connection.
	peers, clients := SplitListener(listener, 1, slog.New(slog.DiscardHandler))
	defer peers.Close()
	defer clients.Close()
	var previous net.Conn
	for range 3 {
		outgoing, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer outgoing.Close()
		_, err = outgoing.Write([]byte{magic[0]})
		require.NoError(t, err)
		incoming, err := peers.Accept()
		require.NoError(t, err)
		defer incoming.Close()
		require.NoError(t, incoming.SetDeadline(time.Time{}), "the newest connection is closed")
		if previous != nil {
			require.ErrorIs(t, previous.SetDeadline(time.Time{}), net.ErrClosed)
		}
		previous = incoming
	}
}
