package directory_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

func TestRouteChangesFromRandomNodesReproduceTheTable(t *testing.T) {
	cluster := newTestCluster(t, 7, directory.Tuning{DisableBalancing: true})
	cluster.preSplit(12)
	cluster.waitUntilSettled()
	cache, random, position := routing.NewCache(), cluster.newRandom(), cluster.nodes[0].Directory.GetFeedPosition()
	cache.UpdateAll(cluster.nodes[0].Routes.List(keyspan.Span{}))
	fetchChanges := func(via *testNode) (routes []*pb.Route) {
		routes, position = via.Directory.ListRouteChanges(position)
		cache.UpdateAll(routes)
		return routes
	}
	followChanges := func() (routeCount int) {
		t.Helper()
		for range 100 {
			live := cluster.listLiveNodes()
			routeCount += len(fetchChanges(live[random.IntN(len(live))]))
			cluster.world.RunFor(100 * time.Millisecond)
		}
		hasReplica := map[identity.NodeID]bool{}
		for _, descriptor := range cluster.listDescriptors() {
			for _, node := range descriptor.ListNodes() {
				hasReplica[node] = true
			}
		}
		for _, via := range cluster.listLiveNodes() {
			require.EqualExportedValues(t, via.Routes.List(keyspan.Span{}), cache.List(keyspan.Span{}), "node %d", via.id)
			require.Empty(t, fetchChanges(via))
			require.Equal(t, slices.Sorted(maps.Keys(hasReplica)), via.Directory.ListReplicaNodes())
		}
		return routeCount
	}
	followChanges()

	via, key := cluster.getLiveNode(), makeKey(20)
	require.Nil(t, cluster.run(via, func(agent *directory.Directory, done func(*pb.Error)) { agent.SplitShard(key, done) }))
	require.LessOrEqual(t, followChanges(), 4, "a split changes two descriptors and at most two leaders")

	source := cache.Find(key).Shard
	cluster.waitUntil("the shard has merged", time.Minute, func() bool {
		_, _ = await(cluster, via, func(done func(*pb.MergeShardResponse, *pb.Error)) { via.Directory.MergeShard(source, nil, done) })
		return via.Routes.Find(key).Shard.Id != source.Id
	})
	require.Positive(t, followChanges())

	cluster.restartNodes(cluster.getDirectoryLeader())
	getHintCount := func(stats directory.Stats) uint64 { return stats.ReceivedHintCount }
	hintCount := cluster.sumStats(getHintCount)
	require.Less(t, followChanges(), 12, "only some leaders have changed")
	require.Less(t, cluster.sumStats(getHintCount)-hintCount, uint64(2*12*len(cluster.nodes)), "a new service repeats each hint once")

	cluster.restartNodes(cluster.nodes...)
	require.GreaterOrEqual(t, followChanges(), 12)

	removed := cluster.nodes[cache.Find(key).LeaderNodeId-1]
	require.Nil(t, cluster.setNodeState(removed.id, pb.NodeState_NODE_STATE_DECOMMISSIONING))
	cluster.waitUntil("the node has no replica", 5*time.Minute, func() bool { return len(removed.Store.ListReplicas()) == 0 })
	cluster.killNodes(removed)
	require.Positive(t, followChanges())
	require.NotContains(t, cluster.getLiveNode().Directory.ListReplicaNodes(), removed.id)
}
