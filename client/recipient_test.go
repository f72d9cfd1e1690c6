package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func runWithEachStream(t *testing.T, test func(t *testing.T, dial func(endpoints ...string) *client.Client)) {
	t.Parallel()
	for _, usesGRPCStream := range []bool{false, true} {
		t.Run(fmt.Sprint("UsesGRPCStream=", usesGRPCStream), func(t *testing.T) {
			t.Parallel()
			test(t, func(endpoints ...string) *client.Client {
				db, err := client.Dial(t.Context(), client.Options{Endpoints: endpoints, UsesGRPCStream: usesGRPCStream})
				require.NoError(t, err)
				t.Cleanup(func() { _ = db.Close() })
				return db
			})
		})
	}
}

func TestClientIgnoresAnotherClusterAtItsAddress(t *testing.T) {
	runWithEachStream(t, func(t *testing.T, dial func(...string) *client.Client) {
		own, other := localtest.StartCluster(t, local.Options{NodeCount: 1}), localtest.StartCluster(t, local.Options{NodeCount: 1})
		db, key := dial(own.GetEndpoints()...), []byte("key")
		_, err := db.Put(t.Context(), key, []byte("own"))
		require.NoError(t, err)

		require.NoError(t, errors.Join(own.Kill(), other.Kill()))
		other.Nodes[0].Address = own.Nodes[0].Address
		require.NoError(t, other.StartNodes(t.Context(), other.Nodes...))
		require.NoError(t, other.WaitUntilAvailable(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = db.Put(ctx, key, []byte("misdirected"))
		require.Error(t, err)
		result, err := dial(other.GetEndpoints()...).Get(t.Context(), key, client.ReadOptions{})
		require.NoError(t, err)
		require.False(t, result.Found)
		_, err = client.Dial(t.Context(), client.Options{Endpoints: other.GetEndpoints(), ClusterID: db.GetClusterID()})
		require.ErrorContains(t, err, fmt.Sprint("expected cluster ", db.GetClusterID()))

		require.NoError(t, other.Kill())
		require.NoError(t, own.StartNodes(t.Context(), own.Nodes...))
		result, err = db.Get(t.Context(), key, client.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, "own", string(result.Row.Value))
	})
}

func TestClientFollowsNodeWhoseAddressIsReused(t *testing.T) {
	runWithEachStream(t, func(t *testing.T, dial func(...string) *client.Client) {
		cluster := localtest.StartCluster(t, local.Options{NodeCount: 6, Settings: []string{"--disable-balancing=true"}})
		moved, spare := cluster.Nodes[0], cluster.Nodes[5]
		gateway, err := cluster.Nodes[1].Dial()
		require.NoError(t, err)
		defer gateway.Close()
		db := dial(cluster.Nodes[1].Address)
		putThroughMovedNode := func() {
			require.Eventually(t, func() bool {
				_, err := pb.NewFleetClient(gateway).TransferLeader(t.Context(), &pb.TransferLeaderRequest{ShardId: 2, NodeId: uint32(moved.ID)})
				return err == nil
			}, time.Minute, 50*time.Millisecond)
			_, err := db.Put(t.Context(), []byte("key"), nil)
			require.NoError(t, err)
		}
		putThroughMovedNode()
		require.NoError(t, errors.Join(moved.Stop(t.Context()), spare.Stop(t.Context())))
		moved.Address, spare.Address = spare.Address, moved.Address
		require.NoError(t, cluster.StartNodes(t.Context(), moved, spare))
		time.Sleep(time.Second) // The idle client reconnects to the old address.
		putThroughMovedNode()
	})
}
