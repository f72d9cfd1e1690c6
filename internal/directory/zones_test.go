package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

func (cluster *testCluster) setLeaderZones(zones ...string) *pb.Error {
	via := cluster.getLiveNode()
	_, failure := await(cluster, via, func(done func(*pb.LeaderZones, *pb.Error)) {
		via.Directory.LeaderZones.SetZones("", &pb.SetLeaderZonesRequest{Zones: zones}, done)
	})
	return failure
}

// countLeadersByZone counts the leaderships of data shards.
func (cluster *testCluster) countLeadersByZone() (counts [zoneCount]int) {
	for _, live := range cluster.listLiveNodes() {
		for _, replica := range live.Store.ListReplicas() {
			if replica.IsLeader && replica.Descriptor.GetShardID() != identity.DirectoryShardID {
				counts[int(live.id-1)%zoneCount]++
			}
		}
	}
	return counts
}

func TestLeadershipsFollowTheLeaderZones(t *testing.T) {
	const shardCount = 36
	cluster := newTestCluster(t, 9, directory.Tuning{})
	cluster.preSplit(shardCount)
	cluster.writeRows(shardCount)
	waitUntilLeading := func(zoneIndex int) {
		cluster.waitUntil(getZone(zoneIndex)+" leads", 30*time.Second, func() bool { return cluster.countLeadersByZone()[zoneIndex] == shardCount })
	}
	require.Contains(t, cluster.setLeaderZones("zone").GetMessage(), `no active node is in the zone "zone"`)
	require.Nil(t, cluster.setLeaderZones(getZone(1)))
	waitUntilLeading(1)
	cluster.world.RunFor(10 * time.Second)
	countTransfers := func() uint64 {
		return cluster.sumStats(func(stats directory.Stats) uint64 { return stats.TransferCount })
	}
	transferCount := countTransfers()
	cluster.world.RunFor(time.Minute)
	require.Equal(t, transferCount, countTransfers())

	leadingNodes := []*testNode{cluster.nodes[1], cluster.nodes[4], cluster.nodes[7]}
	cluster.killNodes(leadingNodes...)
	cluster.requireRows(cluster.getLiveNode(), shardCount)
	cluster.world.RunFor(time.Second)
	require.Positive(t, cluster.nodes[0].Liveness.GetLoad(cluster.nodes[0].id).Capacity)
	cluster.restartNodes(leadingNodes...)
	waitUntilLeading(1)

	require.Nil(t, cluster.setLeaderZones(getZone(2)))
	waitUntilLeading(2)
	cluster.requireRows(cluster.getLiveNode(), shardCount)
}

func TestLeaderZonesNeedTheirClusterVersion(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{MaxVersion: version.BaselineClusterVersion})
	require.Contains(t, cluster.setLeaderZones(getZone(1)).GetMessage(), "upgrade finalize")
}
