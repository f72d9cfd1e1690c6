package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A follower that returns needs entries that have left the cache, and Raft reads them on the loop.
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

// Entries implements raft.Storage. Raft reads an applied entry only to send it, and sends an empty
// append if it gets none.
func (storage raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	replica := storage.replica
	if replica.election.isSearchingLog && len(replica.descriptorChangeIndexes) == 0 && low > replica.state.AppliedIndex {
		return slices.Repeat([]*raftpb.Entry{{}}, int(high-low)), nil
	}
	if replica.leadership == nil || low > replica.state.AppliedIndex || maxSize != maxAppendBytes || !storage.IsUncached(low) {
		return storage.Group.Entries(low, high, maxSize)
	}
	host, reader := replica.host, &replica.host.backlog
	startTime := host.Loop.GetMonotonicTime()
	if startTime < reader.nextReadTime {
		replica.waitForBacklogRead()
		return nil, nil
	}
	entries, err := storage.Group.Entries(low, min(high, low+maxBacklogEntryCount), maxSize)
	readTime := max(host.Loop.GetMonotonicTime()-startTime, time.Duration(len(entries))*minBacklogEntryTime)
	// The bound keeps a pause of the process during the read from stopping all later ones.
	reader.nextReadTime = max(reader.nextReadTime, startTime-backlogBurstTime) + backlogTimeFactor*min(readTime, tickInterval)
	return entries, err
}

// runCampaignStep runs a Raft call that starts a campaign. Raft then reads every unapplied entry, on
// the loop, only to look for a membership change. If there is none, Entries returns empty entries.
func (replica *Replica) runCampaignStep(step func()) {
	replica.election.isSearchingLog = true
	step()
	replica.election.isSearchingLog = false
}

func (replica *Replica) waitForBacklogRead() {
	host := replica.host
	if reader := &host.backlog; reader.waiting.addReplica(replica) {
		host.stats.BacklogPauses++
		host.Loop.Schedule(reader.nextReadTime+backlogBurstTime-host.Loop.GetMonotonicTime(), func() {
			reader.waiting.drainReplicas((*Replica).resumeBacklog)
		})
	}
}

// resumeBacklog makes Raft send the next append to each follower that lags, as a heartbeat's response does.
func (replica *Replica) resumeBacklog() {
	if replica.host.Loop.GetMonotonicTime() < replica.host.backlog.nextReadTime {
		replica.waitForBacklogRead()
		return
	}
	if replica.processReady(); replica.leadership == nil {
		return
	}
	for _, follower := range replica.leadership.followers {
		if replica.isLive(follower.id) && replica.group.IsUncached(follower.matchIndex+1) {
			replica.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(follower.id)), Term: new(replica.leadership.term)})
		}
	}
}
