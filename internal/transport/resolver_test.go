package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNameServerDelaysOnlyTheFirstDial(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	answers := make(chan []string)
	resolver := resolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
		select {
		case answer := <-answers:
			return answer, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}}
	time.AfterFunc(connectTimeout*5/4, func() { answers <- []string{"127.0.0.1"} })
	for range 2 { // The second lookup gets no answer.
		connection, err := resolver.dialAddress(t.Context(), "node:"+port)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}

	answers <- []string{"new address"}
	require.Eventually(t, func() bool {
		actual, _ := resolver.resolveHost(t.Context(), "node")
		return actual[0] == "new address"
	}, time.Minute, time.Millisecond)
}

func TestFailedFirstLookupIsTheErrorOfTheDial(t *testing.T) {
	expected := errors.New("no such host")
	resolver := resolver{lookUpHost: func(context.Context, string) ([]string, error) { return nil, expected }}
	_, err := resolver.dialAddress(t.Context(), "node:1")
	require.ErrorIs(t, err, expected)
}
