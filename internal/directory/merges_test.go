package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

// readKeys sends gets of random keys for duration.
func (cluster *testCluster) readKeys(requestRate int, duration time.Duration) {
	const interval = 100 * time.Millisecond
	via, random := cluster.nodes[0], cluster.newRandom()
	for range duration / interval {
		via.Loop.Post(func() {
			for range requestRate / int(time.Second/interval) {
				request := &pb.Request{Get: &pb.GetRequest{Key: makeKey(random.IntN(600_000))}}
				via.Serve(request, func(response *pb.Response) { require.Nil(cluster.t, response.Error) })
			}
		})
		cluster.world.RunFor(interval)
	}
}

func TestShardCountFollowsSustainedLoad(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.world.RunFor(5 * time.Second)
	idleCount := len(cluster.listDescriptors())
	cluster.readKeys(250, 30*time.Second)
	require.Len(t, cluster.listDescriptors(), idleCount, "no node is busy")
	cluster.readKeys(3000, 2*time.Second)
	cluster.world.RunFor(30 * time.Second)
	require.Len(t, cluster.listDescriptors(), idleCount, "the load was a burst")

	cluster.readKeys(1000, 40*time.Second)
	busy := cluster.listDescriptors()
	require.Greater(t, len(busy), idleCount+1)
	for range 2 {
		cluster.world.RunFor(2 * time.Minute)
		cluster.readKeys(1000, 10*time.Second)
	}
	require.Equal(t, busy, cluster.listDescriptors(), "the pauses were short")
	cluster.waitUntil("the shards have merged", 30*time.Minute, func() bool { return len(cluster.listDescriptors()) == idleCount })
}
