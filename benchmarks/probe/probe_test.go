package probe

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// startServers returns five addresses. Those at silentIndexes accept connections, but never answer.
func startServers(t *testing.T, silentIndexes ...int) (addresses []string) {
	var listeners []net.Listener
	for range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
	}
	var group errgroup.Group
	for index, listener := range listeners {
		if path := filepath.Join(t.TempDir(), "probe"); !slices.Contains(silentIndexes, index) {
			group.Go(func() error { return Serve(t.Context(), listener, addresses, index, path) })
		}
	}
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	return addresses
}

// waitForReply repeats a request that a busy machine has delayed beyond Timeout.
func waitForReply(t *testing.T, leader []*peer, kind requestKind) {
	require.Eventually(t, func() bool { return callPeers(leader, kind)(1) }, 30*Timeout, 1)
}

func TestOnlyFixedFollowersDelayALeader(t *testing.T) {
	leader := newPeers(t.Context(), startServers(t, 1, 3))[:1]
	waitForPage, waitForCommit := callPeers(leader, kindConfirmedPage), callPeers(leader, kindFixedCommit)
	waitForReply(t, leader, kindFastestCommit)
	require.False(t, waitForPage(1))
	require.False(t, waitForCommit(1))
}

func TestEveryRequestIsAnsweredByThreeVoters(t *testing.T) {
	leader := newPeers(t.Context(), startServers(t, 3, 4))[:1]
	for kind := range kindFastestCommit + 1 {
		waitForReply(t, leader, kind)
	}
}

func TestLeaderNeedsTwoFollowers(t *testing.T) {
	addresses := startServers(t, 1, 2, 3)
	require.False(t, callPeers(newPeers(t.Context(), addresses)[:1], kindFastestCommit)(1))
	_, err := Dial(t.Context(), addresses)
	require.ErrorContains(t, err, "not all of the probe servers")
}

// countingContext ends after remainingCount calls of Err.
type countingContext struct {
	context.Context
	remainingCount int
}

func (ctx *countingContext) Err() error {
	if ctx.remainingCount--; ctx.remainingCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestEveryProbeHasASample(t *testing.T) {
	client := &Client{newPeers(t.Context(), startServers(t))}
	for _, latencies := range client.CollectSamples(&countingContext{t.Context(), 3 * int(PatternCount)}, 100) {
		require.Len(t, latencies, 3)
		require.Positive(t, slices.Min(latencies))
	}
}
