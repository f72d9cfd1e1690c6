package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/transport"
)

// replicaMessageFilter drops or delays a replica message. Later messages overtake a delayed one.
type replicaMessageFilter func(from, to *testNode, message *replica.Message, payload []byte) (delay time.Duration, isDelivered bool)

func (cluster *testCluster) filterReplicaMessages(filter replicaMessageFilter) {
	cluster.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		conditions, isDelivered := simenv.DefaultConditions, true
		if message, err := replica.DecodeMessage(payload); channel == transport.ChannelReplica && err == nil {
			var delay time.Duration
			if delay, isDelivered = filter(cluster.nodes[from-1], cluster.nodes[to-1], &message, payload); delay > 0 {
				conditions = simenv.Conditions{Latency: simenv.Latency{Min: delay, Max: delay}, ReorderProbability: 1}
			}
		}
		cluster.world.SetLinkConditions(from, to, conditions)
		return isDelivered
	})
}

// makeDelivery returns a function that delivers a withheld message. The sender's process must not restart before the call.
func makeDelivery(from, to *testNode, payload []byte) func() {
	process, network, copied := from.process, from.store.options.Transport, bytes.Clone(payload)
	return func() { process.Post(func() { network.Send(to.id, transport.ChannelReplica, copied) }) }
}

// connectGroups blocks every link whose two nodes share no group.
func (cluster *testCluster) connectGroups(groups ...[]*testNode) {
	for _, from := range cluster.nodes {
		for _, to := range cluster.nodes {
			cluster.world.SetBlocked(from.id, to.id, !slices.ContainsFunc(groups, func(group []*testNode) bool {
				return slices.Contains(group, from) && slices.Contains(group, to)
			}))
		}
	}
}

func (cluster *testCluster) copyDisks() map[*testNode]*memfs.FS {
	copies := map[*testNode]*memfs.FS{}
	for _, node := range cluster.nodes {
		copies[node] = node.fileSystem.Clone()
	}
	return copies
}

// restoreDisks reboots each of nodes on its disk in copies.
func (cluster *testCluster) restoreDisks(copies map[*testNode]*memfs.FS, nodes ...*testNode) {
	for _, node := range nodes {
		node.cutPower()
		node.fileSystem = copies[node].Clone()
		cluster.startNode(node)
	}
}

func (cluster *testCluster) transferLeadership(leader, target *testNode) {
	leader.process.Post(func() { require.Nil(cluster.t, leader.store.TransferLeader(testShardID, target.id)) })
}

// requireNoStaleRead reads key on every node for at least 3 s, and then on the healed network.
// Each successful read must return expected.
func (cluster *testCluster) requireNoStaleRead(key, expected string) {
	cluster.t.Helper()
	for range 30 {
		cluster.world.RunFor(100 * time.Millisecond)
		for _, node := range cluster.nodes {
			if response := cluster.sendRequest(node, makeGet(key, 0), 20*time.Millisecond); response.GetGet() != nil {
				require.Equal(cluster.t, expected, string(response.Get.GetRow().GetValue()), "latest read of key %q on node %d", key, node.id)
			}
		}
	}
	cluster.world.SetFilter(nil)
	cluster.world.Heal()
	cluster.world.RunFor(10 * time.Second)
	require.Equal(cluster.t, expected, cluster.get(key))
}

// One old disk. A recovery candidate returns with a shorter log, repeats the term, and receives the votes for its longer log.
func TestRecoveryElectionIgnoresVotesForAnEarlierIncarnation(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()
	cluster.put("first", "acknowledged")
	var candidate *testNode
	requests := map[*testNode][]func(){}
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, payload []byte) (time.Duration, bool) {
		if message.Kind == replica.KindNomination {
			requests[to] = append(requests[to], makeDelivery(from, to, payload))
			return 0, len(requests[to]) == 1
		}
		if message.Raft.Type == raft.VoteResponse {
			candidate = to
			return 100 * time.Millisecond, true
		}
		return 0, true
	})
	for _, node := range cluster.nodes {
		node.cutPower()
	}
	cluster.startNodes()
	cluster.waitUntil("a recovery vote", 5*time.Second, func() bool { return candidate != nil })
	cluster.world.RunFor(30 * time.Millisecond)

	cluster.filterReplicaMessages(func(_, _ *testNode, _ *replica.Message, _ []byte) (time.Duration, bool) { return 0, true })
	cluster.restoreDisks(copies, candidate)
	require.Greater(t, len(requests[candidate]), 1)
	requests[candidate][1]()
	cluster.requireNoStaleRead("first", "acknowledged")
}

