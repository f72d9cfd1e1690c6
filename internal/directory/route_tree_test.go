package directory_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

var (
	burstNodeCount  = flag.Int("burst-nodes", 100, "the number of nodes of TestBurstCostsNoNodeMoreInALargerCluster")
	burstShardCount = flag.Int("burst-shards", 2000, "its number of shards")
	burstVersion    = flag.Uint("burst-version", 0, "its cluster version; 6 has no tree")
)

// The header of an RPC has its kind, its method and 8 bytes of call ID.
const rpcHeaderBytes, serviceMethodID, pageMethodID = 10, 32, 35

// treeCluster counts, and can drop, the RPCs of a testCluster.
type treeCluster struct {
	*testCluster
	sentBytes       map[identity.NodeID]int
	dropsPages      bool
	onReport        func(*directorypb.Report)
	burstShardCount int
}

func newTreeCluster(t *testing.T, nodeCount int, tuning directory.Tuning) *treeCluster {
	tuning.DisableBalancing, tuning.DisableMerges = true, true
	cluster := &treeCluster{testCluster: newTestCluster(t, nodeCount, tuning), sentBytes: map[identity.NodeID]int{}}
	cluster.world.RunFor(5 * time.Second)
	cluster.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel != transport.ChannelRPC {
			return true
		}
		cluster.sentBytes[from] += len(payload)
		if request := new(directorypb.ServiceRequest); cluster.onReport != nil && payload[1] == serviceMethodID {
			require.NoError(t, request.UnmarshalVT(payload[rpcHeaderBytes:]))
			cluster.onReport(request.Report)
		}
		return !cluster.dropsPages || payload[1] != pageMethodID
	})
	return cluster
}

// addShards gives the directory count more descriptors and hints.
func (cluster *treeCluster) addShards(count int) {
	const firstID, shardsPerReport = 1 << 20, 2000
	for remainingCount := count; remainingCount > 0; remainingCount -= shardsPerReport {
		require.Nil(cluster.t, cluster.run(cluster.getDirectoryLeader(), func(via *directory.Directory, done func(*pb.Error)) {
			via.ReportShards(uint64(firstID+cluster.burstShardCount), uint64(min(remainingCount, shardsPerReport)), done)
		}))
		cluster.burstShardCount += min(remainingCount, shardsPerReport)
	}
}

func (cluster *treeCluster) lacksShards(target *testNode) bool {
	shardCount, hintCount := target.Directory.CountShardsAndHints()
	return min(shardCount, hintCount) < cluster.burstShardCount
}

func (cluster *treeCluster) waitForShards(timeout time.Duration) time.Duration {
	cluster.t.Helper()
	return cluster.waitUntil("every node has every route", timeout, func() bool {
		return !slices.ContainsFunc(cluster.listLiveNodes(), cluster.lacksShards)
	})
}

func countServedPages(stats directory.Stats) uint64 { return stats.ServedPageCount }

func TestBurstCostsNoNodeMoreInALargerCluster(t *testing.T) {
	var maxBytesPerShard [3]int
	t.Cleanup(func() {
		require.Less(t, maxBytesPerShard[1], 3*maxBytesPerShard[0]/2, "ten times the nodes")
		require.Less(t, maxBytesPerShard[2], 3*maxBytesPerShard[0]/2, "ten times the shards")
	})
	nodeCount, shardCount := *burstNodeCount, *burstShardCount
	for index, size := range [][2]int{{nodeCount / 10, shardCount}, {nodeCount, shardCount}, {nodeCount / 10, 10 * shardCount}} {
		t.Run("", func(t *testing.T) {
			cluster := newTreeCluster(t, size[0], directory.Tuning{MaxVersion: uint32(*burstVersion)})
			startTime := cluster.world.GetMonotonicTime()
			cluster.addShards(size[1])
			cluster.waitForShards(10 * time.Minute)
			for _, byteCount := range cluster.sentBytes {
				maxBytesPerShard[index] = max(maxBytesPerShard[index], byteCount/size[1])
			}
			t.Logf("%d nodes have %d routes after %v; the busiest has sent %d bytes for each",
				size[0], size[1], cluster.world.GetMonotonicTime()-startTime, maxBytesPerShard[index])
		})
	}
}

func TestSettingDoesNotWaitForRoutes(t *testing.T) {
	cluster := newTreeCluster(t, 12, directory.Tuning{})
	cluster.dropsPages = true
	cluster.addShards(2000)
	cluster.world.RunFor(100 * time.Millisecond)
	writer, reader := cluster.nodes[10], cluster.nodes[11]
	require.Nil(t, cluster.run(writer, func(via *directory.Directory, done func(*pb.Error)) {
		via.UpdateSetting("name", func([]byte) ([]byte, *pb.Error) { return []byte("value"), nil }, done)
	}))
	require.Nil(t, cluster.run(reader, func(via *directory.Directory, done func(*pb.Error)) { via.SyncSetting("name", done) }))
	for _, target := range []*testNode{writer, reader} {
		require.Equal(t, "value", string(target.Directory.GetSetting("name")))
		require.True(t, cluster.lacksShards(target))
		require.False(t, target.Directory.HasRecordsBeforeSetting("name"))
	}
	cluster.world.RunFor(time.Second)
	for _, target := range cluster.nodes {
		require.Equal(t, "value", string(target.Directory.GetSetting("name")), "node %d", target.id)
	}

	require.Nil(t, cluster.run(reader, (*directory.Directory).Sync), "the service sends the pages")
	require.True(t, reader.Directory.HasRecordsBeforeSetting("name"))
	cluster.waitForShards(10 * time.Second)
}

