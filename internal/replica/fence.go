package replica

import (
	"math/rand/v2"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
	"github.com/wilvane/tidemark/internal/shard"
)

// floorQueryTimeout is the least time that a leader, or an election, gets to answer QueryLeaderFloor.
const floorQueryTimeout = 40 * time.Millisecond

// fenceState is what a replica knows about the timestamps that its leader can still assign.
type fenceState struct {
	// The leader of leaderTerm stamps above leaderFloor.
	leaderTerm  uint64
	leaderFloor hlc.Timestamp
	// Since queryTime, the replica has asked the leader of queryTerm to confirm queriedFloor.
	queryTerm    uint64
	queriedFloor hlc.Timestamp
	queryTime    time.Duration
	// rejoinIndex and rejoinTerm identify the last entry with a rejoin that the replica has logged.
	rejoinIndex, rejoinTerm uint64
	// minCutoff is at or above each timestamp that RaiseMinCutoff has had on this node, in any process.
	minCutoff hlc.Timestamp
}

// recordLeaderFloor notes that the leader of term has logged timestamp, or has it as its floor.
func (fence *fenceState) recordLeaderFloor(term uint64, timestamp hlc.Timestamp) {
	if term > fence.leaderTerm || term == fence.leaderTerm && timestamp > fence.leaderFloor {
		fence.leaderTerm, fence.leaderFloor = term, timestamp
	}
}

// computeRejoinChecksum sums the timestamps of the applied rejoins, which each later one exceeds. Two leaders can
// give uncommitted rejoins one timestamp, so an unapplied rejoin counts by a hash of its position.
func (fence *fenceState) computeRejoinChecksum(applied *shard.State) (checksum uint64) {
	if fence.rejoinIndex > applied.AppliedIndex {
		checksum = rand.NewPCG(fence.rejoinTerm, fence.rejoinIndex).Uint64()
	}
	for _, record := range applied.Rejoins {
		checksum += record.Timestamp
	}
	return checksum
}

// VoterStatus is what a replica contributes to a cutoff.
type VoterStatus struct {
	// MinGeneration is that of the oldest descriptor in whose quorum the replica may count. The quorums
	// of two consecutive generations intersect, so its log may be one change ahead of that descriptor.
	MinGeneration uint64
	// CoversChildren is set if no shard that the replica has yet to split off has run on its node.
	CoversChildren bool
	Term           uint64
	// LeaderFloor is below every write that is sent from now on and commits with a term up to Term.
	LeaderFloor hlc.Timestamp
	// LastIndex and LastTerm identify the last entry of the log.
	LastIndex, LastTerm uint64
	// IsVoter is set if the applied descriptor lets the replica campaign.
	IsVoter bool
	// RejoinChecksum changes when the replica logs a rejoin of any replica.
	RejoinChecksum uint64
	// Own has the replica's incarnation and the timestamp of its last applied Rejoin. Rejoins are those of its log.
	Own     rejoin.Rejoin
	Rejoins shard.Rejoins
}

// GetVoterStatus returns false if the replica may have forgotten entries that it acknowledged.
func (replica *Replica) GetVoterStatus() (VoterStatus, bool) {
	if replica.isClosed || !replica.rejoin.IsCurrent() || replica.isExcludedFromPolls() {
		return VoterStatus{}, false
	}
	generation := replica.state.Descriptor.Generation
	status := VoterStatus{
		MinGeneration:  generation + uint64(len(replica.descriptorChangeIndexes)),
		CoversChildren: replica.rejoin.IsCurrentAfterSplit(generation + 1),
		Term:           replica.raft.GetTerm(),
		LeaderFloor:    replica.getLeaderFloor(),
		IsVoter:        replica.state.Descriptor.FindReplica(replica.host.Node).IsVoter(),
	}
	status.LastIndex, status.LastTerm = replica.raft.GetLastIndex(), replica.raft.GetLastTerm()
	status.RejoinChecksum = replica.fence.computeRejoinChecksum(replica.state)
	status.Own = rejoin.Rejoin{Timestamp: replica.rejoin.getRejoinRecord().RejoinTimestamp, Incarnation: replica.rejoin.GetIncarnation()}
	status.Rejoins = replica.loggedRejoins
	if status.CoversChildren {
		status.MinGeneration = max(status.MinGeneration-1, generation)
	}
	return status, true
}

