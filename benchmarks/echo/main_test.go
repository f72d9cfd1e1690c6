package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryMessageHasARoundTrip(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { _ = serveEchoes(listener) }()
	roundTrips, err := measureRoundTrips(listener.Addr().String(), 3)
	require.NoError(t, err)
	require.Len(t, roundTrips, 3)
	require.NotContains(t, roundTrips, time.Duration(0))
}

func TestPercentilesOfUnsortedRoundTrips(t *testing.T) {
	var roundTrips []time.Duration
	for index := range 200 {
		roundTrips = append(roundTrips, time.Duration(200-index)*time.Millisecond)
	}
	require.Equal(t, "p50 100.00 ms, p99 198.00 ms, longest 200.00 ms", formatPercentiles(roundTrips))
}
