package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestLeaderFailureCostsBoundedVirtualTime(t *testing.T) {
	testCases := map[string]struct {
		injectFault func(*testNode)
		limit       time.Duration
	}{
		"kill":         {(*testNode).kill, 100 * time.Millisecond},
		"power loss":   {(*testNode).cutPower, 750 * time.Millisecond},
		"stalled disk": {func(node *testNode) { node.process.SetStalled(env.TaskLog, true) }, 750 * time.Millisecond},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			testCase.injectFault(cluster.waitForLeader())
			startTime := cluster.world.GetMonotonicTime()
			cluster.put("second", "value")
			require.Less(t, cluster.world.GetMonotonicTime()-startTime, testCase.limit)
			require.Equal(t, "value", cluster.get("first"))
		})
	}
}

func TestIdleShardSendsNoMessages(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.store.Erasure.SetPolicy(cluster.makeGCPolicy(time.Hour, 2*time.Hour))
	}
	cluster.world.RunFor(time.Second)
	messageCount := 0
	cluster.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, _ []byte) bool {
		if channel == transport.ChannelReplica {
			messageCount++
		}
		return true
	})
	cluster.world.RunFor(10 * time.Second)
	require.Zero(t, messageCount)
}

func TestDeposedLeaderServesNoLatestRead(t *testing.T) {
	cluster := startTestCluster(t, 5)
	deposed := cluster.waitForLeader()
	deposed.process.Pause()
	cluster.put("first", "newer")
	cluster.world.Partition([]identity.NodeID{deposed.id}, []identity.NodeID{1, 2, 3, 4, 5})
	deposed.process.Resume()
	response := cluster.sendRequest(deposed, makeGet("first", 0), 5*time.Second)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_NOT_LEADER, response.GetError().GetCode())
}

func TestProcessRestartWithTwoDeadNodesNeedsNoOperator(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes[:3] {
		node.kill()
	}
	cluster.startNode(cluster.nodes[2])
	require.Equal(t, "value", cluster.get("first"))
	require.Equal(t, uint64(1), cluster.nodes[2].store.GetStats().Replicas.WitnessVerifications)
}

func TestPowerLossNeedsEveryVoterOrRecovery(t *testing.T) {
	for _, allowsRecovery := range []bool{false, true} {
		cluster := startTestCluster(t, 5)
		for _, node := range cluster.nodes {
			node.cutPower()
		}
		for _, node := range cluster.nodes[:4] {
			cluster.startNode(node)
		}
		cluster.world.RunFor(10 * time.Second)
		require.Nil(t, cluster.findLeader(testShardID))
		if allowsRecovery {
			cluster.recoverOn(cluster.nodes)
		} else {
			cluster.startNode(cluster.nodes[4])
		}
		require.Equal(t, "value", cluster.get("first"))
	}
}

// Three replicas acknowledge a write. One returns with an old disk while the other two are cut off.
func TestOldDiskCannotElectLeaderThatLacksAcknowledgedWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	restored := cluster.listFollowers()[0]
	cluster.requireOldCopyWaits(restored, restored.fileSystem.Clone(), restored.witness)
}

// The data directory is copied to another machine and runs there. The first machine still has the
// old copy, and a witness that matches it. The peers that the old copy reaches have restarted since.
func TestOldCopyOnItsFormerMachineCannotElectLeader(t *testing.T) {
	for name, restartPeers := range map[string]func(*testNode){"rejoin": (*testNode).kill, "recovery election": (*testNode).cutPower} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			moved := cluster.listFollowers()[0]
			moved.kill()
			oldCopy, oldWitness := moved.fileSystem.Clone(), moved.witness
			moved.witness = &raftlog.MemoryWitness{}
			if name == "rejoin" {
				cluster.startNode(moved)
				cluster.waitUntil("verification", 5*time.Second, moved.isVerified)
			}
			cluster.restartNodes(restartPeers, cluster.nodes...)
			cluster.restartNodes((*testNode).kill, cluster.nodes...)
			cluster.requireOldCopyWaits(moved, oldCopy, oldWitness)
		})
	}
}

