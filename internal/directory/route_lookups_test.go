package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/routing"
)

// newClusterWithStaleRoutes returns a cluster whose shards have left their ancestor's nodes. Each node has the ancestor's route
// for all keys, and the feed has nothing more to send.
func newClusterWithStaleRoutes(t *testing.T, shardCount int) (cluster *testCluster, ancestor *pb.Route) {
	cluster = newTestCluster(t, 18, directory.Tuning{DisableMerges: true, DisableBalancing: true})
	ancestor = cluster.nodes[0].Routes.Find(nil)
	cluster.preSplit(shardCount)
	cluster.waitUntilSettled()
	cluster.world.RunFor(5 * time.Second)
	for _, target := range cluster.nodes {
		*target.Routes = *routing.NewCache()
		target.Routes.Update(ancestor)
	}
	return cluster, ancestor
}

func countLookups(stats directory.Stats) uint64 { return stats.RouteLookupCount }

func TestForwardedWriteDoesNotWaitForTheFeed(t *testing.T) {
	const shardCount = 180
	cluster, _ := newClusterWithStaleRoutes(t, shardCount)
	initialCount := cluster.sumStats(countLookups)
	for index := range shardCount {
		startTime := cluster.world.GetMonotonicTime()
		cluster.serve(cluster.getLiveNode(), newPut(makeKey(index), nil))
		require.Less(t, cluster.world.GetMonotonicTime()-startTime, time.Second)
	}
	require.Less(t, cluster.sumStats(countLookups)-initialCount, uint64(shardCount/8))
}

func TestDirectRequestsWithAStaleRouteCostOneLookup(t *testing.T) {
	cluster, ancestor := newClusterWithStaleRoutes(t, 180)
	refusing := cluster.nodes[ancestor.Shard.Replicas[0].GetNode()-1]
	index := 0
	for refusing.Store.FindShardIn(false, makeKey(index)) != 0 {
		index++
	}
	sendRequests := func() (last *pb.Error) {
		refusing.Loop.Post(func() {
			for range 100 {
				refusing.Serve(&pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(index)}}, func(response *pb.Response) { last = response.Error })
			}
		})
		cluster.world.RunFor(20 * time.Millisecond)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_WRONG_SHARD, last.GetCode())
		return last
	}
	initialCount := cluster.sumStats(countLookups)
	require.Equal(t, ancestor.Shard, sendRequests().Routes[0].Shard)
	route := sendRequests().Routes[0]
	require.Equal(t, makeKey(index+1), route.Shard.End)
	require.True(t, cluster.nodes[route.LeaderNodeId-1].Store.FindReplica(route.Shard.GetShardID()).IsLeader())
	require.EqualValues(t, 1, cluster.sumStats(countLookups)-initialCount)
}

// A search for each call would cost a timeout for each page of records while one replica is silent.
func TestNodeWithoutALeaderHintRemembersTheService(t *testing.T) {
	cluster := newTestCluster(t, 7, directory.Tuning{DisableMerges: true, DisableBalancing: true})
	cluster.waitUntilSettled()
	descriptor := cluster.nodes[0].Directory.GetSeed().Route.Shard
	cluster.killNodes(cluster.nodes[descriptor.Replicas[0].GetNode()-1], cluster.nodes[descriptor.Replicas[1].GetNode()-1])
	cluster.world.RunFor(5 * time.Second)
	leader := cluster.getDirectoryLeader()
	for _, target := range cluster.listLiveNodes() {
		target.Directory.ObserveLostCampaign()
		require.Nil(t, cluster.run(target, (*directory.Directory).Sync))
		for range descriptor.Replicas {
			require.Same(t, leader, cluster.nodes[target.Directory.SelectServiceNode()-1])
		}
	}
}
