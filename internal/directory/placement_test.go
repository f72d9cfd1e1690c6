package directory_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/version"
)

// startLoad makes requestRate requests per second through the first node, half of them writes.
func (cluster *testCluster) startLoad(requestRate int, nextKey func() []byte) {
	const interval = 20 * time.Millisecond
	via := cluster.nodes[0]
	var sendRequests func()
	sendRequests = func() {
		via.Loop.Schedule(interval, sendRequests)
		for index := range requestRate / int(time.Second/interval) {
			request := &pb.Request{Get: &pb.GetRequest{Key: nextKey()}}
			if index%2 == 0 {
				request = newPut(request.Get.Key, nil)
			}
			via.Serve(request, func(response *pb.Response) { require.Nil(cluster.t, response.Error) })
		}
	}
	via.Loop.Post(sendRequests)
}

// getLeaderImbalance returns the highest request rate of a node, divided by the mean.
func (cluster *testCluster) getLeaderImbalance() float64 {
	via := cluster.nodes[0]
	statuses, _ := await(cluster, via, func(done func([]directory.NodeStatus, *pb.Error)) {
		via.Directory.ListNodeStatuses(func(statuses []directory.NodeStatus) { done(statuses, nil) })
	})
	var total, highest float64
	for _, status := range statuses {
		total, highest = total+status.Summary.GetRequestRate(), max(highest, status.Summary.GetRequestRate())
	}
	return highest * float64(len(statuses)) / total
}

func getTransferCount(stats directory.Stats) uint64 { return stats.TransferCount }
func getMoveCount(stats directory.Stats) uint64     { return stats.StartedMoveCount }

func TestNewClusterSpreadsLoadWithFewShards(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	random := cluster.newRandom()
	cluster.startLoad(2000, func() []byte { return makeKey(int(math.Pow(60_000, random.Float64()))*7919%60_000*10 + random.IntN(8)) })
	elapsed := cluster.waitUntil("leader load is even", 40*time.Second, func() bool { return cluster.getLeaderImbalance() < 1.25 })
	cluster.world.RunFor(20 * time.Second)
	shardCount, transferCount := len(cluster.listDescriptors())-1, cluster.sumStats(getTransferCount)
	t.Logf("even after %v, with %d shards and %d transfers", elapsed, shardCount, transferCount)
	require.LessOrEqual(t, shardCount, 16)

	cluster.world.RunFor(20 * time.Second)
	require.Less(t, cluster.getLeaderImbalance(), 1.25)
	require.LessOrEqual(t, cluster.sumStats(getTransferCount), transferCount+1)
	require.LessOrEqual(t, len(cluster.listDescriptors())-1, shardCount+1)
}

func TestAscendingKeysCauseNoSplit(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	index := 0
	cluster.startLoad(1000, func() []byte { index++; return makeKey(index) })
	cluster.world.RunFor(time.Minute)
	require.Equal(t, 1, len(cluster.listDescriptors())-1)
}

func TestShardsSplitBySize(t *testing.T) {
	const splitBytes = 256 << 10
	cluster := newTestCluster(t, 5, directory.Tuning{SplitBytes: splitBytes, DisableBalancing: true})
	source := rand.NewChaCha8([32]byte{})
	for index := range 200 {
		value := make([]byte, 4<<10)
		_, _ = source.Read(value)
		cluster.serve(cluster.nodes[0], newPut(makeKey(index), value))
	}
	cluster.world.RunFor(time.Minute)
	replicas := cluster.nodes[0].Store.ListReplicas()[1:]
	for _, replica := range replicas {
		require.LessOrEqual(t, replica.Bytes, int64(splitBytes*5/4))
	}
	require.LessOrEqual(t, len(replicas), 8)
}

func TestPreSplitSpreadsReplicasAndLeaders(t *testing.T) {
	const nodeCount, shardCount = 18, 360
	cluster := newTestCluster(t, nodeCount, directory.Tuning{})
	cluster.writeRows(20)
	t.Log("pre-split took", cluster.preSplit(shardCount))
	cluster.waitUntil("every shard is placed", time.Minute, func() bool { return cluster.isFullyReplicated(2) })
	require.Len(t, cluster.listDescriptors(), shardCount+1)
	t.Log("balance took", cluster.waitUntil("replicas are even, and each cell has one leader", time.Minute, func() bool {
		// The directory's leader may be another node.
		leaders := slices.DeleteFunc(slices.Clone(cluster.nodes), func(target *testNode) bool { return target.countLeaderships() <= 1 })
		return len(leaders) == nodeCount/3 && !slices.ContainsFunc(cluster.nodes, func(target *testNode) bool {
			return len(target.Store.ListReplicas()) > 5*shardCount/nodeCount*5/4 || target.countLeaderships() > 3*shardCount/nodeCount*5/4
		})
	}))
	cluster.requireRows(cluster.nodes[3], 20)
}

