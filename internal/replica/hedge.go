package replica

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica/flow"
)

// minRecheckInterval separates the checks of a leader whose prompt followers are all late.
const minRecheckInterval = 10 * time.Millisecond

// hedger finds the peers whose answers are late, and makes all leaders that wait for them ask other followers.
type hedger struct {
	host      *Host
	latencies [flow.ExchangeCount]flow.Latencies
	// exchangeTimes are the cycles of the last requests.
	exchangeTimes [flow.ExchangeCount]time.Duration
	// isHedged says in which exchanges the last check has found a late follower.
	isHedged [flow.ExchangeCount]bool
	// committingLeaders have an uncommitted entry. Each leaves in the cycle of its commit, so that a check visits no cold one in vain.
	committingLeaders []*leadership
	// timer, unless it is nil, runs checkLeadersFunc at checkTime.
	timer            env.Timer
	checkTime        time.Duration
	checkLeadersFunc func()
}

func newHedger(host *Host) *hedger {
	created := &hedger{host: host}
	created.checkLeadersFunc = created.checkLeaders
	return created
}

// recordProposal follows each entry that leader proposes.
func (hedger *hedger) recordProposal(leader *leadership) {
	raft := &leader.replica.raft
	leader.commitTimer.RecordProposal(flow.TimedEntry{Index: raft.GetLastIndex(), Time: hedger.host.Loop.GetCycleTime()}, raft.GetCommitIndex())
	if !leader.isCommitting {
		leader.isCommitting, leader.committingIndex = true, len(hedger.committingLeaders)
		hedger.committingLeaders = append(hedger.committingLeaders, leader)
	}
	hedger.recordRequests(flow.Append)
}

// removeLeader follows the commit of leader's last entry, and the end of the leadership.
func (hedger *hedger) removeLeader(leader *leadership) {
	if leader.isCommitting {
		lastIndex := len(hedger.committingLeaders) - 1
		moved := hedger.committingLeaders[lastIndex]
		hedger.committingLeaders[leader.committingIndex], moved.committingIndex = moved, leader.committingIndex
		hedger.committingLeaders, leader.isCommitting = slices.Delete(hedger.committingLeaders, lastIndex, lastIndex+1), false
	}
}

// recordRequests follows requests of this cycle that may need a hedge.
func (hedger *hedger) recordRequests(exchange flow.Exchange) {
	if now := hedger.host.Loop.GetCycleTime(); now != hedger.exchangeTimes[exchange] || hedger.timer == nil {
		hedger.exchangeTimes[exchange] = now
		hedger.latencies[exchange].RecordExchange()
		hedger.requestCheck(now + hedger.latencies[exchange].GetHedgeDelay())
	}
}

func (hedger *hedger) requestCheck(checkTime time.Duration) {
	if hedger.timer != nil {
		if hedger.checkTime <= checkTime {
			return
		}
		hedger.timer.Cancel()
	}
	loop := hedger.host.Loop
	hedger.timer, hedger.checkTime = loop.Schedule(checkTime-loop.GetMonotonicTime(), hedger.checkLeadersFunc), checkTime
}

func (hedger *hedger) checkLeaders() {
	hedger.timer, hedger.isHedged = nil, [flow.ExchangeCount]bool{}
	waitingLeaders := hedger.host.confirmer.waitingLeaders.replicas
	for _, replica := range waitingLeaders {
		if leadership := replica.leadership; leadership != nil && leadership.confirmation.hasRound() {
			replica.requestTick()
			hedger.markLateFollowers(leadership, flow.Confirmation, leadership.confirmation.first.round, leadership.confirmation.first.roundStartTime)
		}
	}
	for _, leadership := range hedger.committingLeaders {
		if entry, isFound := leadership.commitTimer.FindUncommitted(leadership.replica.raft.GetCommitIndex()); isFound {
			hedger.markLateFollowers(leadership, flow.Append, entry.Index, entry.Time)
		}
	}
	for _, leadership := range slices.Clone(hedger.committingLeaders) { // A failed read of the log may end a leadership.
		if leadership.isCommitting {
			leadership.hedgeAppends()
		}
	}
	for _, replica := range waitingLeaders {
		if leadership := replica.leadership; leadership != nil && leadership.confirmation.hasRound() {
			leadership.choosePromptFollowers(flow.Confirmation)
			replica.sendConfirmationRequests()
		}
	}
}

