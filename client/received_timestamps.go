package client

import (
	"sync/atomic"
	"time"
)

// maxTimestampLead is how far ahead of a client's clock the nodes can still observe a timestamp: they
// accept the writes of a client whose clock is up to 10 minutes behind, and ignore a timestamp that is ahead of theirs.
const maxTimestampLead = 20 * time.Minute

// receivedTimestamps orders a client's writes after the commit and read timestamps of its responses. It is safe for concurrent use.
type receivedTimestamps struct {
	// highestUsable omits the timestamps that were over maxTimestampLead ahead when they arrived.
	highest, highestUsable atomic.Uint64
}

// observeTimestamp records a timestamp that arrived at the wall time now.
func (received *receivedTimestamps) observeTimestamp(timestamp uint64, now Timestamp) {
	raiseTimestamp(&received.highest, timestamp, ^uint64(0))
	if limit := uint64(now.Add(maxTimestampLead)); timestamp <= limit {
		raiseTimestamp(&received.highestUsable, timestamp, limit)
	}
}

// raiseTimestamp stores timestamp in target if that is lower, or above limit.
func raiseTimestamp(target *atomic.Uint64, timestamp, limit uint64) {
	for {
		if current := target.Load(); timestamp <= current && current <= limit || target.CompareAndSwap(current, timestamp) {
			return
		}
	}
}

// getAfterTimestamp returns the after_timestamp of a write at the wall time now.
func (received *receivedTimestamps) getAfterTimestamp(now Timestamp) uint64 {
	if highest := received.highest.Load(); highest <= uint64(now.Add(maxTimestampLead)) {
		return highest
	}
	return received.highestUsable.Load()
}