func TestPreSplitContinuesUnderANewDirectoryLeader(t *testing.T) {
	cluster := newTestCluster(t, 12, directory.Tuning{})
	leader := cluster.getDirectoryLeader()
	leader.Loop.Post(func() { leader.Loop.Schedule(1500*time.Millisecond, func() { leader.process.Pause() }) })
	cluster.nodes[11].Loop.Post(func() { cluster.nodes[11].Loop.Schedule(4*time.Second, leader.process.Resume) })
	cluster.preSplit(200)
	require.NotSame(t, leader, cluster.getDirectoryLeader())
	cluster.waitUntil("every shard is placed", time.Minute, func() bool { return cluster.isFullyReplicated(2) })
	require.Len(t, cluster.listDescriptors(), 201)

	cluster.world.RunFor(20 * time.Second)
	cluster.restartNodes(cluster.getDirectoryLeader())
	moveCount := cluster.sumStats(getMoveCount)
	cluster.world.RunFor(20 * time.Second)
	require.Equal(t, moveCount, cluster.sumStats(getMoveCount), "a new leader keeps the copysets")
}

func TestClusterOfThreeAddsNodesAndKeepsThreeVoters(t *testing.T) {
	cluster := newTestCluster(t, 3, directory.Tuning{RepairDelay: 20 * time.Second})
	cluster.writeRows(10)
	cluster.addNodes(3)
	for _, founder := range cluster.nodes[:3] {
		cluster.killNodes(founder)
		cluster.waitUntil("each shard has three live voters", 2*time.Minute, func() bool { return cluster.isFullyReplicated(1) })
	}
	cluster.requireRows(cluster.nodes[5], 10)
}

func TestClusterOfOneAdmitsNoSecondNode(t *testing.T) {
	cluster := newTestCluster(t, 1, directory.Tuning{})
	_, failure := await(cluster, cluster.nodes[0], func(done func(*directory.Registration, *pb.Error)) {
		cluster.nodes[0].Directory.Register("token-1", "address-1", "", version.LatestClusterVersion, done)
	})
	require.Contains(t, failure.GetMessage(), "admits no second node")
	require.Len(t, cluster.nodes[0].Directory.ListNodes(), 1)
}

func TestRepairWaitsForTheDelay(t *testing.T) {
	const repairDelay = 20 * time.Second
	cluster := newTestCluster(t, 12, directory.Tuning{RepairDelay: repairDelay})
	cluster.preSplit(60)
	cluster.writeRows(60)
	cluster.world.RunFor(20 * time.Second)

	var zone []*testNode
	for index := int(cluster.getDirectoryLeader().id-1) % zoneCount; index < len(cluster.nodes); index += zoneCount {
		zone = append(zone, cluster.nodes[index])
	}
	cluster.killNodes(zone...)
	moveCount := cluster.sumStats(getMoveCount)
	cluster.requireRows(cluster.getLiveNode(), 60)
	cluster.world.RunFor(repairDelay / 2)
	require.Equal(t, moveCount, cluster.sumStats(getMoveCount))
	cluster.waitUntil("two zones hold every replica", time.Minute, func() bool { return cluster.isFullyReplicated(3) })

	cluster.restartNodes(zone...)
	cluster.waitUntil("the zone has replicas again", 2*time.Minute, func() bool { return cluster.isFullyReplicated(2) })
	cluster.requireRows(zone[0], 60)
}

func TestDecommissionMovesAndErasesEverything(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(30)
	cluster.writeRows(30)
	require.Contains(t, cluster.setNodeState(1, pb.NodeState_NODE_STATE_DECOMMISSIONING).GetMessage(), "each shard needs 5")

	founders := slices.Clone(cluster.nodes)
	cluster.addNodes(5)
	cluster.waitUntilSettled()
	for _, founder := range founders {
		require.Nil(t, cluster.setNodeState(founder.id, pb.NodeState_NODE_STATE_DECOMMISSIONING))
	}
	t.Log("decommission took", cluster.waitUntil("the founders are erased", time.Minute, func() bool {
		return !slices.ContainsFunc(founders, func(founder *testNode) bool { return !cluster.nodes[9].Directory.GetNode(founder.id).IsErased })
	}))
	require.Contains(t, cluster.setNodeState(1, pb.NodeState_NODE_STATE_ACTIVE).GetMessage(), "was removed")
	cluster.restartNodes(founders[0])
	require.Empty(t, founders[0].Store.ListReplicas())
	cluster.killNodes(founders...)
	require.True(t, cluster.isFullyReplicated(2))
	cluster.requireRows(cluster.nodes[7], 30)
}

