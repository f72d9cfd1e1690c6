package readindex

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// The model runs this package on a local node, which serves the reads, and on up to three peers. Raft and the
// rejoin protocol are reduced to what they guarantee: a term commits only with the votes of a quorum of Current
// replicas, and a replica that becomes Current has reached the last committed term and has voided the votes that it forgot.
// A message stays in the network forever, so it may arrive never, late or many times.
const (
	peerCount  = 3
	localIndex = peerCount
)

// rule is a part of the protocol that a search can remove.
type rule string

const (
	ruleNewRound       rule = "a round starts after its reads arrive"
	ruleRoundBoot      rule = "a round names the leader's boot"
	ruleEpochBoot      rule = "an epoch names the follower's boot"
	ruleMatchingEpoch  rule = "a node reply counts only in the epoch of the grant"
	ruleRevokeOnTerm   rule = "a later term ends the epoch"
	ruleRevokeOnClose  rule = "a replica that closes or stops being Current ends the epoch"
	ruleCurrent        rule = "only a Current replica confirms"
	ruleNoLaterTerm    rule = "a replica in a later term does not confirm"
	ruleNoInheritance  rule = "a child inherits no grant"
	ruleBothMajorities rule = "a joint configuration needs both majorities"
)

// budget bounds the steps of each type.
type budget struct{ reads, elections, localRestarts, peerRestarts, closes, splits, moveSteps uint8 }

type modelReplica struct {
	term                        uint8
	exists, isCurrent, hasVoted bool
	grant                       Grant
}

type modelShard struct {
	// leaderTerm is the term in which the local node believes that it leads, or zero.
	committedTerm, leaderTerm uint8
	// The stages index moveStages. The local node may not have applied the last committed one.
	committedStage, appliedStage uint8
	// staleRound is the first round with a read that arrived after a later term had committed, or zero.
	staleRound uint8
	replicas   [peerCount]modelReplica
	followers  [peerCount]Follower
}

type modelMessage struct {
	request    Request
	isReply    bool
	peer       int
	shardIndex int
	term       uint8
	Reply
}

type modelState struct {
	remaining budget
	nodes     [peerCount + 1]Node
	peers     [peerCount]Peer
	shards    [2]modelShard
	// network is a set of indexes in model.messages.
	network [8]uint64
}

// moveStages replace peer 0 with peer 2.
var moveStages = [...]*pb.ShardDescriptor{
	makeDescriptor(pb.ReplicaRole_REPLICA_ROLE_VOTER, pb.ReplicaRole_REPLICA_ROLE_LEARNER),
	makeDescriptor(pb.ReplicaRole_REPLICA_ROLE_OUTGOING, pb.ReplicaRole_REPLICA_ROLE_INCOMING),
	makeDescriptor(pb.ReplicaRole_REPLICA_ROLE_LEARNER, pb.ReplicaRole_REPLICA_ROLE_VOTER),
}

func makeDescriptor(firstRole, lastRole pb.ReplicaRole) *pb.ShardDescriptor {
	const voter = pb.ReplicaRole_REPLICA_ROLE_VOTER
	return &pb.ShardDescriptor{Replicas: []*pb.ReplicaDescriptor{
		{Id: 0, Role: firstRole}, {Id: 1, Role: voter}, {Id: 2, Role: lastRole}, {Id: localIndex, Role: voter},
	}}
}

type model struct {
	// Only the first reachableCount peers exchange messages with the local node. The others vote for every candidate.
	reachableCount int
	removedRule    rule
	messages       []modelMessage
	messageIndexes map[modelMessage]int
}

// step describes a transition. message is nil unless it is a delivery.
type step struct {
	name             string
	shardIndex, peer int
	message          *modelMessage
}

func makeInitialState(remaining budget) modelState {
	state := modelState{remaining: remaining}
	for index := range state.nodes {
		state.nodes[index] = NewNode(1)
	}
	state.shards[0] = modelShard{committedTerm: 1, leaderTerm: 1}
	for peer := range peerCount {
		state.shards[0].replicas[peer] = modelReplica{term: 1, exists: true, isCurrent: true}
	}
	return state
}

func (model *model) sendMessage(state *modelState, message modelMessage) {
	index, exists := model.messageIndexes[message]
	if !exists {
		index = len(model.messages)
		model.messages, model.messageIndexes[message] = append(model.messages, message), index
	}
	state.network[index/64] |= 1 << (index % 64)
}

func (model *model) hasStaleRead(state *modelState) bool {
	for index := range state.shards {
		shard := &state.shards[index]
		stage := shard.appliedStage
		if model.removedRule == ruleBothMajorities && stage == 1 {
			stage = 0
		}
		if shard.staleRound != 0 && moveStages[stage].HasQuorum(func(id identity.ReplicaID) bool {
			return id == localIndex || shard.followers[id].HasConfirmed(&state.peers[id], uint64(shard.staleRound))
		}) {
			return true
		}
	}
	return false
}

