package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// processChanges runs once per cycle for a replica that has new input.
func (replica *Replica) processChanges() {
	// Raft's output comes first, so that nothing is proposed on behalf of a leadership that has ended.
	replica.processReady()
	if replica.leadership == nil {
		return
	}
	if replica.hasProposal() || replica.leadership.confirmation.isRequested() {
		replica.choosePromptFollowers()
		replica.proposeBatch()
		replica.processReady()
	}
	if replica.leadership != nil {
		replica.advanceRejoin()
	}
	if replica.leadership != nil {
		replica.raiseUrgentIndex()
		replica.requestTick()
		replica.advanceMembership(replica.host.Loop.GetMonotonicTime())
	}
	if replica.leadership != nil {
		replica.startConfirmation()
	}
}

// processReady sends, stores and applies what Raft has produced.
func (replica *Replica) processReady() {
	if replica.isClosed || !replica.raft.HasReady() {
		return
	}
	ready := replica.raft.Ready()
	previousTerm := replica.hardState.Term
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		replica.hardState.Term, replica.hardState.Vote, replica.hardState.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	// A vote request that leaves before its term is durable can elect two leaders in one term.
	var afterSync []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgVote:
			afterSync = append(afterSync, message)
		case raftpb.MsgStorageAppend:
			responses := replica.deliverPreVotes(message.Responses)
			replica.labelVotes(responses)
			if afterSync == nil {
				afterSync = responses
			} else {
				afterSync = append(afterSync, responses...)
			}
		case raftpb.MsgStorageApply:
			replica.queueEntries(message.Entries)
		case raftpb.MsgSnap:
			replica.host.Listener.OnSnapshotNeeded(replica, identity.ReplicaID(message.GetTo()))
		case raftpb.MsgApp:
			replica.sendAppend(message)
		default:
			replica.sendRaftMessage(message)
		}
	}
	if ready.MustSync {
		lowestTimestamp, err := replica.recordEntries(ready.Entries)
		if err != nil {
			replica.host.Listener.OnStorageError(replica, err)
			return
		}
		replica.appendToLog(ready.Entries, lowestTimestamp)
	}
	if len(afterSync) > 0 {
		replica.host.Log.Sync(func() { replica.deliverResponses(afterSync) })
	}
	// This comes last, because its listeners may call back into the replica.
	if ready.SoftState != nil || replica.hardState.Term != previousTerm {
		replica.handleLeaderChange()
	}
}

// appendToLog writes entries and the hard state atomically. They are durable after the next sync.
func (replica *Replica) appendToLog(entries []*raftpb.Entry, lowestTimestamp hlc.Timestamp) {
	record := replica.getRejoinRecord()
	replica.hardState.IsVerified, replica.hardState.RejoinTimestamp = record.IsIntact, record.RejoinTimestamp
	replica.group.Append(entries, replica.hardState, lowestTimestamp)
}

// deliverPreVotes delivers the answers to PreVotes, and returns the other responses. Raft queues them
// for the next sync, which other shards' entries can make slow, but they promise nothing durable.
func (replica *Replica) deliverPreVotes(responses []*raftpb.Message) []*raftpb.Message {
	return slices.DeleteFunc(responses, func(response *raftpb.Message) bool {
		if response.GetType() != raftpb.MsgPreVoteResp {
			return false
		}
		if response.GetTo() == uint64(replica.id) {
			replica.host.Loop.Post(func() { replica.deliverResponses([]*raftpb.Message{response}) })
		} else {
			replica.sendRaftMessage(response)
		}
		return true
	})
}

func (replica *Replica) deliverResponses(messages []*raftpb.Message) {
	if replica.isClosed {
		return
	}
	for index, message := range messages {
		if message.GetTo() == uint64(replica.id) {
			replica.stepRaft(message)
		} else if index+1 == len(messages) || !isSuperseded(message, messages[index+1]) {
			replica.sendRaftMessage(message)
		}
	}
}

// isSuperseded reports whether next acknowledges everything that message does.
func isSuperseded(message, next *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && next.GetType() == raftpb.MsgAppResp && !message.GetReject() && !next.GetReject() &&
		message.GetTo() == next.GetTo() && message.GetTerm() == next.GetTerm() && message.GetIndex() <= next.GetIndex()
}

func (replica *Replica) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a replica that has left the configuration.
	_ = replica.raft.Step(message)
	replica.markChanged()
}

