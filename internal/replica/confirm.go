package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/identity"
)

const (
	// confirmationRetryDelay is the age from which each tick repeats a round.
	confirmationRetryDelay = 20 * time.Millisecond
	// minBroadcastReadCount is the size from which a round goes to all at once. The fastest
	// followers then decide its latency, and its reads share the cost of the messages.
	minBroadcastReadCount = 4
)

// confirmationState proves, for latest reads, that no later term had begun when they arrived.
// It relies on no clock: a majority answers a message that was sent after the reads arrived.
type confirmationState struct {
	arrived []*read
	rounds  []confirmationRound
	// lastRound numbers the rounds of this term.
	lastRound uint64
}

type confirmationRound struct {
	number    uint64
	startTime time.Duration
	reads     []*read
}

func (confirmation *confirmationState) isRequested() bool {
	return len(confirmation.arrived) > 0
}

func (confirmation *confirmationState) isOverdue(now, delay time.Duration) bool {
	return len(confirmation.rounds) > 0 && now-confirmation.rounds[0].startTime >= delay
}

func (replica *Replica) requestConfirmation(read *read) {
	confirmation := &replica.leadership.confirmation
	confirmation.arrived = append(confirmation.arrived, read)
	replica.markChanged()
}

// startConfirmation starts a round for the reads that have arrived. Before the leader is ready,
// its commit index may miss entries of earlier terms.
func (replica *Replica) startConfirmation() {
	leadership := replica.leadership
	confirmation := &leadership.confirmation
	if !confirmation.isRequested() || !leadership.isReady {
		return
	}
	for _, read := range confirmation.arrived {
		read.index = replica.raft.GetCommitIndex()
	}
	isLarge := len(confirmation.arrived) >= minBroadcastReadCount
	confirmation.lastRound++
	confirmation.rounds = append(confirmation.rounds, confirmationRound{confirmation.lastRound, replica.host.Loop.GetMonotonicTime(), confirmation.arrived})
	confirmation.arrived = make([]*read, 0, len(confirmation.arrived))
	replica.sendConfirmation(isLarge)
	if leadership.hasLazyFollowers && !isLarge {
		replica.requestHedgeCheck()
	}
	replica.completeRounds()
}

func (replica *Replica) sendConfirmation(isBroadcast bool) {
	leadership := replica.leadership
	message := Message{Kind: KindConfirm, Term: leadership.term, Nonce: leadership.confirmation.lastRound}
	for _, follower := range leadership.followers {
		if isBroadcast || leadership.isEager(follower) {
			replica.sendMessage(follower.ID, &message)
		}
	}
}

// hasQuorumOf reports whether the leader and the followers that satisfy isMember are a majority.
func (replica *Replica) hasQuorumOf(isMember func(*follower) bool) bool {
	return replica.raft.HasQuorum(func(id identity.ReplicaID) bool {
		return id == replica.id || isMember(replica.leadership.findFollower(id))
	})
}

// handleConfirm answers only if this replica has voted in no later term, and cannot have forgotten
// such a vote.
func (replica *Replica) handleConfirm(message *Message) {
	if replica.rejoin.IsCurrent() && replica.raft.GetTerm() <= message.Term {
		replica.sendMessage(message.From, &Message{Kind: KindConfirmReply, Term: message.Term, Nonce: message.Nonce})
	}
}

func (replica *Replica) handleConfirmReply(message *Message) {
	if follower := replica.leadership.findFollower(message.From); follower != nil && message.Term == replica.leadership.term {
		follower.confirmedRound = max(follower.confirmedRound, message.Nonce)
		replica.completeRounds()
	}
}

// completeRounds passes on the reads of the rounds that a majority has confirmed.
func (replica *Replica) completeRounds() {
	leadership := replica.leadership
	confirmation := &leadership.confirmation
	for replica.leadership == leadership && len(confirmation.rounds) > 0 {
		round := confirmation.rounds[0]
		if !replica.hasQuorumOf(func(follower *follower) bool { return follower.confirmedRound >= round.number }) {
			return
		}
		confirmation.rounds[0] = confirmationRound{}
		confirmation.rounds = confirmation.rounds[1:]
		for _, read := range round.reads {
			replica.advanceRead(read)
		}
	}
}

func (replica *Replica) tickConfirmation(now time.Duration) {
	confirmation := &replica.leadership.confirmation
	if len(confirmation.rounds) > 0 {
		replica.requestTick()
	}
	if confirmation.isOverdue(now, confirmationRetryDelay) {
		round := confirmation.rounds[0]
		for _, follower := range replica.leadership.followers {
			if follower.isNeighbor && follower.confirmedRound < round.number {
				replica.host.latencies.RecordOverdue(follower.ID.GetNode(), now-round.startTime)
			}
		}
		replica.makeAllFollowersEager()
	}
}

func (replica *Replica) failUnconfirmedReads(leadership *leadership) {
	reads := leadership.confirmation.arrived
	for _, round := range leadership.confirmation.rounds {
		reads = append(reads, round.reads...)
	}
	for _, read := range reads {
		replica.failRead(read, replica.newNotLeaderError())
	}
}
