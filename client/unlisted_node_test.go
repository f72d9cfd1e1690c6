package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// GetRoutes omits a node whose record has no address, although routes name it as a replica.
func TestReplicaOnANodeWithoutAnAddressIsSkipped(t *testing.T) {
	cluster := startScriptedCluster(t, acknowledgeWrite)
	cluster.servers[1].Stop()
	cluster.addresses[0] = cluster.addresses[1]
	client := cluster.dial(t, Options{})
	outcome := startPut(t.Context(), client)
	cluster.electLeader(2)
	require.NoError(t, <-outcome)
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	require.Nil(t, client.connections[1])
}
