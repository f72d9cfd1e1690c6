package replica

import (
	"cmp"
	"time"

	"github.com/wilvane/tidemark/internal/replica/raft"
)

// The leader holds back the new entries of a lazy follower and merges them into one append, which
// costs both sides about as much as a single entry does. If the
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
	isActive bool
	// byteCount is the size of the entries that were proposed since the last release.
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

// sendAppends sends what Raft has for each follower, unless it is held.
func (replica *Replica) sendAppends() {
	leadership := replica.leadership
	for position := 0; replica.leadership != nil && position < len(leadership.followers); position++ {
		follower := leadership.followers[position]
		if replica.raft.HasAppend(follower.Progress) && !replica.holdAppend(follower) {
			if follower.NextIndex <= replica.raft.GetLastIndex() {
				follower.held = heldAppend{}
			}
			replica.releaseAppend(follower, false)
		}
	}
}

// holdAppend reports whether follower gets its new entries lazily. One that is catching up does not.
func (replica *Replica) holdAppend(follower *follower) bool {
	held, sentIndex := &follower.held, follower.NextIndex-1
	if replica.leadership.isPrompt(follower) || follower.State != raft.Replicating || sentIndex == replica.raft.GetLastIndex() {
		return false
	}
	if !held.isActive {
		if sentIndex < replica.raft.GetCommitIndex() {
			return false
		}
		held.dueIndex = cmp.Or(held.startIndex, sentIndex)
		held.isActive, held.startIndex, held.startTime = true, sentIndex, replica.host.Loop.GetMonotonicTime()
		replica.requestLazyCheck()
	}
	if held.byteCount >= maxHeldBytes || replica.raft.GetLastIndex()-sentIndex >= maxHeldEntryCount {
		replica.releaseAppend(follower, true)
	}
	return true
}

// releaseAppend sends follower everything that Raft permits.
func (replica *Replica) releaseAppend(follower *follower, isLazy bool) {
	isTimed := !follower.held.isActive && follower.sample.index == 0
	follower.held.isActive, follower.held.byteCount, replica.isLazy = false, 0, isLazy
	for canSend := true; canSend && replica.raft.HasAppend(follower.Progress); {
		canSend = replica.sendAppend(follower)
	}
	if isTimed && follower.State == raft.Replicating && follower.NextIndex-1 > follower.MatchIndex {
		follower.sample = latencySample{follower.NextIndex - 1, replica.host.Loop.GetMonotonicTime()}
	}
}

// isKeepingUp reports whether follower lacks only entries that it could get within a round trip.
func (leadership *leadership) isKeepingUp(follower *follower) bool {
	return follower.MatchIndex >= leadership.tickCommitIndex || (follower.held.dueIndex != 0 && follower.MatchIndex >= follower.held.dueIndex)
}

func (replica *Replica) requestLazyCheck() {
	if host := replica.host; host.lazyLeaders.addReplica(replica) {
		host.Loop.Schedule(lazyCheckInterval, func() { host.lazyLeaders.drainReplicas((*Replica).checkLazyFollowers) })
	}
}

func (replica *Replica) checkLazyFollowers() {
	if replica.leadership == nil {
		return
	}
	leadership, now := replica.leadership, replica.host.Loop.GetMonotonicTime()
	hedge, limit := &leadership.hedge, replica.host.latencies.getLimit()
	if replica.raft.GetCommitIndex() >= hedge.index {
		hedge.index, hedge.startTime = replica.raft.GetLastIndex(), now
	}
	if now-hedge.startTime >= limit || leadership.confirmation.isOverdue(now, limit+lazyCheckInterval/2) {
		replica.host.stats.Hedges++
		hedge.index, hedge.endTime = 0, now+hedgeDuration
		replica.promptAllFollowers()
		return
	}
	needsCheck := replica.raft.GetCommitIndex() < hedge.index || len(leadership.confirmation.rounds) > 0
	for _, follower := range leadership.followers {
		if follower.held.isActive && now-follower.held.startTime >= maxHoldTime {
			replica.releaseAppend(follower, true)
		}
		needsCheck = needsCheck || follower.held.isActive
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
		if follower.held.isActive {
			replica.releaseAppend(follower, false)
		} else if follower.held.dueIndex != 0 && follower.MatchIndex < replica.raft.GetLastIndex() {
			replica.sendHeartbeat(follower.ID) // A lazy append or its response leaves with it.
		}
	}
	if len(leadership.confirmation.rounds) > 0 {
		replica.sendConfirmation(true)
	}
}