func TestDrainMovesLeadershipsAndProtectsQuorums(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(50)
	cluster.waitUntil("node 2 leads shards", 20*time.Second, func() bool { return cluster.nodes[1].countLeaderships() >= 8 })
	drain := func(request *pb.DrainNodeRequest) *pb.Error {
		return cluster.run(cluster.nodes[0], func(via *directory.Directory, done func(*pb.Error)) { via.DrainNode(request, done) })
	}
	require.Nil(t, drain(&pb.DrainNodeRequest{NodeId: 2}))
	require.Zero(t, cluster.nodes[1].countLeaderships())
	cluster.killNodes(cluster.nodes[4])
	require.Contains(t, drain(&pb.DrainNodeRequest{NodeId: 3}).GetMessage(), "down, draining or catching up: [2 5]")
	cluster.world.RunFor(5 * time.Second)
	require.Zero(t, cluster.nodes[1].countLeaderships())
	require.NotZero(t, cluster.nodes[2].countLeaderships())

	require.Nil(t, drain(&pb.DrainNodeRequest{NodeId: 2, Cancel: true}))
	require.Nil(t, drain(&pb.DrainNodeRequest{NodeId: 3}))
	require.NotNil(t, drain(&pb.DrainNodeRequest{NodeId: 4}))
	require.Nil(t, drain(&pb.DrainNodeRequest{NodeId: 4, Force: true}))
}

func TestOperatorSplitsMovesAndTransfers(t *testing.T) {
	cluster := newTestCluster(t, 12, directory.Tuning{})
	cluster.writeRows(10)
	cluster.world.RunFor(10 * time.Second)
	via := cluster.nodes[11]
	for range 2 {
		require.Nil(t, cluster.run(via, func(via *directory.Directory, done func(*pb.Error)) { via.SplitShard(makeKey(5), done) }))
		cluster.waitUntil("the split is known", 2*time.Second, func() bool { return len(cluster.listDescriptors()) == 3 })
	}
	shardID, voters := cluster.listDescriptors()[2].GetShardID(), placement.GetVoters(cluster.listDescriptors()[2])
	move := func(from, to identity.NodeID) *pb.Error {
		return cluster.run(via, func(via *directory.Directory, done func(*pb.Error)) {
			via.MoveReplica(&pb.MoveReplicaRequest{ShardId: uint64(shardID), FromNodeId: uint32(from), ToNodeId: uint32(to)}, done)
		})
	}
	require.Contains(t, move(voters[0], voters[1]).GetMessage(), "already has a voter")
	require.Contains(t, move(voters[0], 99).GetMessage(), "cannot receive")
	target := cluster.nodes[slices.IndexFunc(cluster.nodes, func(candidate *testNode) bool {
		return !voters.Contains(candidate.id) && candidate.config.Zone == cluster.nodes[voters[0]-1].config.Zone
	})]
	require.Nil(t, move(voters[0], target.id))
	cluster.world.RunFor(20 * time.Second)
	require.Equal(t, voters.Replace(voters[0], target.id), placement.GetVoters(cluster.listDescriptors()[2]))

	transfer := func(to identity.NodeID) *pb.Error {
		return cluster.run(via, func(via *directory.Directory, done func(*pb.Error)) {
			via.TransferLeader(&pb.TransferLeaderRequest{ShardId: uint64(shardID), NodeId: uint32(to)}, done)
		})
	}
	require.Contains(t, transfer(voters[0]).GetMessage(), "is not a voter")
	require.Nil(t, transfer(target.id))
	require.EqualValues(t, target.id, target.Store.GetRoute(shardID).LeaderNodeId)
	cluster.requireRows(via, 10)
}

// A leader that a move replaces transfers its leadership just after a membership change commits,
// possibly before its successor has applied it.
func TestMovesDoNotDelayWrites(t *testing.T) {
	const shardCount = 100
	cluster := newTestCluster(t, 12, directory.Tuning{})
	cluster.preSplit(shardCount)
	via, random := cluster.nodes[0], cluster.newRandom()
	var longestDelay time.Duration
	var sendWrite func()
	sendWrite = func() {
		via.Loop.Schedule(time.Millisecond, sendWrite)
		startTime := via.Loop.GetMonotonicTime()
		via.Serve(newPut(makeKey(random.IntN(shardCount)), nil), func(response *pb.Response) {
			require.Nil(t, response.Error)
			longestDelay = max(longestDelay, via.Loop.GetMonotonicTime()-startTime)
		})
	}
	via.Loop.Post(sendWrite)
	for _, target := range cluster.nodes[6:] {
		require.Nil(t, cluster.setNodeState(target.id, pb.NodeState_NODE_STATE_DECOMMISSIONING))
	}
	cluster.waitUntil("the nodes are removed", time.Minute, func() bool {
		return !slices.ContainsFunc(cluster.nodes[6:], func(target *testNode) bool {
			return !catalog.IsRemoved(via.Directory.GetNode(target.id))
		})
	})
	require.Less(t, longestDelay, 100*time.Millisecond)
}

