package replica

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// An election can depend on state that only a leader would send. A voter has no replica, because a
// snapshot of the parent skipped the split or its tables were corrupt. Or the voters disagree on
// who votes, because some do not know that a membership change was committed. Applied state is
// committed whoever holds it, so replicas that have no leader pass it to each other.

// catchUpDelay is how long a replica is without a leader before it exchanges state with its peers.
const catchUpDelay = 400 * time.Millisecond

// HasLeader reports whether the replica leads, or knows who does.
func (replica *Replica) HasLeader() bool { return replica.leaderID != 0 }

func (elector *elector) isLongWithoutLeader() bool {
	return !elector.replica.HasLeader() && elector.replica.host.Loop.GetMonotonicTime()-elector.leaderChangeTime >= catchUpDelay
}

// OfferCatchUp tells the peers of a replica without a leader what it has applied. Call it periodically.
func (replica *Replica) OfferCatchUp() {
	if replica.election.isLongWithoutLeader() {
		replica.broadcastMessage(replica.makeAppliedMessage(0))
	}
}

func (replica *Replica) makeAppliedMessage(flags messageFlags) Message {
	state := replica.state
	return Message{
		Kind: KindApplied, flags: flags, Generation: state.Descriptor.Generation, Index: state.AppliedIndex, LogTerm: state.AppliedTerm,
		Timestamp: state.HighestTimestamp,
	}
}

// IsBetweenLeaderAnd reports whether this follower reaches both its leader and node, while the leader does not reach node.
func (replica *Replica) IsBetweenLeaderAnd(node identity.NodeID) bool {
	monitor, nodes := replica.host.Liveness, []identity.NodeID{node}
	return !replica.isClosed && replica.HasLeader() && replica.isLive(replica.leaderID) &&
		monitor.CountUnreached(replica.host.Node, nodes) < monitor.CountUnreached(replica.leaderID.GetNode(), nodes)
}

// handleApplied brings the replica with the older descriptor up to the other's applied index.
func (replica *Replica) handleApplied(message *Message) {
	generation := replica.state.Descriptor.Generation
	if replica.IsBetweenLeaderAnd(message.From.GetNode()) {
		replica.host.Listener.OnPeerCutOff(replica, message.From, message.Timestamp)
	}
	switch {
	case message.Generation == generation:
	case replica.HasLeader():
		replica.QueryLeader() // The sender has none, so this replica's may have stopped leading.
	case message.Generation < generation && message.hasFlag(flagNeedsSnapshot):
		replica.host.Listener.OnSnapshotNeeded(replica, message.From)
	case message.Generation < generation:
		replica.sendMessage(message.From, new(replica.makeAppliedMessage(0)))
	case message.Index <= replica.raft.GetCommitIndex():
	case !replica.commitMatchingLog(message.Index, message.LogTerm):
		replica.sendMessage(message.From, new(replica.makeAppliedMessage(flagNeedsSnapshot)))
	}
}

// commitMatchingLog commits the log up to an entry that a peer has applied, and reports whether that changed anything.
func (replica *Replica) commitMatchingLog(index, term uint64) bool {
	isCommitted := replica.raft.CommitEntry(index, term)
	if isCommitted {
		replica.host.stats.PeerCommits++
		replica.markChanged()
	}
	return isCommitted
}

// handleErased ends the joint configuration early if its outgoing voter no longer exists. That
// proves the end to be committed, even if no other replica remembers the commit.
func (replica *Replica) handleErased(message *Message) {
	peer := replica.state.Descriptor.FindReplica(message.From.GetNode())
	if peer.GetReplicaID() == message.From && peer.Role == roleOutgoing && replica.earlyDescriptor == nil && replica.leadership == nil {
		replica.host.stats.EarlyConfigurations++
		replica.earlyDescriptor = &pb.ShardDescriptor{Replicas: listReplicasAfterJoint(replica.state.Descriptor)}
		replica.raft.SetConfiguration(listMembers(replica.earlyDescriptor))
	}
	if message.From == replica.leaderID {
		replica.election.forgetLeader()
	}
}
