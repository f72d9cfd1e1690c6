package replica

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// CrossShardListener is the part of a Listener that shortens the waits for writes that cross shards.
type CrossShardListener interface {
	// OnCrossShardProposal reports that a leader has accepted such a write, and returns its new responder.
	OnCrossShardProposal(replica *Replica, request *pb.WriteRequest, respond Responder) Responder
	// OnBlockedRead asks the home shard of prepared to commit it above timestamp. If the write is undecided and
	// that is promised, it calls onUndecided later.
	OnBlockedRead(replica *Replica, prepared *shard.PreparedWrite, timestamp hlc.Timestamp, onUndecided func())
}

// A leader's read need not wait for an undecided write. The write's home shard can promise, without a log entry, to commit it
// above the read's timestamp. A latest read counts only the answer to a query that was sent after it arrived, because the write
// may have been acknowledged since an earlier one.

// commitQuery is the state of the queries about one prepared part.
type commitQuery struct {
	// answeredNumber is that of the last query that found the write undecided.
	answeredNumber uint64
	// isBusy is set during a query, and permanently after any other answer.
	isBusy bool
	// startTime is the monotonic time of the last query.
	startTime time.Duration
}

type commitQueries struct {
	// count numbers the queries.
	count uint64
	byID  map[tombstone.RequestID]*commitQuery
}

// isUndecidedSinceArrival reports whether a query that followed the read's arrival has found the write of prepared undecided.
func (read *read) isUndecidedSinceArrival(prepared *shard.PreparedWrite) bool {
	query := read.replica.reads.queries.byID[prepared.GetRequestID()]
	return read.done == nil && query != nil && query.answeredNumber > read.priorQueryCount
}

// queryCommit asks the home shard of prepared, which blocks a read, to commit it above the applied timestamp.
func (queue *readQueue) queryCommit(prepared *shard.PreparedWrite) {
	replica, id := queue.replica, prepared.GetRequestID()
	leadership := replica.leadership
	if leadership == nil || !leadership.isReady {
		return
	}
	query := queue.queries.getOrCreateQuery(id, replica.state)
	if query.isBusy {
		return
	}
	queue.queries.count++
	query.isBusy, query.startTime = true, replica.host.Loop.GetMonotonicTime()
	number, timestamp := queue.queries.count, replica.state.HighestTimestamp
	replica.host.Listener.OnBlockedRead(replica, prepared, timestamp, func() {
		if replica.leadership == leadership && replica.state.FindPrepared(id).GetTimestamp() == prepared.Timestamp {
			query.answeredNumber, query.isBusy = number, false
			replica.state.MarkCommitBound(id, timestamp)
			queue.releaseMarkedReads(id)
		}
	})
}

func (queries *commitQueries) getOrCreateQuery(id tombstone.RequestID, state *shard.State) *commitQuery {
	if query := queries.byID[id]; query != nil {
		return query
	}
	if queries.byID == nil {
		queries.byID = map[tombstone.RequestID]*commitQuery{}
	}
	if len(queries.byID) > 2*len(state.Prepared) {
		for other := range queries.byID {
			if state.FindPrepared(other) == nil {
				delete(queries.byID, other)
			}
		}
	}
	queries.byID[id] = new(commitQuery)
	return queries.byID[id]
}

// GetStallTime returns for how long reads have waited for a write that would block a read of span at timestamp, which is zero
// for a latest read. It returns zero if there is no such write.
func (replica *Replica) GetStallTime(span keyspan.Span, timestamp hlc.Timestamp) (stallTime time.Duration) {
	state, queries := replica.state, replica.reads.queries.byID
	var isUndecided func(*shard.PreparedWrite) bool
	if timestamp == 0 {
		timestamp, isUndecided = state.HighestTimestamp, func(*shard.PreparedWrite) bool { return false }
	}
	if replica.leadership == nil || state.FindAwaitedWrite(span, min(timestamp, state.HighestTimestamp), isUndecided) == nil {
		return 0
	}
	for _, prepared := range state.Prepared {
		if query := queries[prepared.GetRequestID()]; query != nil && query.isBusy && hlc.Timestamp(prepared.Timestamp) <= timestamp && prepared.Overlaps(span) {
			stallTime = max(stallTime, replica.host.Loop.GetMonotonicTime()-query.startTime)
		}
	}
	return stallTime
}

// MarkOrdered is shard.State.MarkOrdered, and releases the reads that wait for the part.
func (replica *Replica) MarkOrdered(id tombstone.RequestID) {
	replica.state.MarkOrdered(id)
	replica.reads.releaseMarkedReads(id)
}

// releaseMarkedReads runs the reads that a new mark of the part id permits.
func (queue *readQueue) releaseMarkedReads(id tombstone.RequestID) {
	isAwaited := false
	for _, read := range queue.waiting {
		if read.blockingWrite != nil && read.blockingWrite.GetRequestID() == id {
			read.blockingWrite, isAwaited = nil, true
		}
	}
	if isAwaited {
		queue.releaseReads()
	}
}
