package store

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// runOperation runs an operation on the node's loop and requires it to succeed.
func (cluster *testCluster) runOperation(node *testNode, operation func(done func(*pb.Error))) {
	cluster.t.Helper()
	isDone := false
	node.process.Post(func() {
		operation(func(failure *pb.Error) {
			require.Nil(cluster.t, failure)
			isDone = true
		})
	})
	cluster.waitUntil("the operation", time.Second, func() bool { return isDone })
}

func TestFollowerServesTimestampAboveIdleLog(t *testing.T) {
	cluster := startTestCluster(t, 5)
	readTimestamp := uint64(hlc.FromTime(cluster.world.GetWallTime().Add(100 * time.Millisecond)))
	response := cluster.sendRequest(cluster.listFollowers()[0], makeGet("first", readTimestamp), 40*time.Millisecond)
	require.Equal(t, "value", string(response.GetGet().GetRow().GetValue()))
	require.Greater(t, cluster.put("first", "newer"), readTimestamp)

	response = cluster.sendRequest(cluster.nodes[0], makeGet("first", readTimestamp+uint64(time.Hour)), time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, response.GetError().GetCode())
}

func TestLaggingReplicaSkipsSplitWithSnapshots(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, lagging := cluster.waitForLeader(), cluster.listFollowers()[0]
	lagging.kill()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("g")}, []identity.ShardID{3}, done)
	})
	cluster.fillShard()
	leftTimestamp, rightTimestamp := cluster.put("first", "left"), cluster.put("last", "right")
	cluster.startNode(lagging)
	cluster.requireValueOnReplica(lagging, "first", leftTimestamp, "left")
	cluster.requireValueOnReplica(lagging, "last", rightTimestamp, "right")
	require.Equal(t, uint64(2), lagging.store.GetStats().InstalledSnapshots)
}

func TestMoveReplacesLeaderAndErasesItsFiles(t *testing.T) {
	cluster := startTestCluster(t, 6)
	const secret = "a value that only the shard holds"
	commitTimestamp := cluster.put("key", secret)
	leader, target := cluster.waitForLeader(), cluster.nodes[5]
	info, _ := leader.findReplica(testShardID)
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, target.id, info.Descriptor.FindReplica(leader.id).GetReplicaID(), done)
	})
	cluster.waitUntil("the removal", 500*time.Millisecond, func() bool { return len(leader.store.shardsByID) == 0 })
	cluster.requireValueOnReplica(target, "key", commitTimestamp, secret)
	cluster.waitUntil("the erasure", 5*time.Second, func() bool { return leader.store.Watermarks.GetErasedThrough() == hlc.MaxTimestamp })
	require.False(t, leader.hasBytes(secret))

	leader.kill()
	cluster.startNode(leader)
	require.Empty(t, leader.store.ListReplicas())
}

func (node *testNode) hasBytes(text string) bool {
	for _, name := range node.fileSystem.ListFiles() {
		if bytes.Contains(node.fileSystem.ReadFile(name), []byte(text)) {
			return true
		}
	}
	return false
}

func TestOverwrittenValueLeavesEveryDiskByDeadline(t *testing.T) {
	cluster := startTestCluster(t, 5)
	const secret = "q8Zk1vTn4xWb7Rm0"
	cluster.put("key", secret)
	cluster.world.RunFor(40 * time.Second)
	commitTimestamp := cluster.put("key", "replacement")
	require.True(t, cluster.nodes[0].hasBytes(secret))
	require.Less(t, cluster.nodes[0].store.Watermarks.GetErasedThrough(), hlc.Timestamp(commitTimestamp))
	cluster.world.RunFor(30 * time.Second)
	for _, node := range cluster.nodes {
		require.GreaterOrEqual(t, node.store.Watermarks.GetErasedThrough(), hlc.Timestamp(commitTimestamp))
		require.False(t, node.hasBytes(secret))
	}
}

func TestCorruptReplicaIsRebuiltFromPeers(t *testing.T) {
	cluster := startTestCluster(t, 5)
	commitTimestamp := cluster.fillShard()
	damaged := cluster.listFollowers()[0]
	damaged.kill()
	for _, name := range damaged.fileSystem.ListFiles() {
		if strings.Contains(name, "/tables/") && !strings.Contains(strings.ToLower(name), "manifest") {
			damaged.fileSystem.Corrupt(name, 20)
		}
	}
	cluster.startNode(damaged)
	cluster.requireValueOnReplica(damaged, "first", commitTimestamp, "value")
	require.Equal(t, uint64(1), damaged.store.GetStats().InstalledSnapshots)
}

func TestFullDiskRefusesOnlyPuts(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, fullNodes := cluster.waitForLeader(), cluster.listFollowers()[:3]
	for _, node := range fullNodes {
		cluster.fillDisk(node, 4<<20)
	}
	cluster.waitUntil("a refusal", 2*time.Second, func() bool {
		return cluster.sendRequest(leader, cluster.makePut("key", "value"), time.Second).GetError().GetCode() == pb.ErrorCode_ERROR_CODE_DISK_FULL
	})
	deletion := cluster.makePut("first", "")
	deletion.Write.Mutations[0].Delete = true
	cluster.sendToLeader(deletion)
	require.Empty(t, cluster.get("first"))
	for _, node := range fullNodes {
		require.NoError(t, node.fileSystem.Remove("/data/filler"))
	}
	cluster.put("key", "value")
}

func TestUnfinishedCrossShardWritesAreBounded(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{3}, done)
	})
	// These stores have no coordinator, so no cross-shard write finishes.
	refusedCount := 0
	for range 1100 {
		request := cluster.makePut("a", "")
		request.Write.LowestUnansweredSequence = 0
		request.Write.Mutations = append(request.Write.Mutations, &pb.Mutation{Key: []byte("z")})
		if cluster.sendRequest(leader, request, time.Millisecond).GetError().GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			refusedCount++
		}
	}
	require.Equal(t, 1100-1024, refusedCount)
	cluster.put("first", "newer")
	require.Empty(t, cluster.get("a"))
}

func TestNewShardKeepsItsFirstWriteInTheLog(t *testing.T) {
	startTimestamp := hlc.FromTime(simenv.NewWorld(1).GetWallTime())
	cluster := startTestCluster(t, 5)
	cluster.world.RunFor(6 * time.Second)
	for _, node := range cluster.nodes {
		lowestTimestamp := node.store.log.GetLowestTimestamp()
		require.GreaterOrEqual(t, lowestTimestamp, startTimestamp, "node %d", node.id)
		require.Less(t, lowestTimestamp, startTimestamp.Add(time.Second), "node %d", node.id)
	}
}
