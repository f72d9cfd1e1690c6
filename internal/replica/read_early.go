package replica

import (
	"time"

	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/stagetrace"
)

// A loop that is not busy executes a latest read while its confirmation is in flight, and holds the response until that arrives.
// The state must include the commit index at the start of the round, and the round must follow the read's arrival. Neither
// condition orders the execution after the replies. See journal/waits-without-a-gain.md.

// maxEarlyReadDelay bounds the held responses: a leader executes nothing early while it has an older unconfirmed round.
const maxEarlyReadDelay = 10 * time.Millisecond

// earlyPass is the last run of executeEarlyReads. A reply may wait for its end, which must not raise the hedge delay.
type earlyPass struct {
	round    uint64
	duration time.Duration
}

func (pass earlyPass) getDuration(round uint64) time.Duration {
	if round != pass.round {
		return 0
	}
	return pass.duration
}

// executeEarlyReads runs after the requests of the last round have been sent.
func (confirmer *confirmer) executeEarlyReads() {
	loop := confirmer.host.Loop
	now := loop.GetMonotonicTime()
	defer func() { confirmer.earlyPass = earlyPass{confirmer.GetRound().Number, loop.GetMonotonicTime() - now} }()
	for _, replica := range confirmer.waitingLeaders.replicas {
		if replica.isClosed || replica.leadership == nil || replica.leadership.confirmation.isOverdue(now, maxEarlyReadDelay) {
			continue
		}
		confirmation := &replica.leadership.confirmation
		for confirmation.firstUnexecuted != nil && confirmation.firstUnexecuted != confirmation.firstWithoutRound {
			if loop.GetMonotonicTime() >= now+maxLoopReadTime {
				return
			}
			confirmation.firstUnexecuted.executeEarly()
			confirmation.firstUnexecuted = confirmation.firstUnexecuted.next
		}
	}
}

// executeEarly sets earlyResponse if the read needs no wait, and succeeds. Otherwise it runs after its confirmation.
func (read *read) executeEarly() {
	if read.done != nil || !read.isSmall() {
		return
	}
	attempt := *read // A failed attempt must not fix the timestamp.
	if !read.replica.reads.isReadable(&attempt) {
		return
	}
	response, err := attempt.execute(lsm.ReadCached)
	if err == nil && response.Error == nil {
		read.earlyResponse = response
	}
}

// sendEarlyResponse follows the read's confirmation, whose stage includes the execution.
func (read *read) sendEarlyResponse() {
	host := read.replica.host
	host.readCount--
	host.Stages.BeginStage(read.trace, stagetrace.ReadQueue)
	host.Stages.BeginStage(read.trace, stagetrace.ReadExecute)
	read.sendResponse(read.earlyResponse, lsm.ReadCached)
}
