package replica

import (
	"math"
	"time"
)

// A follower that returns needs entries that have left the cache, which the loop reads.
// The leaders of one node share a limit on that time, so that clients keep most of the loop however
// many shards lag. See journal/catch-up-bursts.md.
const (
	// maxBacklogEntryCount bounds one read, because each entry may take a system call.
	maxBacklogEntryCount = 128
	// The reads take at most one part in backlogTimeFactor of any period above backlogBurstTime.
	backlogTimeFactor = 4
	backlogBurstTime  = 8 * time.Millisecond
	// minBacklogEntryTime is charged for an entry whose read was faster: it is also encoded and sent.
	minBacklogEntryTime = 2 * time.Microsecond
)

// backlogReader paces the reads of uncached entries for followers.
type backlogReader struct {
	// nextReadTime is the earliest time of the next read.
	nextReadTime time.Duration
	// waiting holds the leaders that were refused a read.
	waiting replicaQueue
}

// sendAppend sends follower one append, and reports whether another may follow now.
func (replica *Replica) sendAppend(follower *follower) bool {
	host, reader, firstIndex := replica.host, &replica.host.backlog, follower.NextIndex
	isBacklog := firstIndex <= replica.state.AppliedIndex && replica.group.IsUncached(firstIndex)
	var startTime time.Duration
	maxEntryCount := math.MaxInt
	if isBacklog {
		if startTime, maxEntryCount = host.Loop.GetMonotonicTime(), maxBacklogEntryCount; startTime < reader.nextReadTime {
			replica.waitForBacklogRead()
			return false
		}
	}
	needsSnapshot, err := replica.raft.SendAppend(follower.Progress, maxEntryCount)
	if isBacklog {
		readTime := max(host.Loop.GetMonotonicTime()-startTime, time.Duration(min(follower.NextIndex-firstIndex, maxBacklogEntryCount))*minBacklogEntryTime)
		// The bound keeps a pause of the process during the read from stopping all later ones.
		reader.nextReadTime = max(reader.nextReadTime, startTime-backlogBurstTime) + backlogTimeFactor*min(readTime, tickInterval)
	}
	if needsSnapshot {
		host.Listener.OnSnapshotNeeded(replica, follower.ID)
	}
	return err == nil // The log has reported an error.
}

func (replica *Replica) waitForBacklogRead() {
	host := replica.host
	if reader := &host.backlog; reader.waiting.addReplica(replica) {
		host.stats.BacklogPauses++
		host.Loop.Schedule(reader.nextReadTime+backlogBurstTime-host.Loop.GetMonotonicTime(), func() {
			reader.waiting.drainReplicas((*Replica).sendAppends)
		})
	}
}
