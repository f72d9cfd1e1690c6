package flow

import "time"

const (
	// MaxBacklogEntryCount bounds one read, because each entry may take a system call.
	MaxBacklogEntryCount = 128
	// Of any period above backlogBurstTime, the reads take the share that the loop's utilization leaves below backlogUtilization,
	// within these bounds. They count towards that utilization, so they settle at half of the spare time.
	minBacklogShare, maxBacklogShare, backlogUtilization = 0.1, 0.25, 0.8
	backlogBurstTime                                     = 8 * time.Millisecond
	// minBacklogEntryTime is charged for an entry whose read was faster: it is also encoded and sent.
	minBacklogEntryTime = 2 * time.Microsecond
	// maxBacklogReadTime keeps a pause of the process during one read from stopping all later ones.
	maxBacklogReadTime = 50 * time.Millisecond
)

// BacklogLimiter paces the loop's reads of uncached entries for followers that have returned. The leaders of a
// node share one, so that clients keep most of the loop however many shards lag. See journal/catch-up-bursts.md.
type BacklogLimiter struct{ nextReadTime time.Duration }

// GetDelay returns zero if a read may start now, and otherwise the time until a whole burst may.
func (limiter *BacklogLimiter) GetDelay(now time.Duration) time.Duration {
	if now >= limiter.nextReadTime {
		return 0
	}
	return limiter.nextReadTime + backlogBurstTime - now
}

// RecordRead charges a read of entryCount entries. utilization is the recent one of the loop.
func (limiter *BacklogLimiter) RecordRead(startTime, endTime time.Duration, entryCount uint64, utilization float64) {
	readTime := max(endTime-startTime, time.Duration(min(entryCount, MaxBacklogEntryCount))*minBacklogEntryTime)
	share := min(max(backlogUtilization-utilization, minBacklogShare), maxBacklogShare)
	limiter.nextReadTime = max(limiter.nextReadTime, startTime-backlogBurstTime) + time.Duration(float64(min(readTime, maxBacklogReadTime))/share)
}