// GetTermChecksum returns a checksum of the replica's term and rejoins, and whether it is a ready leader.
// The checksum is zero unless the replica is verified, and generation is the last one of its state and of its log.
func (replica *Replica) GetTermChecksum(generation uint64) (checksum uint64, isLeader bool) {
	if replica.isClosed || !replica.rejoin.IsCurrent() || replica.state.Descriptor.Generation != generation ||
		len(replica.descriptorChangeIndexes) > 0 || replica.isExcludedFromPolls() {
		return 0, false
	}
	checksum = rand.NewPCG(replica.raft.GetTerm(), replica.fence.computeRejoinChecksum(replica.state)).Uint64()
	return checksum | 1, replica.leadership != nil && replica.leadership.isReady
}

// RaiseMinCutoff makes the cutoffs that poll the replica cover timestamp, which the node's floor has reached.
// That survives a restart once the floor does.
func (replica *Replica) RaiseMinCutoff(timestamp hlc.Timestamp) {
	replica.fence.minCutoff = max(replica.fence.minCutoff, timestamp)
}

// GetMinCutoff returns a timestamp at or above every write that the replica has logged, or has been ordered for.
func (replica *Replica) GetMinCutoff() hlc.Timestamp {
	return max(replica.highestLogTimestamp, replica.fence.minCutoff)
}

// getCommitTerm returns the term of the last entry that is known to be committed, or zero.
func (replica *Replica) getCommitTerm() uint64 {
	return replica.group.GetTerm(replica.raft.GetCommitIndex())
}

// getLeaderFloor returns zero until an entry of the current term is committed. Before that, a deposed
// leader of any earlier term can log a write that a later leader commits.
func (replica *Replica) getLeaderFloor() hlc.Timestamp {
	switch term := replica.raft.GetTerm(); {
	case replica.getCommitTerm() != term:
		return 0
	case replica.leadership != nil:
		return max(replica.host.GetFloor(), replica.highestLogTimestamp)
	case replica.fence.leaderTerm == term:
		return max(replica.fence.leaderFloor, replica.state.HighestTimestamp)
	}
	return replica.state.HighestTimestamp
}

// QueryLeaderFloor sends the node's floor to the leader, whose answer raises VoterStatus.LeaderFloor.
// If the leader of campaignTerm, or its election, has left such queries unanswered, the replica
// campaigns without a PreVote. campaignTerm may be zero.
func (replica *Replica) QueryLeaderFloor(campaignTerm uint64) {
	if replica.isClosed || replica.leadership != nil || !replica.rejoin.IsCurrent() {
		return
	}
	fence, term, now := &replica.fence, replica.raft.GetTerm(), replica.host.Loop.GetMonotonicTime()
	if fence.queryTerm != term || replica.getLeaderFloor() >= fence.queriedFloor {
		fence.queryTerm, fence.queriedFloor, fence.queryTime = term, replica.host.GetFloor(), now
	}
	// The timeout doubles with each term that has committed nothing, so that slow elections finish.
	timeout := replica.election.scaleElectionTimeout(floorQueryTimeout, int(term-replica.getCommitTerm())-1)
	if term == replica.getCommitTerm() { // An elected leader answers in one round trip, and the cutoff still needs the time for an election.
		timeout = max(floorQueryTimeout, (timeout-floorQueryTimeout)/2)
	}
	if term == campaignTerm && now-fence.queryTime >= timeout {
		replica.host.stats.Campaigns++
		replica.raft.ForceElection(term + 1)
		replica.observeRaft()
	} else if replica.leaderID != 0 {
		replica.sendMessage(replica.leaderID, &Message{Kind: KindLeaderQuery, Term: term})
	} else {
		replica.QueryLeader()
	}
}