func TestRoutesPassAStoppedParent(t *testing.T) {
	cluster := newTreeCluster(t, 24, directory.Tuning{FeedFanOut: 2})
	initialCount := cluster.sumStats(func(stats directory.Stats) uint64 { return stats.SentRecordCount })
	cluster.nodes[5].process.PowerOff() // It has two children.
	cluster.addShards(2000)
	cluster.waitForShards(5 * time.Second)
	sentCount := cluster.sumStats(func(stats directory.Stats) uint64 { return stats.SentRecordCount }) - initialCount
	require.Less(t, sentCount, uint64(2*2000), "the service has sent the burst only to its own node")
}

func TestRestartedNodeFetchesTheHintsButNotTheRecords(t *testing.T) {
	cluster := newTreeCluster(t, 12, directory.Tuning{})
	cluster.addShards(4000)
	cluster.waitForShards(5 * time.Second)
	cluster.world.RunFor(30 * time.Second)
	restarted := cluster.nodes[11]
	cluster.restartNodes(restarted)
	cluster.waitForShards(2 * time.Second)
	require.Less(t, restarted.Directory.GetStats().ReceivedRecordCount, uint64(100), "the cache file has the records")
}

func TestEarlierClusterVersionHasNoTree(t *testing.T) {
	cluster := newTreeCluster(t, 5, directory.Tuning{MaxVersion: 6})
	cluster.addShards(2000)
	cluster.waitForShards(5 * time.Second)
	require.Zero(t, cluster.sumStats(countServedPages))
}

func TestReportsDoNotRepeatWhatTheFeedHasNotReturnedYet(t *testing.T) {
	cluster := newTreeCluster(t, 12, directory.Tuning{})
	cluster.dropsPages = true
	cluster.addShards(2000)
	reportCounts := map[[3]uint64]int{}
	cluster.onReport = func(report *directorypb.Report) {
		for _, descriptor := range report.GetDescriptors() {
			reportCounts[[3]uint64{uint64(report.Summary.NodeId), descriptor.Id, descriptor.Generation}]++
		}
		for _, hint := range report.GetHints() {
			reportCounts[[3]uint64{0, hint.ShardId, hint.Term}]++
		}
	}
	// The directory's leader sends no report through the network.
	route := cluster.nodes[0].Routes.Find(nil)
	leader := cluster.nodes[cluster.getDirectoryLeader().id%5]
	cluster.nodes[route.LeaderNodeId-1].Loop.Post(func() {
		require.Nil(t, cluster.nodes[route.LeaderNodeId-1].Store.TransferLeader(route.Shard.GetShardID(), leader.id))
	})
	cluster.world.RunFor(100 * time.Millisecond)
	leader.Loop.Post(func() { leader.Directory.SplitShard([]byte("m"), func(*pb.Error) {}) })
	cluster.world.RunFor(1800 * time.Millisecond)
	require.True(t, cluster.lacksShards(leader))
	require.NotEmpty(t, reportCounts)
	for key, count := range reportCounts {
		require.Equal(t, 1, count, "%v", key)
	}
}

// The other parts of a scrape read only the node's store.
func TestScrapeAndIdleLoopVisitNoMoreShardsInALargerCluster(t *testing.T) {
	cluster := newTreeCluster(t, 7, directory.Tuning{})
	cluster.preSplit(7)
	observer := cluster.nodes[6]
	countVisits := func(addedCount int) uint64 {
		cluster.addShards(addedCount)
		cluster.waitForShards(5 * time.Second)
		initialCount := observer.Directory.CountListedShards()
		require.Empty(t, observer.Directory.ListMissingReplicas())
		require.NoError(t, observer.Directory.CheckReadiness())
		require.Zero(t, observer.Directory.PrepareOfflineShardCount()())
		cluster.world.RunFor(10 * time.Second)
		return observer.Directory.CountListedShards() - initialCount
	}
	expected := countVisits(500)
	require.Positive(t, expected)
	require.Equal(t, expected, countVisits(4500))
}

// The hints of a restart arrive faster than a slow network passes them on, so no node has all of them for a while.
func TestTreeKeepsItsShapeDuringALongBurst(t *testing.T) {
	const nodeCount, fanOut, hintCount, pageCost = 31, 2, 12_000, 8
	cluster := newTreeCluster(t, nodeCount, directory.Tuning{FeedFanOut: fanOut, FeedPageCost: pageCost})
	initialHintCount := cluster.sumStats(countHints)
	require.Nil(t, cluster.run(cluster.getDirectoryLeader(), func(via *directory.Directory, done func(*pb.Error)) { via.ReportHints(hintCount, done) }))
	duration := cluster.waitUntil("every node has every hint", time.Minute, func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(target *testNode) bool {
			_, actualCount := target.Directory.CountShardsAndHints()
			return actualCount < hintCount
		})
	})
	require.Greater(t, duration, 2*time.Second, "the burst must outlast the wait for a page")
	require.Less(t, cluster.sumStats(countHints)-initialHintCount, uint64(nodeCount*hintCount*101/100))
	for _, target := range cluster.nodes {
		require.Less(t, target.Directory.GetStats().ServedPageCount, uint64((fanOut+1)*hintCount/(pageCost/2)), "node %d", target.id)
	}
}

func countHints(stats directory.Stats) uint64 { return stats.ReceivedHintCount }