func (model *model) startRead(state *modelState, shardIndex int) {
	shard, local := &state.shards[shardIndex], &state.nodes[localIndex]
	state.remaining.reads--
	if model.removedRule != ruleNewRound || local.GetRound().Number == 0 {
		local.StartRound()
	}
	round := local.GetRound()
	if shard.committedTerm > shard.leaderTerm && shard.staleRound == 0 {
		shard.staleRound = uint8(round.Number)
	}
	// Both requests include every choice of TakeRequest, every retry, and the node requests of other shards.
	for peer := range model.reachableCount {
		model.sendMessage(state, modelMessage{request: NodeRequest, peer: peer, Reply: Reply{Round: round}})
		model.sendMessage(state, modelMessage{ShardRequest, false, peer, shardIndex, shard.leaderTerm, Reply{Round: round}})
	}
}

func (model *model) deliverRequest(state *modelState, message modelMessage) {
	node, replica := &state.nodes[message.peer], &state.shards[message.shardIndex].replicas[message.peer]
	if message.request == NodeRequest {
		message.Reply, message.isReply = node.AnswerNodeRequest(message.Round), true
	} else if replica.exists {
		replicaState := ReplicaState{uint64(replica.term), replica.isCurrent || model.removedRule == ruleCurrent}
		if model.removedRule == ruleNoLaterTerm {
			replicaState.Term = 0
		}
		message.Reply, message.isReply = node.AnswerShardRequest(&replica.grant, replicaState, uint64(message.term), message.Round)
	}
	if message.isReply {
		model.sendMessage(state, message)
	}
}

func (model *model) deliverReply(state *modelState, message modelMessage) {
	local, peer, shard := &state.nodes[localIndex], &state.peers[message.peer], &state.shards[message.shardIndex]
	switch model.removedRule {
	case ruleRoundBoot:
		message.Round.Boot = local.GetRound().Boot
	case ruleEpochBoot:
		message.Epoch.Boot = 1
	case ruleMatchingEpoch:
		message.Epoch.Number = 1
	}
	if message.request == NodeRequest {
		local.RecordNodeReply(peer, message.Reply)
	} else if shard.leaderTerm != 0 {
		local.RecordShardReply(peer, &shard.followers[message.peer], uint64(shard.leaderTerm), uint64(message.term), message.Reply)
	}
}

func (model *model) raiseTerm(state *modelState, shardIndex, peer int, term uint8) {
	replica := &state.shards[shardIndex].replicas[peer]
	if replica.term = max(replica.term, term); model.removedRule != ruleRevokeOnTerm {
		state.nodes[peer].ObserveReplica(replica.grant, ReplicaState{uint64(replica.term), replica.isCurrent})
	}
}

// reopenReplica replaces the replica with one that is not Current. A vote that it has sent stays in flight.
func reopenReplica(replica *modelReplica, hasOldDisk bool) {
	if replica.isCurrent, replica.grant = false, (Grant{}); hasOldDisk {
		replica.term = 0
	}
}

func (model *model) canElect(shard *modelShard, hasLocalVote bool) bool {
	hasVoted := func(id identity.ReplicaID) bool {
		if id == localIndex {
			return hasLocalVote
		}
		return int(id) >= model.reachableCount || shard.replicas[id].hasVoted
	}
	return moveStages[shard.committedStage].HasQuorum(hasVoted) || moveStages[max(shard.committedStage, 1)-1].HasQuorum(hasVoted)
}

func (shard *modelShard) voidVotes() {
	for peer := range shard.replicas {
		shard.replicas[peer].hasVoted = false
	}
}

func (shard *modelShard) setLeaderTerm(term uint8) {
	shard.leaderTerm, shard.staleRound, shard.followers = term, 0, [peerCount]Follower{}
}

// stepVisitor receives a step and its effect on a copy of the state, if the step is enabled.
type stepVisitor = func(description step, isEnabled bool, apply func(*modelState))

