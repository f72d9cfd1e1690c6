package replica

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// sendToPeersAndLeader also reaches a leader that the descriptor lacks.
func (driver *rejoinDriver) sendToPeersAndLeader(message Message) {
	replica := driver.replica
	replica.broadcastMessage(message)
	if leader := driver.unlistedLeader; leader.GetSequence() >= replica.state.Descriptor.NextReplicaSequence {
		replica.sendMessage(leader, &message)
	}
}

// sendRejoinMessage encodes a message of the machine. Its boolean fields travel as the sender's status flags.
func (driver *rejoinDriver) sendRejoinMessage(to identity.ReplicaID, event rejoin.Event) {
	replica := driver.replica
	switch event := event.(type) {
	case rejoin.Probe:
		driver.sendToPeersAndLeader(Message{
			Kind: KindProbe, senderIncarnation: event.Incarnation, Index: event.AdmissionIndex, Timestamp: event.Record.RejoinTimestamp,
			Round: uint64(event.KnownRejoin),
		})
	case rejoin.ProbeReply:
		status := event.Status
		payload, _ := (&shardpb.Membership{Shard: status.LoggedDescriptor, Rejoins: replica.loggedRejoins}).MarshalVT() // It never fails.
		replica.sendMessage(to, &Message{
			Kind: KindProbeReply, senderIncarnation: status.Incarnation, receiverIncarnation: event.Receiver, Term: status.Term,
			Index: status.LastEntry.Index, LogTerm: status.LastEntry.Term, Timestamp: status.Record.RejoinTimestamp, Payload: payload,
			Generation: status.Generation,
		})
	case rejoin.Admission:
		follower := replica.leadership.findFollower(to)
		if follower == nil {
			return // It has left the shard since its probe.
		}
		// A truncated entry has term zero here. Raft then sends a snapshot whatever the follower holds.
		matchTerm := replica.group.GetTerm(follower.MatchIndex)
		replica.sendMessage(to, &Message{
			Kind: KindAdmission, receiverIncarnation: event.Receiver, Term: event.Term, Index: event.Index,
			MatchIndex: follower.MatchIndex, LogTerm: matchTerm, Timestamp: event.Timestamp,
		})
		replica.leadership.sendHeartbeat(to)
	case rejoin.Nomination:
		if driver.probes.hasNominated {
			return
		}
		driver.probes.hasNominated = true
		replica.sendMessage(to, &Message{Kind: KindNomination, Term: event.HighestTerm, Payload: rejoin.EncodeParticipants(event.Participants)})
	}
}

func (message *Message) getRejoinRecord() rejoin.Record {
	return rejoin.Record{IsIntact: message.hasFlag(flagIntact), RejoinTimestamp: message.Timestamp}
}

func (driver *rejoinDriver) handleProbe(message *Message) {
	if follower := driver.replica.leadership.findFollower(message.From); follower != nil && message.Index == 0 {
		follower.isVerified = false
		driver.replica.markChanged()
	}
	driver.stepRejoin(rejoin.Probe{
		From: message.From, Incarnation: message.senderIncarnation, Record: message.getRejoinRecord(),
		AdmissionIndex: message.Index, IsLeader: message.hasFlag(flagLeader), KnownRejoin: hlc.Timestamp(message.Round),
	})
}

func (driver *rejoinDriver) handleProbeReply(message *Message) {
	var membership shardpb.Membership
	if err := membership.UnmarshalVT(message.Payload); err != nil {
		driver.replica.logger.Warn("ignoring a malformed probe reply", "node", message.From.GetNode(), "error", err)
		return
	}
	driver.stepRejoin(rejoin.ProbeReply{Receiver: message.receiverIncarnation, Status: rejoin.Status{
		ID: message.From, Incarnation: message.senderIncarnation, Record: message.getRejoinRecord(),
		IsCurrent: message.hasFlag(flagVerified), IsLeader: message.hasFlag(flagLeader), HasLostData: message.hasFlag(flagDataLoss),
		Term: message.Term, LastEntry: rejoin.Position{Term: message.LogTerm, Index: message.Index},
		LoggedDescriptor: membership.Shard, LoggedRejoins: shard.Rejoins(membership.Rejoins), Generation: message.Generation,
	}})
}

func (driver *rejoinDriver) handleAdmission(message *Message) {
	actualTerm := driver.replica.group.GetTerm(message.MatchIndex)
	driver.stepRejoin(rejoin.Admission{
		From: message.From, Receiver: message.receiverIncarnation, Term: message.Term, Index: message.Index, Timestamp: message.Timestamp,
		HasLostEntries: message.LogTerm != 0 && message.MatchIndex > driver.replica.raft.GetCommitIndex() && actualTerm != message.LogTerm,
	})
}

func (driver *rejoinDriver) handleNomination(message *Message) {
	switch participants, err := rejoin.DecodeParticipants(message.Payload); {
	case err != nil:
		driver.replica.logger.Warn("ignoring a malformed nomination", "node", message.From.GetNode(), "error", err)
	case driver.IsCurrent() && driver.replica.election.hasLiveLeader():
		// The nomination or the leader is outdated. A recovery election would make the shard depend on every voter.
		driver.replica.QueryLeader()
	case driver.canStartRecovery():
		driver.stepRejoin(rejoin.Nomination{
			HighestTerm: message.Term, Participants: participants, NextIncarnation: driver.replica.host.drawIncarnation(),
		})
	}
}