// markLateFollowers checks the prompt followers that have not answered the round or log index sequence, which began at startTime.
func (hedger *hedger) markLateFollowers(leadership *leadership, exchange flow.Exchange, sequence uint64, startTime time.Duration) {
	latencies := &hedger.latencies[exchange]
	now, delay := hedger.host.Loop.GetCycleTime(), latencies.GetHedgeDelay()
	checkTime := now + max(delay, minRecheckInterval)
	for _, follower := range leadership.followers {
		prompt := &follower.prompt[exchange]
		if !prompt.isSet || follower.isLate(exchange) || follower.hasAnswered(exchange, sequence) {
			continue
		}
		if lateTime := max(startTime, prompt.startTime) + delay; lateTime > now {
			checkTime = min(checkTime, lateTime)
			continue
		}
		prompt.lateSequence, follower.peer.Latencies[exchange].IsLate, checkTime = sequence, true, now+delay
		if !hedger.isHedged[exchange] {
			hedger.isHedged[exchange] = true
			hedger.host.stats.Hedges++
			latencies.RecordHedge()
		}
	}
	hedger.requestCheck(checkTime)
}

// promptState is a follower's part in one exchange.
type promptState struct {
	// isSet says whether it gets the requests at once, and has had its value since startTime.
	isSet     bool
	startTime time.Duration
	// lateSequence is the round or log index that it has not answered in time, or zero.
	lateSequence uint64
}

func (follower *follower) hasAnswered(exchange flow.Exchange, sequence uint64) bool {
	if exchange == flow.Confirmation {
		return follower.hasConfirmed(sequence)
	}
	return follower.MatchIndex >= sequence
}

// isLate reports whether the follower owes a late answer, or its node has sent no answer since it owed one to any shard.
func (follower *follower) isLate(exchange flow.Exchange) bool {
	prompt := &follower.prompt[exchange]
	if prompt.lateSequence != 0 && follower.hasAnswered(exchange, prompt.lateSequence) {
		prompt.lateSequence = 0
	}
	return prompt.lateSequence != 0 || follower.peer.Latencies[exchange].IsLate
}

// choosePromptFollowers selects the neighbors, and the fewest further followers that complete a responsive quorum.
// Without such a quorum, it selects all followers and returns false.
func (leadership *leadership) choosePromptFollowers(exchange flow.Exchange) (hasQuorum bool) {
	replica := leadership.replica
	if leadership.peersVersion != replica.host.peers.GetVersion() && leadership.chooseNeighbors() {
		leadership.rankSuccessors()
	}
	latencies, commitIndex := &replica.host.hedger.latencies[exchange], replica.raft.GetCommitIndex()
	isResponsive := func(follower *follower) bool {
		return follower.isVerified && !follower.isLate(exchange) && !latencies.IsSlow(&follower.peer.Latencies[exchange]) &&
			(exchange == flow.Confirmation || follower.diskFlags == 0 && follower.MatchIndex+maxEagerLagEntries >= commitIndex &&
				!follower.peer.Latencies[flow.Confirmation].IsLate)
	}
	promptCount := min(flow.NeighborCount, len(leadership.preferredFollowers))
	for ; promptCount <= len(leadership.preferredFollowers); promptCount++ {
		hasQuorum = leadership.hasQuorumOf(func(follower *follower) bool { return follower.preference < promptCount && isResponsive(follower) })
		if hasQuorum {
			break
		}
	}
	for _, follower := range leadership.followers {
		if prompt, isPrompt := &follower.prompt[exchange], !hasQuorum || follower.preference < promptCount; prompt.isSet != isPrompt {
			prompt.isSet, prompt.startTime = isPrompt, replica.host.Loop.GetCycleTime()
		}
	}
	return hasQuorum
}