func (model *model) visitSteps(state *modelState, visit stepVisitor) {
	for index, message := range model.messages {
		visit(step{name: "deliver", message: &model.messages[index]}, state.network[index/64]&(1<<(index%64)) != 0, func(next *modelState) {
			if message.isReply {
				model.deliverReply(next, message)
			} else {
				model.deliverRequest(next, message)
			}
		})
	}
	visit(step{name: "restart the local node"}, state.remaining.localRestarts > 0, func(next *modelState) {
		next.remaining.localRestarts--
		next.nodes[localIndex], next.peers = NewNode(state.nodes[localIndex].round.Boot+1), [peerCount]Peer{}
		next.shards[0].setLeaderTerm(0)
		next.shards[1].setLeaderTerm(0)
	})
	visit(step{name: "split, and lead the child"}, state.remaining.splits > 0 && state.shards[0].leaderTerm != 0, func(next *modelState) {
		next.remaining.splits--
		stage := state.shards[0].appliedStage
		next.shards[1] = modelShard{committedTerm: 1, leaderTerm: 1, committedStage: stage, appliedStage: stage}
		if model.removedRule == ruleNoInheritance {
			next.shards[1].followers = state.shards[0].followers
		}
	})
	for peer := range model.reachableCount {
		for disk, name := range [...]string{"restart", "restart with an old disk"} {
			visit(step{name: name, peer: peer}, state.remaining.peerRestarts > 0, func(next *modelState) {
				next.remaining.peerRestarts--
				next.nodes[peer] = NewNode(state.nodes[peer].epoch.Boot + 1)
				reopenReplica(&next.shards[0].replicas[peer], disk == 1)
				reopenReplica(&next.shards[1].replicas[peer], disk == 1)
			})
		}
	}
	for shardIndex := range state.shards {
		if state.shards[shardIndex].committedTerm != 0 {
			model.visitShardSteps(state, shardIndex, visit)
			for peer := range model.reachableCount {
				model.visitReplicaSteps(state, shardIndex, peer, visit)
			}
		}
	}
}

func (model *model) visitShardSteps(state *modelState, shardIndex int, visit stepVisitor) {
	shard, remaining := &state.shards[shardIndex], state.remaining
	describe := func(name string) step { return step{name: name, shardIndex: shardIndex} }
	commitTerm := func(next *modelState) {
		next.remaining.elections--
		next.shards[shardIndex].committedTerm++
		next.shards[shardIndex].voidVotes()
	}
	visit(describe("read"), remaining.reads > 0 && shard.leaderTerm != 0, func(next *modelState) { model.startRead(next, shardIndex) })
	// A read after a local restart needs two elections to be stale, so they are reserved.
	hasElection := remaining.elections > 2*remaining.localRestarts
	visit(describe("elect a peer"), hasElection && model.canElect(shard, shard.leaderTerm == 0), commitTerm)
	visit(describe("elect the local node"), hasElection && model.canElect(shard, true), func(next *modelState) {
		commitTerm(next)
		next.shards[shardIndex].setLeaderTerm(shard.committedTerm + 1)
	})
	isApplied := shard.appliedStage == shard.committedStage
	canMove := remaining.moveSteps > 0 && isApplied && shard.leaderTerm == shard.committedTerm
	visit(describe("commit a step of the move"), canMove, func(next *modelState) {
		next.remaining.moveSteps--
		next.shards[shardIndex].committedStage++
	})
	visit(describe("apply a step of the move"), !isApplied, func(next *modelState) { next.shards[shardIndex].appliedStage++ })
}

func (model *model) visitReplicaSteps(state *modelState, shardIndex, peer int, visit stepVisitor) {
	shard := &state.shards[shardIndex]
	replica := &shard.replicas[peer]
	describe := func(name string) step { return step{name: name, shardIndex: shardIndex, peer: peer} }
	visit(describe("apply the split"), !replica.exists, func(next *modelState) {
		next.shards[shardIndex].replicas[peer] = modelReplica{exists: true, isCurrent: state.shards[0].replicas[peer].isCurrent}
	})
	canVote := state.remaining.elections > 0 && replica.isCurrent && replica.term <= shard.committedTerm
	visit(describe("vote"), canVote, func(next *modelState) {
		model.raiseTerm(next, shardIndex, peer, shard.committedTerm+1)
		next.shards[shardIndex].replicas[peer].hasVoted = true
	})
	visit(describe("learn the term"), replica.exists && replica.term < shard.committedTerm, func(next *modelState) {
		model.raiseTerm(next, shardIndex, peer, shard.committedTerm)
	})
	visit(describe("close, and lose the log"), state.remaining.closes > 0 && replica.exists, func(next *modelState) {
		if next.remaining.closes--; model.removedRule != ruleRevokeOnClose {
			next.nodes[peer].ObserveReplica(replica.grant, ReplicaState{Term: uint64(replica.term)})
		}
		reopenReplica(&next.shards[shardIndex].replicas[peer], true)
	})
	visit(describe("become Current"), replica.exists && !replica.isCurrent, func(next *modelState) {
		if replica.hasVoted && replica.term <= shard.committedTerm {
			next.shards[shardIndex].voidVotes()
		}
		next.shards[shardIndex].replicas[peer].isCurrent = true
		model.raiseTerm(next, shardIndex, peer, shard.committedTerm)
	})
}
