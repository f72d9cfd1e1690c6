package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
)

func (cluster *testCluster) cutLink(left, right *testNode) {
	cluster.world.SetBlocked(left.id, right.id, true)
	cluster.world.SetBlocked(right.id, left.id, true)
}

func (cluster *testCluster) countTransfers() (count uint64) {
	for _, target := range cluster.nodes {
		count += target.Store.GetStats().Replicas.LeaderTransfers
	}
	return count
}

func TestLeadershipsLeaveTheEndsOfACutLinkUntilItHeals(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(20)
	left, right := cluster.nodes[0], cluster.nodes[1]
	haveLeaderships := func() bool { return left.countLeaderships() >= 2 && right.countLeaderships() >= 2 }
	cluster.waitUntil("both nodes lead shards", time.Minute, haveLeaderships)
	cluster.cutLink(left, right)
	cluster.world.RunFor(30 * time.Second)
	expectedCount := cluster.countTransfers()
	cluster.world.RunFor(time.Minute)
	require.Zero(t, left.countLeaderships()+right.countLeaderships())
	require.Equal(t, expectedCount, cluster.countTransfers())
	cluster.world.Heal()
	cluster.waitUntil("both nodes lead shards again", time.Minute, haveLeaderships)
}

func TestFailedFollowerMovesNoLeadership(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{DisableBalancing: true})
	cluster.world.RunFor(5 * time.Second)
	follower := cluster.nodes[4]
	for _, descriptor := range cluster.listDescriptors() {
		cluster.moveLeadership(descriptor.GetShardID(), cluster.nodes[0])
	}
	cluster.restartNodes(follower) // This resets its count.
	expectedCount := cluster.countTransfers()
	for outage := time.Second; outage < 7*time.Second; outage += 330 * time.Millisecond {
		cluster.killNodes(follower)
		cluster.world.RunFor(outage)
		cluster.restartNodes(follower)
		cluster.world.RunFor(3 * time.Second)
	}
	require.Equal(t, expectedCount, cluster.countTransfers())
}

func TestOperatorsOrdersPassACutLink(t *testing.T) {
	cluster := newTestCluster(t, 7, directory.Tuning{DisableBalancing: true})
	gateway, leader, successor := cluster.nodes[6], cluster.nodes[1], cluster.nodes[2]
	shardID := cluster.listDescriptors()[1].GetShardID()
	cluster.moveLeadership(identity.DirectoryShardID, cluster.nodes[0])
	cluster.moveLeadership(shardID, leader)
	cluster.world.RunFor(3 * time.Second)
	cluster.cutLink(gateway, leader)
	require.Nil(t, cluster.run(gateway, func(via *directory.Directory, done func(*pb.Error)) {
		via.TransferLeader(&pb.TransferLeaderRequest{ShardId: uint64(shardID), NodeId: uint32(successor.id)}, done)
	}))
	require.EqualValues(t, successor.id, successor.Store.GetRoute(shardID).LeaderNodeId)
	require.Nil(t, cluster.run(gateway, func(via *directory.Directory, done func(*pb.Error)) {
		via.DrainNode(&pb.DrainNodeRequest{NodeId: uint32(leader.id)}, done)
	}))
	require.False(t, leader.Liveness.CanLead(leader.id))
}
