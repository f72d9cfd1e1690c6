package client

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// dialLargeCluster returns a client for which the test cluster's five shards are too many to list.
func dialLargeCluster(t *testing.T) *Client {
	client, err := Dial(t.Context(), Options{Endpoints: strings.Split(os.Getenv("TIDEMARK_ENDPOINTS"), ",")[:1], maxRouteCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (client *Client) countRoutes() int {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return len(client.routes.List(keyspan.Span{}))
}

func TestClientOfALargeClusterFetchesOnlyTheRoutesThatItUses(t *testing.T) {
	client, key := dialLargeCluster(t), []byte("on-demand/key")
	require.Zero(t, client.countRoutes())
	require.Len(t, client.listNodeConnections(), 5)
	_, err := client.Put(t.Context(), key, []byte("value"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.findKeySegment(key).Route != nil }, time.Minute, time.Millisecond)
	require.Equal(t, 1, client.countRoutes())
	page, err := client.ScanPage(t.Context(), NewPrefixSpan(key), ScanOptions{Reverse: true})
	require.NoError(t, err)
	require.Len(t, page.Rows, 1)
	require.NotEmpty(t, client.binding.Load().routeCursor.Load().encoded, "a lookup keeps the cursor")
}

func TestCountWaitsForTheRoutesOfItsShards(t *testing.T) {
	client := dialLargeCluster(t)
	for _, key := range []string{"counted/1", "counted/2"} {
		_, err := client.Put(t.Context(), []byte(key), nil)
		require.NoError(t, err)
	}
	result, err := client.CountRows(t.Context(), NewSpan([]byte("counted/"), []byte("n")), ReadOptions{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, result.RowCount, uint64(2))
	require.GreaterOrEqual(t, client.countRoutes(), 5)
}

func TestRouteWithoutAKnownReplicaIsLookedUp(t *testing.T) {
	client, key := dialLargeCluster(t), []byte("on-demand/moved")
	stale := &pb.Route{LeaderNodeId: 99, Shard: &pb.ShardDescriptor{
		Id: 999, Replicas: []*pb.ReplicaDescriptor{{Id: uint64(identity.MakeReplicaID(1, 99))}},
	}}
	client.updateRoutes(client.binding.Load(), []*pb.Route{stale})
	_, err := client.Put(t.Context(), key, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.findKeySegment(key).Route.Shard.Id != 999 }, time.Minute, time.Millisecond)
}

// The lookups of a busy process are slow.
func TestSlowLookupIsNotRepeatedByOtherCallsOrAtOtherNodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startVirtualCluster(t, acknowledgeWrite)
		client := cluster.dial(t, Options{})
		time.Sleep(time.Second)
		client.routeMutex.Lock()
		client.routes = routing.NewCache()
		client.routeMutex.Unlock()
		client.lookups.isEnabled.Store(true)
		cluster.mutex.Lock()
		cluster.routeRequestCount, cluster.routeDelay = 0, 500*time.Millisecond
		cluster.mutex.Unlock()
		for range 10 {
			require.NoError(t, <-startPut(t.Context(), client))
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, client.countRoutes())
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		require.Equal(t, 1, cluster.routeRequestCount)
	})
}
