package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

func (cluster *testCluster) countReplicasOn(holder *testNode) (count int) {
	for _, descriptor := range cluster.listDescriptors() {
		if descriptor.FindReplica(holder.id) != nil {
			count++
		}
	}
	return count
}

// fillDisk leaves freeBytes of the disk to the node, and gives the rest to another program's file.
func (target *testNode) fillDisk(t *testing.T, capacityBytes, freeBytes int64) {
	require.NoError(t, target.disk.ResizeBallast("data", 0))
	target.disk.SetCapacity(capacityBytes)
	usage, err := target.disk.GetDiskUsage("data")
	require.NoError(t, err)
	filler, err := target.disk.Create("data/.filler")
	require.NoError(t, err)
	require.NoError(t, filler.Truncate(int64(usage.AvailableBytes)-freeBytes))
}

func (cluster *testCluster) moveLeadership(id identity.ShardID, target *testNode) {
	cluster.t.Helper()
	require.Nil(cluster.t, cluster.run(target, func(via *directory.Directory, done func(*pb.Error)) {
		via.TransferLeader(&pb.TransferLeaderRequest{ShardId: uint64(id), NodeId: uint32(target.id)}, done)
	}))
}

func TestDecommissionKeepsTheZoneLimitWhileTheZonesOtherNodesAreDown(t *testing.T) {
	cluster := newTestCluster(t, 9, directory.Tuning{})
	cluster.preSplit(12)
	cluster.waitUntil("each zone has at most two voters of a shard", time.Minute, func() bool { return cluster.isFullyReplicated(2) })
	cluster.killNodes(cluster.nodes[2], cluster.nodes[5])
	cluster.world.RunFor(10 * time.Second)
	require.Nil(t, cluster.setNodeState(cluster.nodes[8].id, pb.NodeState_NODE_STATE_DECOMMISSIONING))
	cluster.world.RunFor(20 * time.Second)
	highestCount := 0
	for _, descriptor := range cluster.listDescriptors() {
		zoneCounts := map[string]int{}
		for _, id := range placement.GetVoters(descriptor) {
			zone := cluster.nodes[id-1].config.Zone
			zoneCounts[zone]++
			highestCount = max(highestCount, zoneCounts[zone])
		}
	}
	assert.Equal(t, 2, highestCount, "most voters of one shard in one zone")

	cluster.restartNodes(cluster.nodes[2], cluster.nodes[5])
	cluster.waitUntil("the node is empty and the zone limit holds", 2*time.Minute, func() bool {
		return cluster.countReplicasOn(cluster.nodes[8]) == 0 && cluster.isFullyReplicated(2)
	})
}

func TestDeadNodeIsRepairedWhileTheDirectorysLeaderChanges(t *testing.T) {
	const repairDelay = 15 * time.Second
	cluster := newTestCluster(t, 6, directory.Tuning{RepairDelay: repairDelay, DisableBalancing: true})
	dead := cluster.nodes[4]
	cluster.killNodes(dead)
	for index := range 6 {
		cluster.moveLeadership(identity.DirectoryShardID, cluster.nodes[index%2])
		cluster.world.RunFor(repairDelay * 2 / 3)
	}
	assert.Zero(t, cluster.countReplicasOn(dead))
	cluster.waitUntil("the dead node is replaced", time.Minute, func() bool { return cluster.countReplicasOn(dead) == 0 })
}

func TestShardIsRepairedWithoutALinkBetweenItsLeaderAndTheDirectorys(t *testing.T) {
	const repairDelay = 5 * time.Second
	cluster := newTestCluster(t, 7, directory.Tuning{RepairDelay: repairDelay, DisableBalancing: true})
	directoryLeader, shardLeader, dead := cluster.nodes[0], cluster.nodes[5], cluster.nodes[4]
	shardID := cluster.listDescriptors()[1].GetShardID()
	require.Nil(t, cluster.run(directoryLeader, func(via *directory.Directory, done func(*pb.Error)) {
		via.MoveReplica(&pb.MoveReplicaRequest{ShardId: uint64(shardID), FromNodeId: uint32(directoryLeader.id), ToNodeId: uint32(shardLeader.id)}, done)
	}))
	cluster.waitUntil("the replica has moved", time.Minute, func() bool {
		return cluster.listDescriptors()[1].FindReplica(directoryLeader.id) == nil && cluster.isSettled()
	})
	cluster.moveLeadership(identity.DirectoryShardID, directoryLeader)
	cluster.moveLeadership(shardID, shardLeader)
	cluster.world.RunFor(time.Second)
	cluster.world.SetBlocked(directoryLeader.id, shardLeader.id, true)
	cluster.world.SetBlocked(shardLeader.id, directoryLeader.id, true)
	cluster.killNodes(dead)
	generation := shardLeader.Store.GetRoute(shardID).Shard.Generation
	// If a repair puts both ends of the link in one shard, its leadership moves, which would hide a lost order.
	cluster.waitUntil("the order has arrived", 12*repairDelay, func() bool {
		require.True(t, directoryLeader.Directory.IsLeader())
		return shardLeader.Store.GetRoute(shardID).Shard.Generation > generation
	})
	cluster.waitUntil("the dead node is replaced", time.Minute, func() bool { return cluster.countReplicasOn(dead) == 0 })
}

func TestDecommissionIsRefusedIfTheOnlySpareNodeIsFull(t *testing.T) {
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	cluster.writeRows(10)
	spare := cluster.nodes[5]
	require.Zero(t, cluster.countReplicasOn(spare))
	spare.fillDisk(t, 64<<20, 5<<20)
	cluster.world.RunFor(15 * time.Second)
	require.True(t, spare.Store.GetStats().IsDiskFull)
	failure := cluster.setNodeState(2, pb.NodeState_NODE_STATE_DECOMMISSIONING)
	cluster.world.RunFor(30 * time.Second)
	require.Zero(t, cluster.countReplicasOn(spare))
	assert.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, failure.GetCode())
}

func TestDecommissionIsRefusedIfTheReplicasExceedTheSpareNodesSpace(t *testing.T) {
	const capacityBytes, reserveBytes, rowCount = 64 << 20, 16 << 20, 4
	cluster := newTestCluster(t, 6, directory.Tuning{DisableBalancing: true})
	cluster.writeLargeRows(rowCount)
	spare := cluster.nodes[5]
	spare.fillDisk(t, capacityBytes, reserveBytes+1<<20)
	cluster.world.RunFor(15 * time.Second)
	require.False(t, spare.Store.GetStats().IsDiskFull)
	failure := cluster.setNodeState(2, pb.NodeState_NODE_STATE_DECOMMISSIONING)
	assert.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, failure.GetCode())
}

func TestTwoOfThreeNodesServeAfterTheyRestart(t *testing.T) {
	cluster := newTestCluster(t, 3, directory.Tuning{})
	cluster.writeRows(1)
	cluster.killNodes(cluster.nodes[2])
	cluster.restartNodes(cluster.nodes[:2]...)
	cluster.world.RunFor(10 * time.Second)
	via := cluster.nodes[0]
	_, failure := await(cluster, via, func(done func(*pb.Response, *pb.Error)) {
		via.Serve(newPut(makeKey(1), nil), func(response *pb.Response) { done(response, response.Error) })
	})
	assert.Nil(t, failure)
}
