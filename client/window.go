package client

import "time"

const (
	// A window of 4,096 calls carries 100,000 calls per second only while they take under 40 ms.
	minWindowSize, initialWindowSize, maxWindowSize = 64, 4096, 16384
	// responsesPerIncrease is how many responses that are not refusals widen the window by one.
	responsesPerIncrease = 16
	// maxQueueDelay is the wait for the window above which a backlog is an overload.
	maxQueueDelay = time.Second
	// maxBacklogTime is how long a backlog may last before that limit applies. The backlog of a
	// short outage drains without a refusal.
	maxBacklogTime = 10 * time.Second
	// overloadLifetime is how long after a refusal the client allows no connection such a backlog. That
	// bounds the waits during an overload, and the time that it takes to drain.
	overloadLifetime = 5 * time.Second
)

// sendWindow limits how far a connection sends beyond its highest answered tag. Later attempts wait
// in the client, where they cost the node nothing; otherwise, refusing the retries of a large
// backlog takes all of the node's time. The unanswered calls of one stalled shard do not close the
// window, because the responses of other shards move it. The zero value has the initial size.
type sendWindow struct {
	// startTag is above every sent attempt that was answered or withdrawn.
	startTag uint64
	// reduction is initialWindowSize minus the window's size, in responses.
	reduction int
	// reducedTag is the first tag sent after the last reduction. Refusals below it belong to the same overload.
	reducedTag uint64
	// backlogStartTime is when a call was last added to at most initialWindowSize unsent calls.
	backlogStartTime time.Duration
}

func (window *sendWindow) getSize() int {
	return initialWindowSize - window.reduction/responsesPerIncrease
}

// getEndTag returns the lowest tag that may not be sent yet.
func (window *sendWindow) getEndTag() uint64 { return window.startTag + uint64(window.getSize()) }

// recordResponse halves the window once per overload, and otherwise widens it.
func (window *sendWindow) recordResponse(tag, unsentTag uint64, isOverloaded bool) {
	switch {
	case !isOverloaded:
		window.reduction = max(window.reduction-1, (initialWindowSize-maxWindowSize)*responsesPerIncrease)
	case tag >= window.reducedTag:
		window.reduction = (initialWindowSize - max(window.getSize()/2, minWindowSize)) * responsesPerIncrease
		window.reducedTag = unsentTag
	}
}

// isCongested is called before each call is added. It reports whether more than initialWindowSize
// calls are unsent and, unless isOverloaded is set, have been for maxBacklogTime, the oldest for maxQueueDelay.
func (pending *pendingCalls) isCongested(now time.Duration, isOverloaded bool) bool {
	if pending.getUnsentCount() <= initialWindowSize {
		pending.window.backlogStartTime = now
		return false
	}
	hasOldCall := func(queue *callQueue) bool {
		return len(queue.calls) > 0 && now-queue.calls[0].attemptTime > maxQueueDelay
	}
	return isOverloaded || now-pending.window.backlogStartTime > maxBacklogTime && (hasOldCall(&pending.firstAttempts) || hasOldCall(&pending.retries))
}
