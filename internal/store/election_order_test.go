package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/transport"
)

func TestVoterThatMayNotLeadCampaignsLast(t *testing.T) {
	for drainingIndex := range 2 {
		cluster := startTestCluster(t, 5)
		leader := cluster.waitForLeader()
		neighbors := [2]*testNode{cluster.nodes[leader.id%5], cluster.nodes[(leader.id+3)%5]}
		neighbors[drainingIndex].process.Post(func() { neighbors[drainingIndex].liveness.SetDraining(true) })
		cluster.world.RunFor(time.Second)
		leader.kill()
		require.Equal(t, neighbors[1-drainingIndex].id, cluster.waitForLeader().id)
	}
}

func TestCrossingCandidatesDoNotSplitTheVote(t *testing.T) {
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: 10 * time.Millisecond, Max: 10 * time.Millisecond})
	}
	cluster.world.RunFor(1500 * time.Millisecond)
	var deliveries []func()
	cluster.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, _ := replica.DecodeMessage(payload)
		isHeld := channel == transport.ChannelReplica && message.Raft.Type == raft.PreVote
		if isHeld {
			deliveries = append(deliveries, makeDelivery(cluster.nodes[from-1], cluster.nodes[to-1], payload))
		}
		return !isHeld
	})
	previous, _ := cluster.waitForLeader().findReplica(testShardID)
	cluster.listFollowers()[0].kill() // Any two candidates now split the vote.
	cluster.waitForLeader().kill()
	cluster.world.RunFor(90 * time.Millisecond)
	cluster.world.SetFilter(nil)
	for _, deliver := range deliveries {
		deliver()
	}
	current, _ := cluster.waitForLeader().findReplica(testShardID)
	require.Equal(t, previous.Term+1, current.Term)
}

// The leader's heartbeats are more frequent than these disks can finish an election.
func TestLeaderThatCannotReceiveDoesNotInterruptASlowElection(t *testing.T) {
	requireWriteGap(t, 10, 700*time.Millisecond, func(cluster *testCluster, _ int) time.Duration {
		for _, node := range cluster.nodes {
			node.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: 60 * time.Millisecond, Max: 60 * time.Millisecond})
		}
		return cluster.measureWriteGap(func() {
			for _, follower := range cluster.listFollowers() {
				cluster.world.SetBlocked(follower.id, cluster.waitForLeader().id, true)
			}
		})
	})
}
