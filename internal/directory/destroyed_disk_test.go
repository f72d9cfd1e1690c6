package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/version"
)

func TestOnlyALaterNodeReplacesADestroyedDiskThatHasReported(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	via, destroyed := cluster.nodes[0], cluster.nodes[2]
	registerAtItsAddress := func(token string) {
		_, failure := await(cluster, via, func(done func(*directory.Registration, *pb.Error)) {
			via.Directory.Register(token, destroyed.address, getZone(2), version.LatestClusterVersion, done)
		})
		require.Nil(t, failure)
	}
	isErased := func() bool { return via.Directory.GetNode(destroyed.id).IsErased }
	cluster.serve(via, newPut([]byte("key"), []byte("value")))
	cluster.killNodes(destroyed)
	cluster.world.RunFor(10 * time.Second)
	registerAtItsAddress("before")
	cluster.world.RunFor(10 * time.Second)
	require.Nil(t, cluster.setNodeState(3, pb.NodeState_NODE_STATE_DESTROYED))
	cluster.waitUntil("the disk counts as erased", 10*time.Second, isErased)

	cluster.restartNodes(destroyed)
	cluster.waitUntil("the node stops itself", 10*time.Second, func() bool { return destroyed.failure != nil })
	cluster.world.RunFor(10 * time.Second)
	require.False(t, isErased())
	registerAtItsAddress("after")
	cluster.waitUntil("the disk counts as erased", 10*time.Second, isErased)
}
