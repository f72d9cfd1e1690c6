package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/version"
)

// A session read is a read at a timestamp that the replica chooses, at or above the session's. That alone gives the session's
// guarantees. The limits on time here only refuse reads, and keep the answers recent. See journal/session-reads.md.

const (
	// maxLeaderSilence is how long a follower answers without a leader, or without its leader's response. It outlasts an election.
	maxLeaderSilence = 2 * time.Second
	// leaderContactInterval is the age of the leader's last message from which a session read makes the follower ask for another.
	leaderContactInterval = time.Second
	// maxPreparedWriteLag is how far a session read may precede the applied timestamp, to avoid a wait for a prepared write.
	maxPreparedWriteLag = time.Second
)

// leaderContact is a follower's evidence that a leader replicates to it. An idle shard sends nothing, so a live node is not enough.
type leaderContact struct {
	// hasMessage is set once this process has had an append or a heartbeat, the last one at messageTime.
	// hasQuery is set if a read has asked for another since, first at queryTime.
	hasMessage, hasQuery   bool
	messageTime, queryTime time.Duration
}

// ReadInSession serves a get or scan of span from any state that has reached minTimestamp, which the caller has bounded.
// respond runs on any goroutine.
func (replica *Replica) ReadInSession(request *pb.Request, span keyspan.Span, minTimestamp hlc.Timestamp, respond Responder) {
	if !version.SessionReads.IsEnabled(replica.state.ClusterVersion) {
		replica.Read(request, span, 0, respond)
		return
	}
	if !replica.reads.isRecent() {
		respond(&pb.Response{Error: replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"lags, or has not heard from a leader or its quorum within %s", maxLeaderSilence)})
		return
	}
	if minTimestamp > replica.highestLogTimestamp { // An entry at the clock also serves the next reads of a coarsened token.
		replica.reads.requestTimestamp(minTimestamp)
	}
	read := unusedReads.Get().(*read)
	read.request, read.span, read.respond, read.isSession = request, span, respond, true
	read.timestamp = chooseSessionTimestamp(replica.state, span, minTimestamp)
	read.trace = replica.host.Stages.ContinueRead(request, replica.shardID)
	replica.host.stats.SessionReads++
	replica.reads.startRead(read)
}

// IsReadyForSessionRead reports whether ReadInSession would neither refuse a read nor wait for minTimestamp.
func (replica *Replica) IsReadyForSessionRead(minTimestamp hlc.Timestamp) bool {
	state := replica.state
	return version.SessionReads.IsEnabled(state.ClusterVersion) && state.HighestTimestamp >= minTimestamp &&
		replica.rejoin.IsCurrent() && replica.reads.isRecent()
}

// AddReadTimestamp returns the failure of a write that this replica has decided, which may be nil, with the timestamp
// to which it raises a session. A failed precondition can reveal a purge, and reads no key above the entry that decides it.
func (replica *Replica) AddReadTimestamp(failure *pb.Error) *pb.Error {
	if failure.GetCode() != pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
		return failure
	}
	failure = proto.CloneOf(failure)                                                             // It may belong to the shard's state.
	if failure.ReadTimestamp = uint64(replica.state.HighestTimestamp); replica.apply.isRunning { // A job stores its results before its state.
		failure.ReadTimestamp = uint64(replica.highestLogTimestamp)
	}
	return failure
}

// chooseSessionTimestamp returns the highest timestamp at which span is final in state, if the read may use that one.
// Otherwise it returns the lowest that the read may use, for which it then waits.
func chooseSessionTimestamp(state *shard.State, span keyspan.Span, minTimestamp hlc.Timestamp) hlc.Timestamp {
	timestamp := state.HighestTimestamp
	lowest := max(minTimestamp, state.GetReadThreshold(), max(timestamp, hlc.MinValidTimestamp).Add(-maxPreparedWriteLag), hlc.MinValidTimestamp)
	for timestamp > lowest {
		blocking := state.FindBlockingWrite(span, timestamp)
		if blocking == nil {
			return timestamp
		}
		timestamp = hlc.Timestamp(blocking.Timestamp) - 1
	}
	return lowest
}

// isRecent reports whether the replica seems to keep up with its shard. It may query the leader.
func (queue *readQueue) isRecent() bool {
	replica, contact := queue.replica, &queue.contact
	if replica.lag.isLagging() {
		return false
	}
	if leadership := replica.leadership; leadership != nil {
		return leadership.hasQuorumOf(func(follower *follower) bool { return replica.isLive(follower.ID) })
	}
	now := replica.host.Loop.GetCycleTime()
	switch {
	case !contact.hasMessage:
		return false
	case now-contact.messageTime < leaderContactInterval:
		return true
	case !replica.election.hasLiveLeader():
		return now-max(contact.messageTime, replica.election.leaderChangeTime) < maxLeaderSilence
	case !contact.hasQuery:
		contact.hasQuery, contact.queryTime = true, now
	}
	replica.QueryLeader()
	return now-contact.queryTime < maxLeaderSilence
}
