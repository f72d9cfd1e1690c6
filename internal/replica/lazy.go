package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The leader holds back the new entries of a lazy follower and merges them into one append, which
// costs both sides about as much as a single entry does. To Raft this is a slow network. If the
// prompt followers are late, the leader hedges: it sends everything at once, and treats all
// followers as prompt for a while. See journal/prompt-followers.md.
const (
	maxHoldTime       = 100 * time.Millisecond
	maxHeldBytes      = 64 << 10
	maxHeldEntryCount = 128
	// lazyCheckInterval is the period at which leaders with lazy followers release entries and hedge.
	lazyCheckInterval = 10 * time.Millisecond
	hedgeDuration     = 50 * time.Millisecond
)

// heldAppend is what a leader holds back from one follower.
type heldAppend struct {
	// message is nil if nothing is held.
	message   *raftpb.Message
	byteCount int
	startTime time.Duration
	// startIndex precedes the latest held entries, and dueIndex those that were held before them. A
	// follower that keeps up has acknowledged dueIndex. Both are zero while the follower is prompt.
	startIndex, dueIndex uint64
}

// hedgeState times the commit of one entry at a time.
type hedgeState struct {
	index     uint64
	startTime time.Duration
	// endTime is when the followers may be lazy again.
	endTime time.Duration
}

// holdAppend reports whether it took message. Otherwise it has sent what it held.
func (replica *Replica) holdAppend(follower *follower, message *raftpb.Message) bool {
	held, entryCount := &follower.held, uint64(len(message.Entries))
	isLazy := !replica.leadership.isPrompt(follower)
	if held.message != nil && (!isLazy || message.GetIndex() != held.message.GetIndex()+uint64(len(held.message.Entries))) {
		replica.releaseAppend(follower, 0)
	}
	switch {
	case held.message != nil:
		held.message.Entries = append(held.message.Entries, message.Entries...)
	case isLazy && entryCount > 0 && message.GetIndex() >= replica.hardState.Commit:
		if held.dueIndex = held.startIndex; held.dueIndex == 0 {
			held.dueIndex = message.GetIndex()
		}
		held.message, held.startIndex, held.startTime = message, message.GetIndex(), replica.host.Loop.GetMonotonicTime()
		message.Entries = slices.Clip(message.Entries) // Raft shares the array.
		replica.requestLazyCheck()
	default:
		if entryCount > 0 {
			*held = heldAppend{}
		}
		return false
	}
	for _, entry := range message.Entries {
		held.byteCount += len(entry.Data)
	}
	if held.byteCount >= maxHeldBytes || len(held.message.Entries) >= maxHeldEntryCount {
		replica.releaseAppend(follower, flagLazy)
	}
	return true
}

// releaseAppend sends the held entries, if there are any, with the current commit index.
func (replica *Replica) releaseAppend(follower *follower, flags messageFlags) {
	message := follower.held.message
	if message == nil {
		return
	}
	follower.held.message, follower.held.byteCount = nil, 0
	// The commit index of a later term may cover other entries at the same indexes.
	if replica.hardState.Term == message.GetTerm() {
		message.Commit = new(replica.hardState.Commit)
	}
	follower.sentCommitIndex = min(message.GetCommit(), message.GetIndex()+uint64(len(message.Entries)))
	replica.sendMessage(follower.id, &Message{Kind: KindRaft, flags: flags, Index: replica.hardState.Commit, Raft: message})
}

// isKeepingUp reports whether follower lacks only entries that it could get within a round trip.
func (leadership *leadership) isKeepingUp(follower *follower) bool {
	return follower.matchIndex >= leadership.tickCommitIndex || (follower.held.dueIndex != 0 && follower.matchIndex >= follower.held.dueIndex)
}

func (replica *Replica) requestLazyCheck() {
	if host := replica.host; host.lazyLeaders.addReplica(replica) {
		host.Loop.Schedule(lazyCheckInterval, func() { host.lazyLeaders.drainReplicas((*Replica).checkLazyFollowers) })
	}
}

func (replica *Replica) checkLazyFollowers() {
	if replica.processReady(); replica.leadership == nil {
		return
	}
	leadership, now := replica.leadership, replica.host.Loop.GetMonotonicTime()
	hedge, limit := &leadership.hedge, replica.host.latencies.getLimit()
	if replica.hardState.Commit >= hedge.index {
		hedge.index, hedge.startTime = replica.getLastIndex(), now
	}
	if now-hedge.startTime >= limit || leadership.confirmation.isOverdue(now, limit+lazyCheckInterval/2) {
		replica.host.stats.Hedges++
		hedge.index, hedge.endTime = 0, now+hedgeDuration
		replica.promptAllFollowers()
		return
	}
	needsCheck := replica.hardState.Commit < hedge.index || len(leadership.confirmation.rounds) > 0
	for _, follower := range leadership.followers {
		if follower.held.message != nil && now-follower.held.startTime >= maxHoldTime {
			replica.releaseAppend(follower, flagLazy)
		}
		needsCheck = needsCheck || follower.held.message != nil
	}
	if needsCheck && leadership.hasLazyFollowers {
		replica.requestLazyCheck()
	} else if needsCheck {
		replica.promptAllFollowers()
	}
}

// promptAllFollowers sends the lazy followers the entries and the confirmation that they lack.
func (replica *Replica) promptAllFollowers() {
	leadership := replica.leadership
	leadership.hasLazyFollowers = false
	for _, follower := range leadership.followers {
		if follower.held.message != nil {
			replica.releaseAppend(follower, 0)
		} else if follower.held.dueIndex != 0 && follower.matchIndex < replica.getLastIndex() {
			replica.sendHeartbeat(follower.id) // A lazy append or its response leaves with it.
		}
	}
	if len(leadership.confirmation.rounds) > 0 {
		replica.sendConfirmation(true)
	}
}