// Two old disks, and no recovery election. A candidate and its one voter return on old disks and rejoin
// in the old term. The candidate then repeats its term, and receives the vote that the voter has forgotten.
func TestOrdinaryElectionIgnoresVoteForAnEarlierIncarnation(t *testing.T) {
	const voteDelay = 3 * time.Second
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		node.store.Erasure.SetPolicy(cluster.makeGCPolicy(time.Hour, 2*time.Hour)) // The log must not grow while the shard is idle.
	}
	cluster.world.RunFor(time.Second)
	leader, followers := cluster.waitForLeader(), cluster.listFollowers()
	candidate, restoredVoter, secondVoter, follower := followers[0], followers[1], followers[2], followers[3]
	copies := cluster.copyDisks()

	var voteArrivalTime time.Duration
	reachableVoter := restoredVoter
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, _ []byte) (time.Duration, bool) {
		switch message.Raft.Type {
		case raft.Vote:
			if from == candidate && reachableVoter != nil {
				minority := []*testNode{candidate, reachableVoter}
				majority := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return slices.Contains(minority, node) })
				cluster.connectGroups(minority, majority)
				reachableVoter = nil
			}
		case raft.VoteResponse:
			if from == restoredVoter && voteArrivalTime == 0 {
				voteArrivalTime = cluster.world.GetMonotonicTime() + voteDelay
				return voteDelay, true
			}
		}
		return 0, true
	})
	cluster.transferLeadership(leader, candidate)
	cluster.waitUntil("the first vote", time.Second, func() bool { return voteArrivalTime != 0 })

	// The candidate must not see the voter's new boot, or its transport drops the delayed vote.
	cluster.connectGroups([]*testNode{leader, secondVoter, follower, candidate}, []*testNode{leader, secondVoter, follower, restoredVoter})
	cluster.restoreDisks(copies, candidate, restoredVoter)
	cluster.waitUntil("both rejoins", 2*time.Second, func() bool { return candidate.isVerified() && restoredVoter.isVerified() })

	cluster.world.RunFor(voteArrivalTime - 30*time.Millisecond - cluster.world.GetMonotonicTime())
	reachableVoter = secondVoter
	cluster.transferLeadership(leader, candidate)
	cluster.world.RunFor(100 * time.Millisecond)
	write := cluster.makePut("first", "acknowledged")
	cluster.waitUntil("the write on the majority's side", 5*time.Second, func() bool {
		return slices.ContainsFunc([]*testNode{leader, restoredVoter, follower}, func(node *testNode) bool {
			return cluster.sendRequest(node, write, time.Second).GetWrite() != nil
		})
	})

	cluster.connectGroups([]*testNode{candidate, secondVoter, follower})
	cluster.requireNoStaleRead("first", "acknowledged")
}

// Three old disks in turn, and never more than two before their replicas have rejoined. A recovery
// candidate is cut off, and its delayed requests collect votes from processes that started after them.
func TestRecoveryElectionIgnoresVotesOfLaterIncarnations(t *testing.T) {
	cluster := startTestCluster(t, 5)
	copies := cluster.copyDisks()

	// Slow votes after a power loss cause a second request for a recovery election, which is withheld.
	var candidate *testNode
	var deliverRecoveryRequest func()
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, payload []byte) (time.Duration, bool) {
		if message.Kind == replica.KindNomination && to == candidate {
			deliverRecoveryRequest = makeDelivery(from, to, payload)
			return 0, false
		}
		if message.Raft.Type == raft.VoteResponse {
			candidate = to
			return 400 * time.Millisecond, true
		}
		return 0, true
	})
	cluster.restartNodes((*testNode).cutPower, cluster.nodes...)
	require.NotNil(t, deliverRecoveryRequest)
	voters := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == candidate })
	cluster.connectGroups()
	cluster.waitUntil("the end of the leadership", 5*time.Second, func() bool { return cluster.findLeader(testShardID) == nil })

	deliverVoteRequest, areVotersConnected := map[*testNode]func(){}, false
	cluster.filterReplicaMessages(func(from, to *testNode, message *replica.Message, payload []byte) (time.Duration, bool) {
		messageType := message.Raft.Type
		switch {
		case from != candidate && to != candidate:
			return 0, areVotersConnected
		case messageType == raft.Vote && from == candidate && deliverVoteRequest[to] == nil:
			deliverVoteRequest[to] = makeDelivery(from, to, payload)
			return 0, false
		}
		return 0, messageType == raft.Vote && from == candidate || messageType == raft.VoteResponse ||
			message.Kind == replica.KindNomination && len(deliverVoteRequest) == 0
	})
	cluster.connectGroups(cluster.nodes)
	deliverRecoveryRequest()
	cluster.world.RunFor(100 * time.Millisecond)
	requestVotes := func(nodes ...*testNode) {
		for _, node := range nodes {
			if deliver := deliverVoteRequest[node]; deliver != nil {
				deliver()
			}
		}
		cluster.world.RunFor(50 * time.Millisecond)
	}

	requestVotes(voters[0])
	areVotersConnected = true
	cluster.waitUntil("the rejoin of the first voter", 20*time.Second, voters[0].isVerified)
	cluster.put("first", "acknowledged")

	areVotersConnected = false
	cluster.restoreDisks(copies, voters[1])
	requestVotes(voters[1])
	areVotersConnected = true
	cluster.waitUntil("the rejoin of the second voter", 20*time.Second, voters[1].isVerified)

	cluster.connectGroups([]*testNode{candidate, voters[2], voters[3]})
	cluster.restoreDisks(copies, voters[2], voters[3])
	requestVotes(voters[2], voters[3])
	cluster.world.SetFilter(nil)
	cluster.requireNoStaleRead("first", "acknowledged")
}
