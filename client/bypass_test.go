package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The mark of a node that has stopped leading remains, because only calls to a leader probe it.
func TestOldBypassDoesNotHideALeaderWhoseFollowersAreUnreachable(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	client := cluster.dial(t, Options{})
	require.NoError(t, <-startPut(t.Context(), client))
	cluster.servers[2].Stop()
	cluster.servers[3].Stop()
	client.routeMutex.RLock()
	client.connections[1].isBypassed.Store(true)
	client.routeMutex.RUnlock()
	require.NoError(t, <-startPut(t.Context(), client))
}
