package replica

import (
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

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
	} else if replica.rejoin.hasLostData() {
		flags |= flagDataLoss
	}
	if replica.leadership != nil {
		flags |= flagLeader
	}
	flags |= replica.host.diskFlags
	if replica.lag.isLagging() {
		flags |= flagLagging
	}
	if replica.lag.hasRecentLag() {
		flags |= flagRecentLag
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
	case KindConfirmReply:
		replica.handleConfirmReply(message)
	case KindConfirm:
		replica.handleConfirm(message)
	case KindTimestampRequest:
		replica.reads.handleTimestampRequest(message)
	case KindLeaderQuery:
		replica.election.handleLeaderQuery(message)
	case KindNotLeader:
		replica.election.handleNotLeader(message)
	case KindProbe:
		replica.rejoin.handleProbe(message)
	case KindProbeReply:
		replica.rejoin.handleProbeReply(message)
	case KindAdmission:
		replica.rejoin.handleAdmission(message)
	case KindTermRequest:
		replica.rejoin.handleTermRequest(message)
	case KindNomination:
		replica.rejoin.handleNomination(message)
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
	switch replica.rejoin.checkRaftMessage(message); {
	case replica.isClosed:
		return
	case message.Raft.Type == raft.Vote:
		replica.rejoin.handleVoteRequest(message)
		return
	case message.Raft.Type == raft.VoteResponse && !message.Raft.IsRejected:
		replica.rejoin.handleVote(message)
		return
	case !replica.rejoin.acceptsRaftMessage(message):
		return
	}
	switch message.Raft.Type {
	case raft.AppendResponse, raft.HeartbeatResponse:
		if replica.leadership != nil {
			replica.leadership.recordFollowerResponse(message)
		}
	case raft.Append, raft.Heartbeat:
		if replica.isLazy = message.hasFlag(flagLazy); !replica.isLazy && len(message.Raft.Entries) > 0 {
			replica.host.recentLeaders.RecordRequest(message.From.GetNode(), replica.host.Loop.GetCycleTime())
		}
		if !replica.observeLeaderMessage(message) || replica.host.skipsAppend(message) {
			return
		}
	case raft.PreVote:
		replica.election.observeCandidate(&message.Raft)
	case raft.TimeoutNow:
		if !replica.election.acceptsTransfer() {
			return
		}
	}
	replica.stepRaft(&message.Raft)
}