// Two voters miss the move of their whole shard, and restart while the directory is down. They
// must not recreate the erased replicas of the other three and elect a second leader.
func TestStaleReplicasDoNotRecreateTheirShard(t *testing.T) {
	const dataShardID = identity.DirectoryShardID + 1
	cluster := newTestCluster(t, 20, directory.Tuning{DisableBalancing: true})
	cluster.writeRows(1)
	cluster.world.RunFor(5 * time.Second)
	cluster.killNodes(cluster.nodes[3:5]...)
	// Nodes whose IDs differ by a multiple of zoneCount are in the same zone.
	for shardIndex, offset := range []uint32{12, 6} {
		for _, from := range []uint32{5, 4, 3, 2, 1} {
			request := &pb.MoveReplicaRequest{ShardId: uint64(shardIndex + 1), FromNodeId: from, ToNodeId: from + offset}
			cluster.waitUntil("the replica has moved", time.Minute, func() bool {
				failure := cluster.run(cluster.getLiveNode(), func(via *directory.Directory, done func(*pb.Error)) { via.MoveReplica(request, done) })
				return failure == nil && cluster.listDescriptors()[shardIndex].FindReplica(identity.NodeID(from)) == nil
			})
		}
	}
	cluster.world.RunFor(5 * time.Second)
	cluster.killNodes(cluster.nodes[12:]...)
	cluster.restartNodes(cluster.nodes[:5]...)
	for range 100 {
		cluster.world.RunFor(100 * time.Millisecond)
		for _, former := range cluster.nodes[:5] {
			require.Zero(t, former.Store.GetRoute(dataShardID).GetLeaderNodeId(), "node %d", former.id)
		}
	}
}

var largeNodeCount = flag.Int("nodes", 0, "the cluster size of TestLargeClusterPreSplits, which is skipped if zero")

func TestLargeClusterPreSplits(t *testing.T) {
	if *largeNodeCount == 0 {
		t.Skip("takes minutes; run it with -nodes 1000")
	}
	const shardCount = 9000
	cluster := newTestCluster(t, *largeNodeCount, directory.Tuning{})
	leader := cluster.getDirectoryLeader()
	elapsed := cluster.preSplit(shardCount)
	require.Len(t, cluster.listDescriptors(), shardCount+1)
	t.Logf("pre-split: %v of virtual time; first leader: %+v", elapsed, leader.Directory.GetStats())
	cluster.world.RunFor(20 * time.Second)
	cluster.waitUntil("every shard is placed", time.Minute, func() bool { return cluster.isFullyReplicated(2) })
	for _, target := range cluster.nodes {
		require.LessOrEqual(t, target.Liveness.GetStats().WatchedCount, 24)
	}
	cluster.writeRows(100)
	cluster.requireRows(cluster.nodes[0], 100)
	t.Logf("%d moves and %d transfers in all", cluster.sumStats(getMoveCount), cluster.sumStats(getTransferCount))
}

func TestFlappingNodeGetsNoLeaderships(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.preSplit(50)
	cluster.world.RunFor(15 * time.Second)
	flapping := cluster.nodes[3]
	for range 5 {
		flapping.process.Pause()
		cluster.world.RunFor(time.Second)
		flapping.process.Resume()
		cluster.world.RunFor(4 * time.Second)
		require.Zero(t, flapping.countLeaderships())
	}
	cluster.waitUntil("the node leads shards again", 15*time.Second, func() bool { return flapping.countLeaderships() >= 8 })
}

func TestDirectoryLeaderOfALargeClusterLeadsNoDataShard(t *testing.T) {
	cluster := newTestCluster(t, 9, directory.Tuning{DedicatedLeaderNodeCount: 9})
	cluster.preSplit(90)
	for range 2 {
		leader := cluster.getDirectoryLeader()
		cluster.waitUntil("the leader leads only the directory", 30*time.Second, func() bool { return leader.countLeaderships() == 1 })
		cluster.world.RunFor(20 * time.Second)
		transferCount := cluster.sumStats(getTransferCount)
		cluster.world.RunFor(10 * time.Second)
		require.Equal(t, 1, leader.countLeaderships())
		require.Equal(t, transferCount, cluster.sumStats(getTransferCount))
		cluster.restartNodes(leader)
	}
}