func (replica *Replica) sendRaftMessage(raftMessage *raftpb.Message) {
	if raftMessage.GetTo() == 0 { // The response to the heartbeat of handleApplied.
		return
	}
	message := Message{Kind: KindRaft, Index: replica.hardState.Commit, Raft: raftMessage}
	switch messageType := raftMessage.GetType(); {
	case messageType == raftpb.MsgVote && !replica.addressVoteRequest(&message):
		return
	case messageType == raftpb.MsgVoteResp:
		addressVote(&message)
	case messageType == raftpb.MsgAppResp && replica.isLazy && !raftMessage.GetReject():
		message.flags = flagLazy
	}
	replica.sendMessage(identity.ReplicaID(raftMessage.GetTo()), &message)
}

// sendMessage addresses message, adds the sender's status flags and sends it.
func (replica *Replica) sendMessage(to identity.ReplicaID, message *Message) {
	message.Shard, message.From, message.To = replica.shardID, replica.id, to
	message.flags |= replica.getStatusFlags()
	replica.host.SendMessage(message)
}

func (replica *Replica) getStatusFlags() (flags messageFlags) {
	if replica.rejoin.IsCurrent() {
		flags |= flagVerified
	}
	if replica.rejoin.IsIntact() {
		flags |= flagIntact
	} else if replica.hasLostData() {
		flags |= flagDataLoss
	}
	if replica.leadership != nil {
		flags |= flagLeader
	}
	if replica.host.isDiskFull {
		flags |= flagDiskFull
	}
	if replica.isLagging() {
		flags |= flagLagging
	}
	return flags
}

// broadcastMessage sends message to the shard's other replicas.
func (replica *Replica) broadcastMessage(message Message) {
	for _, peer := range replica.state.Descriptor.Replicas {
		if peer.GetReplicaID() != replica.id {
			replica.sendMessage(peer.GetReplicaID(), &message)
		}
	}
}

// HandleMessage processes a message that is addressed to this replica.
func (replica *Replica) HandleMessage(message *Message) {
	replica.host.RaiseFloor(message.Floor)
	if message.Kind == KindRemoved {
		replica.host.Listener.OnRemoved(replica)
		return
	}
	if replica.hasLeft(message.From) {
		// A corrupt replica sends only KindMissing, and keeps its tables until it learns of its removal.
		if message.Kind != KindErased {
			replica.sendMessage(message.From, &Message{Kind: KindRemoved})
		}
		return
	}
	switch message.Kind {
	case KindRaft:
		replica.handleRaftMessage(message)
		return
	case KindConfirmReply:
		replica.handleConfirmReply(message)
		return
	}
	// The handlers below read the term and the role, which must reflect every stepped message.
	if replica.queueMembership&replica.host.changedReplicas.membershipBit != 0 {
		replica.processReady()
	}
	if replica.isClosed {
		return
	}
	switch message.Kind {
	case KindConfirm:
		replica.handleConfirm(message)
	case KindTimestampRequest:
		replica.handleTimestampRequest(message)
	case KindLeaderQuery:
		replica.handleLeaderQuery(message)
	case KindNotLeader:
		replica.handleNotLeader(message)
	case KindProbe:
		replica.handleProbe(message)
	case KindProbeReply:
		replica.handleProbeReply(message)
	case KindAdmission:
		replica.handleAdmission(message)
	case KindTermRequest:
		replica.handleTermRequest(message)
	case KindNomination:
		replica.handleNomination(message)
	case KindApplied:
		replica.handleApplied(message)
	case KindErased:
		replica.handleErased(message)
	case KindCheckpointRequest:
		replica.RequestCheckpoint()
	case KindMissing:
		replica.handleMissing(message)
	}
}

func (replica *Replica) handleRaftMessage(message *Message) {
	switch messageType := message.Raft.GetType(); {
	case messageType == raftpb.MsgVote:
		replica.handleVoteRequest(message)
		return
	case messageType == raftpb.MsgVoteResp && !message.Raft.GetReject():
		replica.handleVote(message)
		return
	case !replica.acceptsRaftMessage(message):
		return
	}
	switch message.Raft.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		replica.recordFollowerResponse(message)
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		replica.isLazy = message.hasFlag(flagLazy)
		if !replica.observeLeaderMessage(message) {
			return
		}
	case raftpb.MsgPreVote:
		replica.observeCandidate(message)
	case raftpb.MsgPreVoteResp:
		if replica.election.hasYielded && !message.Raft.GetReject() {
			return
		}
	case raftpb.MsgTimeoutNow:
		if replica.acceptTransfer(message) {
			replica.runCampaignStep(func() { replica.stepRaft(message.Raft) })
		}
		return
	}
	replica.stepRaft(message.Raft)
}
