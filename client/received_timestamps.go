package client

import "sync/atomic"

// receivedTimestamps orders a client's writes after the commit and read timestamps of its responses. It is safe for concurrent use.
type receivedTimestamps struct{ highest atomic.Uint64 }

func (received *receivedTimestamps) observeTimestamp(timestamp uint64) {
	for {
		if current := received.highest.Load(); timestamp <= current || received.highest.CompareAndSwap(current, timestamp) {
			return
		}
	}
}

// getAfterTimestamp returns the after_timestamp of the next write.
func (received *receivedTimestamps) getAfterTimestamp() uint64 { return received.highest.Load() }
