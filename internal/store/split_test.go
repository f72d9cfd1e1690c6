package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/transport"
)

// A shard serves nothing while a split flushes its write buffer, so every replica flushes it first.
func TestSplitFlushesTheWriteBuffersFirst(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.world.RunFor(time.Second)
	cluster.put("large", makeIncompressibleValue(100<<10))
	cluster.world.RunFor(300 * time.Millisecond)
	leader, isDone := cluster.waitForLeader(), false
	var previousCounts []uint64
	require.Greater(t, leader.store.GetStats().Engine.BufferBytes, int64(100<<10))
	for _, node := range cluster.nodes {
		previousCounts = append(previousCounts, node.store.GetStats().Replicas.Checkpoints)
	}
	leader.process.Post(func() {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{testShardID + 1}, func(failure *pb.Error) {
			require.Nil(t, failure)
			isDone = true
		})
	})
	cluster.waitUntil("the split", 5*time.Second, func() bool { return isDone })
	for index, node := range cluster.nodes {
		require.Equal(t, previousCounts[index]+1, node.store.GetStats().Replicas.Checkpoints, "node %d", node.id)
	}
}

// logSplitOnThree makes three replicas log a row and a split. The returned one fails before it learns
// of the commit. No snapshot of the child arrives anywhere, as if the other two were about to lose their disks.
func (cluster *testCluster) logSplitOnThree(childID identity.ShardID) (late *testNode) {
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	late = followers[0]
	followers[2].kill()
	followers[3].kill()
	cluster.put("z", "split off")
	info, _ := late.findReplica(testShardID)
	cluster.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
		current, _ := late.findReplica(testShardID)
		return to != late.id || channel != transport.ChannelReplica || current.LastIndex == info.LastIndex
	})
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m")}, []identity.ShardID{childID}, done)
	})
	_, hasChild := late.findReplica(childID)
	require.False(cluster.t, hasChild)
	late.kill()
	for _, node := range []*testNode{leader, followers[1]} {
		cluster.waitUntil("the child", time.Second, func() bool { return node.store.shardsByID[childID] != nil })
		node.process.Post(func() { node.store.stopReplica(node.store.shardsByID[childID], func() {}) })
	}
	cluster.world.SetFilter(nil)
	cluster.startNode(followers[2])
	return late
}

func (cluster *testCluster) requireRowsOfChild(node *testNode, childID identity.ShardID) {
	child, hasChild := node.findReplica(childID)
	require.True(cluster.t, hasChild)
	require.Positive(cluster.t, child.Bytes)
}

func TestSnapshotDoesNotSkipALoggedSplit(t *testing.T) {
	cluster := startTestCluster(t, 5)
	late := cluster.logSplitOnThree(testShardID + 1)
	value := makeIncompressibleValue(8 << 10)
	for index := range 400 {
		cluster.put(fmt.Sprintf("a%03d", index), value)
		cluster.world.RunFor(5 * time.Millisecond)
	}
	cluster.startNode(late)
	cluster.waitUntil("the snapshot", 5*time.Second, func() bool { return late.store.GetStats().InstalledSnapshots > 0 })
	cluster.requireRowsOfChild(late, testShardID+1)
}

func TestParentKeepsItsDescriptorUntilTheChildCommits(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 6)
	late := cluster.logSplitOnThree(childID)
	cluster.put("a", "value")
	cluster.world.RunFor(time.Minute)
	leader := cluster.waitForLeader()
	info, _ := leader.findReplica(testShardID)
	startMove := func(done func(*pb.Error)) {
		leader.store.AddReplica(testShardID, info.Descriptor.Generation, 6, info.Descriptor.FindReplica(late.id).GetReplicaID(), done)
	}
	var failures []*pb.Error
	recordFailure := func(failure *pb.Error) { failures = append(failures, failure) }
	leader.process.Post(func() {
		startMove(recordFailure)
		leader.store.Split(testShardID, [][]byte{[]byte("c")}, []identity.ShardID{childID + 1}, recordFailure)
	})
	cluster.waitUntil("the refusals", 5*time.Second, func() bool { return len(failures) == 2 })
	for _, failure := range failures {
		require.Contains(t, failure.GetMessage(), "waits until a quorum holds")
	}

	for _, node := range cluster.nodes { // A restart reopens the stopped children.
		node.kill()
		cluster.startNode(node)
	}
	leader = cluster.waitForLeader()
	cluster.waitForFinishedSplit(leader)
	cluster.runOperation(leader, startMove)
	cluster.waitUntil("the removal", 5*time.Second, func() bool { return late.store.GetStats().RemovedReplicas > 0 })
	require.Equal(t, "split off", cluster.get("z"))
}

func (cluster *testCluster) waitForFinishedSplit(node *testNode) {
	cluster.t.Helper()
	cluster.waitUntil("FinishSplit", 10*time.Second, func() bool {
		return len(node.store.shardsByID[testShardID].replica.GetState().PendingSplits) == 0
	})
}

func TestNextLeaderFinishesAPendingSplit(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	cluster.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, err := replica.DecodeMessage(payload)
		return channel != transport.ChannelReplica || err != nil || message.Shard != childID+1
	})
	leader := cluster.waitForLeader()
	cluster.runOperation(leader, func(done func(*pb.Error)) {
		leader.store.Split(testShardID, [][]byte{[]byte("m"), []byte("t")}, []identity.ShardID{childID, childID + 1}, done)
	})
	cluster.put("n", "the first child commits")
	leader.kill()
	leader = cluster.waitForLeader()
	cluster.world.RunFor(time.Second)
	require.Len(t, leader.store.shardsByID[testShardID].replica.GetState().PendingSplits, 1)
	cluster.world.SetFilter(nil)
	cluster.waitForFinishedSplit(leader)
}

// A deposed leader's delayed append replaces the split in the cycle in which a peer names it as committed.
func TestReplacedSplitEntryIsNotCommitted(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader := cluster.waitForLeader()
	late := cluster.logSplitOnThree(testShardID + 1)
	cluster.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, _ []byte) bool { return to != late.id })
	cluster.startNode(late)
	source, target := leader.store.shardsByID[testShardID].replica, late.store.shardsByID[testShardID].replica
	state := source.GetState()
	split := state.PendingSplits[0]
	late.process.Post(func() {
		target.Start(source.GetRejoin(), time.Minute)
		target.HandleMessage(&replica.Message{Kind: replica.KindRaft, From: source.GetID(), Raft: raft.Message{
			Type: raft.Append, From: source.GetID(), Term: split.Term + 1, Index: split.Index - 1, LogTerm: split.Term,
			Entries: []raft.Entry{{Index: split.Index, Term: split.Term + 1}},
		}})
		require.False(t, target.CommitPendingSplit(state))
	})
	cluster.world.RunFor(200 * time.Millisecond)
	require.Equal(t, split.Term+1, target.GetLogTerm(split.Index))
	require.Less(t, target.GetCommitIndex(), split.Index)
}