// Two moved directories return to their first machines. Only each other's records expose the first.
func TestTwoOldCopiesDoNotVerifyEachOther(t *testing.T) {
	cluster := startTestCluster(t, 5)
	followers := cluster.listFollowers()
	cutOff, moved := followers[0], followers[1:3]
	holders := []identity.NodeID{cluster.waitForLeader().id, followers[3].id}
	cluster.world.Partition([]identity.NodeID{cutOff.id}, append(holders, moved[0].id, moved[1].id))
	var oldCopies []*memfs.FS
	var oldWitnesses []*raftlog.MemoryWitness
	for _, node := range moved {
		node.kill()
		oldCopies, oldWitnesses = append(oldCopies, node.fileSystem.Clone()), append(oldWitnesses, node.witness)
		node.witness = &raftlog.MemoryWitness{}
		cluster.startNode(node)
		cluster.waitUntil("verification", 5*time.Second, node.isVerified)
	}
	cluster.put("first", "acknowledged")
	cluster.world.Heal()
	cluster.world.Partition(holders, []identity.NodeID{cutOff.id, moved[0].id, moved[1].id})
	for index, node := range moved {
		node.kill()
		node.fileSystem, node.witness = oldCopies[index], oldWitnesses[index]
		cluster.startNode(node)
	}
	cluster.world.RunFor(10 * time.Second)
	require.False(t, moved[0].isVerified() || moved[1].isVerified())
	cluster.world.Heal()
	require.Equal(t, "acknowledged", cluster.get("first"))
}

// A disk that has rejoined after a reboot is the current one, so its witness counts again.
func TestProcessRestartAfterRebootNeedsNoOperator(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.restartNodes((*testNode).cutPower, cluster.nodes[2])
	cluster.nodes[0].kill()
	cluster.nodes[1].kill()
	for range 2 {
		cluster.restartNodes((*testNode).kill, cluster.nodes[2:]...)
		require.Equal(t, "value", cluster.get("first"))
	}
}

// restartNodes stops all of nodes, starts them, and waits until they are durably verified.
func (cluster *testCluster) restartNodes(stop func(*testNode), nodes ...*testNode) {
	for _, node := range nodes {
		stop(node)
	}
	for _, node := range nodes {
		cluster.startNode(node)
	}
	for _, node := range nodes {
		cluster.waitUntil("verification", 5*time.Second, node.isVerified)
	}
	cluster.world.RunFor(100 * time.Millisecond)
}

func (cluster *testCluster) requireOldCopyWaits(restored *testNode, oldCopy *memfs.FS, witness *raftlog.MemoryWitness) {
	t, peers := cluster.t, append([]*testNode{cluster.waitForLeader()}, cluster.listFollowers()...)
	peers = slices.DeleteFunc(peers, func(node *testNode) bool { return node == restored })
	holders, others := []identity.NodeID{peers[0].id, peers[1].id}, []identity.NodeID{peers[2].id, peers[3].id}
	cluster.world.Partition(append(holders, restored.id), others)
	cluster.put("first", "acknowledged")

	restored.kill()
	restored.fileSystem, restored.witness = oldCopy, witness
	cluster.world.Heal()
	cluster.world.Partition(holders, append(others, restored.id))
	cluster.startNode(restored)
	cluster.world.RunFor(10 * time.Second)
	require.Nil(t, cluster.findLeader(testShardID))
	require.False(t, restored.isVerified())

	cluster.world.Heal()
	require.Equal(t, "acknowledged", cluster.get("first"))
	cluster.waitUntil("verification", 5*time.Second, restored.isVerified)
}

func TestOldDiskRejoinsThroughNewTerm(t *testing.T) {
	cluster := startTestCluster(t, 5)
	leader, restored := cluster.waitForLeader(), cluster.listFollowers()[0]
	oldCopy := restored.fileSystem.Clone()
	commitTimestamp := cluster.put("first", "newer")
	cluster.world.RunFor(100 * time.Millisecond)
	restored.kill()
	restored.fileSystem = oldCopy
	cluster.startNode(restored)
	cluster.requireValueOnReplica(restored, "first", commitTimestamp, "newer")
	require.NotZero(t, leader.store.GetStats().Replicas.TermRequests)
}
