package directory_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
)

func TestShardWithoutARunningReplicaIsCounted(t *testing.T) {
	const nodeCount, shardCount = 21, 21
	cluster := newTestCluster(t, nodeCount, directory.Tuning{})
	cluster.preSplit(shardCount)
	cluster.world.RunFor(15 * time.Second)
	countOfflineShards := func() (count int) {
		for _, node := range cluster.listLiveNodes() {
			count += node.Directory.PrepareOfflineShardCount()()
		}
		return count
	}
	require.Zero(t, countOfflineShards())
	records := cluster.nodes[0].Directory
	holdsDirectory := func(replica *pb.ReplicaDescriptor) bool {
		return records.GetRoute(identity.DirectoryShardID).Shard.FindReplica(replica.GetNode()) != nil
	}
	for shardID := range identity.ShardID(10 * shardCount) {
		if route := records.GetRoute(shardID); route != nil && !slices.ContainsFunc(route.Shard.Replicas, holdsDirectory) {
			for _, replica := range route.Shard.Replicas {
				cluster.nodes[replica.GetNode()-1].process.PowerOff()
			}
			break
		}
	}
	cluster.world.RunFor(30 * time.Second)
	require.Positive(t, countOfflineShards())
}
