package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// startCopy pauses the process of node, and starts another on a copy of its disk. resume kills that one, and continues the first.
func (cluster *testCluster) startCopy(node *testNode) (resume func()) {
	original := *node
	original.process.Pause()
	node.fileSystem, node.witness = node.fileSystem.Clone(), &raftlog.MemoryWitness{}
	cluster.startNode(node)
	cluster.waitUntil("the copy's rejoin", 5*time.Second, node.isVerified)
	cluster.world.RunFor(time.Second)
	return func() {
		node.kill()
		*node = original
		node.store.options.Transport.(*simenv.Transport).Reattach()
		node.process.Resume()
	}
}

// supersedeFollower lets a copy of a follower acknowledge a write with the leader and one more node, and stops those three.
// The two nodes that have missed the write restart.
func (cluster *testCluster) supersedeFollower() (holders []*testNode) {
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	original, lagging, holders := followers[0], followers[1:3], []*testNode{leader, followers[3]}
	resume := cluster.startCopy(original)
	for _, node := range lagging {
		node.kill()
	}
	cluster.put("first", "acknowledged")
	for _, node := range holders {
		node.kill()
	}
	resume()
	for _, node := range lagging {
		cluster.startNode(node)
	}
	return holders
}

func TestResumedOriginalOfACopiedDiskElectsNoLeader(t *testing.T) {
	cluster := startTestCluster(t, 5)
	holders := cluster.supersedeFollower()
	cluster.requireNoLeader(testShardID)
	for _, node := range holders {
		cluster.startNode(node)
	}
	cluster.requireNoStaleRead("first", "acknowledged")
}

// The three running replicas all lack the write, so a cutoff from their reports would be below it.
func TestResumedOriginalOfACopiedDiskCountsInNoPoll(t *testing.T) {
	cluster := startTestCluster(t, 5)
	followers := cluster.listFollowers()
	reports := map[identity.NodeID]*storepb.VoterReport{}
	addReport := func(node *testNode) {
		voter, _ := node.store.findReplica(testShardID)
		reports[node.id] = node.store.Voters.MakeVoterReport(voter)
	}
	info, _ := followers[0].findReplica(testShardID)
	hasQuorum := func() bool {
		return storepb.HasQuorum(info.Descriptor, func(node identity.NodeID) *storepb.VoterReport { return reports[node] })
	}
	addReport(followers[0])
	cluster.startCopy(followers[0])
	addReport(followers[1])
	addReport(followers[2])
	require.False(t, hasQuorum())
	addReport(followers[0])
	require.True(t, hasQuorum())
}

// The copy elects another leader. The previous one, which is cut off with one follower, then reaches the original.
func TestResumedOriginalOfACopiedDiskConfirmsNoRead(t *testing.T) {
	cluster := startTestCluster(t, 5)
	deposed, followers := cluster.waitForLeader(), cluster.listFollowers()
	resume := cluster.startCopy(followers[0])
	deposed.process.Pause()
	followers[1].process.Pause()
	cluster.connectGroups([]*testNode{followers[0], followers[2], followers[3]})
	cluster.put("first", "acknowledged")
	resume()
	cluster.connectGroups([]*testNode{deposed, followers[0], followers[1]})
	deposed.process.Resume()
	followers[1].process.Resume()
	cluster.requireNoStaleRead("first", "acknowledged")
}
