package replica

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// An add fails while a cross-shard write is prepared on its counter, and a logged failure costs nearly as much as a commit. The
// leader therefore logs the writes of one counter in their order of arrival, each after the preceding cross-shard write or group has finished.
// A waiting write is in no log and holds no key, so nothing deadlocks. Apply detects every conflict without this queue.

const (
	// counterStallTimeout is how long a running write delays its successors. It may wait for an unavailable shard, and they
	// should get a definite error before routing.AttemptTimeout makes their outcome unknown.
	counterStallTimeout = time.Second
	// These estimate the memory of a waiting attempt beyond its encoded size.
	queuedAttemptBytes, queuedOperationBytes = 1 << 10, 256
)

// counterQueue orders the writes with adds of one leadership.
type counterQueue struct {
	writes map[tombstone.RequestID]*queuedWrite
	// lastWrites has the newest write of each counter that a new one must follow.
	lastWrites map[string]*queuedWrite
	// running are the writes that the log has, that wait for their exposure, or that have a prepared part in the shard.
	running          []*queuedWrite
	isCheckScheduled bool
	// openGroup has the writes of the group openGroupID while releaseGroup submits them.
	openGroupID uint64
	openGroup   []*queuedWrite
}

type queuedWrite struct {
	id       tombstone.RequestID
	counters []string
	// attempts wait until predecessorCount is zero. A retry joins its first attempt, and so keeps its position.
	attempts         []deferredProposal
	predecessorCount int
	successors       []*queuedWrite
	// isReleased is set once attempts bypass the queue. isRunning is set for an element of running, since the monotonic startTime.
	isReleased, isRunning, isStalled bool
	startTime                        time.Duration
}

func listCounters(request *pb.WriteRequest) (counters []string) {
	for _, mutation := range request.Mutations {
		if mutation.IsAdd() {
			counters = append(counters, string(mutation.Key))
		}
	}
	return counters
}

// getOrAddWrite returns the write id. A new one follows the last write of each of counters.
func (queue *counterQueue) getOrAddWrite(id tombstone.RequestID, counters []string) *queuedWrite {
	if existing := queue.writes[id]; existing != nil {
		return existing
	}
	if queue.writes == nil {
		queue.writes, queue.lastWrites = map[tombstone.RequestID]*queuedWrite{}, map[string]*queuedWrite{}
	}
	write := &queuedWrite{id: id, counters: counters}
	queue.writes[id] = write
	for _, counter := range counters {
		if last := queue.lastWrites[counter]; last != nil && last != write {
			last.addSuccessor(write)
		}
		queue.lastWrites[counter] = write
	}
	return write
}

func (write *queuedWrite) addSuccessor(successor *queuedWrite) {
	write.successors = append(write.successors, successor)
	successor.predecessorCount++
}

// detachWrite ends every wait for write, and appends the successors that have no other predecessor to ready.
func (queue *counterQueue) detachWrite(write *queuedWrite, ready []*queuedWrite) []*queuedWrite {
	for _, counter := range write.counters {
		if queue.lastWrites[counter] == write {
			delete(queue.lastWrites, counter)
		}
	}
	for _, successor := range write.successors {
		if successor.predecessorCount--; successor.predecessorCount == 0 && !successor.isReleased {
			ready = append(ready, successor)
		}
	}
	write.counters, write.successors = nil, nil
	return ready
}

// mustQueueWrite reports whether the write id, which adds to counters, must wait for an earlier one.
func (proposer *proposer) mustQueueWrite(id tombstone.RequestID, counters []string) bool {
	queue := &proposer.counterQueue
	if len(counters) == 0 {
		return false
	}
	if write := queue.writes[id]; write != nil {
		return !write.isReleased
	}
	return slices.ContainsFunc(counters, func(counter string) bool { return queue.lastWrites[counter] != nil }) ||
		proposer.findBlockingPart(counters) != nil
}

// findBlockingPart returns a prepared part that may change one of counters and has not stalled, or nil.
func (proposer *proposer) findBlockingPart(counters []string) *shard.PreparedWrite {
	state := proposer.replica.state
	if len(state.Prepared) == 0 {
		return nil
	}
	hull := keyspan.Span{Start: []byte(slices.Min(counters)), End: keyspan.FromKey([]byte(slices.Max(counters))).End}
	var spans []keyspan.Span
	for _, counter := range counters {
		spans = append(spans, keyspan.FromKey([]byte(counter)))
	}
	for _, prepared := range state.Prepared {
		if !prepared.Overlaps(hull) || !slices.ContainsFunc(spans, prepared.Overlaps) {
			continue
		}
		// A waiting write has the ID of a part only if a client has reused that ID. Waiting for it could deadlock.
		if write := proposer.counterQueue.writes[prepared.GetRequestID()]; write == nil || write.isRunning && !write.isStalled {
			return prepared
		}
	}
	return nil
}

// waitForBlockingPart makes write follow the result of findBlockingPart, and reports whether there is one.
func (proposer *proposer) waitForBlockingPart(write *queuedWrite) bool {
	prepared := proposer.findBlockingPart(write.counters)
	if prepared != nil {
		proposer.markRunning(prepared.GetRequestID(), nil).addSuccessor(write)
	}
	return prepared != nil
}

// queueWrite makes an attempt wait, for which mustQueueWrite holds. The queues take at most half of the node's budget for proposals.
func (proposer *proposer) queueWrite(id tombstone.RequestID, counters []string, attempt deferredProposal) {
	host, request := proposer.replica.host, attempt.write
	attempt.byteCount = request.SizeVT() + queuedAttemptBytes + queuedOperationBytes*len(request.Mutations)
	if host.proposalBytes+attempt.byteCount > host.MaxProposalBytes/2 {
		attempt.respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT,
			"shard %d has an unfinished write of a counter, and %d bytes of writes already wait", proposer.replica.shardID, host.proposalBytes)})
		return
	}
	host.proposalBytes += attempt.byteCount
	write := proposer.counterQueue.getOrAddWrite(id, counters)
	if write.attempts = append(write.attempts, attempt); write.predecessorCount == 0 && len(write.attempts) == 1 {
		proposer.waitForBlockingPart(write)
	}
}

// markRunning records that the cross-shard write id is proposed or prepared.
func (proposer *proposer) markRunning(id tombstone.RequestID, counters []string) *queuedWrite {
	queue := &proposer.counterQueue
	write := queue.getOrAddWrite(id, counters)
	if !write.isRunning {
		write.isReleased, write.isRunning, write.startTime = true, true, proposer.replica.host.Loop.GetMonotonicTime()
		queue.running = append(queue.running, write)
		proposer.scheduleStallCheck()
	}
	return write
}

func (proposer *proposer) scheduleStallCheck() {
	queue, replica := &proposer.counterQueue, proposer.replica
	if queue.isCheckScheduled || len(queue.running) == 0 {
		return
	}
	queue.isCheckScheduled = true
	replica.host.Loop.Schedule(counterStallTimeout/4, func() {
		queue.isCheckScheduled = false
		proposer.releaseQueuedWrites()
		proposer.scheduleStallCheck()
	})
}

// releaseQueuedWrites submits the writes whose predecessors have finished or stalled.
func (proposer *proposer) releaseQueuedWrites() {
	queue, replica := &proposer.counterQueue, proposer.replica
	if len(queue.running) == 0 {
		return
	}
	var ready []*queuedWrite
	state, leadership, now := replica.state, replica.leadership, replica.host.Loop.GetMonotonicTime()
	queue.running = slices.DeleteFunc(queue.running, func(write *queuedWrite) bool {
		isFinished := write.predecessorCount == 0 && state.FindPending(write.id) == nil && state.FindPrepared(write.id) == nil && !proposer.unapplied.containsID(write.id) &&
			!slices.ContainsFunc(proposer.deferred, func(deferred deferredProposal) bool {
				return deferred.write != nil && shardpb.ConvertRequestID(deferred.write.Id) == write.id
			})
		if write.isStalled = now-write.startTime >= counterStallTimeout; isFinished || write.isStalled {
			ready = queue.detachWrite(write, ready)
		}
		if isFinished {
			delete(queue.writes, write.id)
		}
		return isFinished
	})
	for index := 0; index < len(ready) && replica.leadership == leadership; index++ {
		write := ready[index]
		if proposer.waitForBlockingPart(write) || proposer.releaseGroup(write) {
			continue
		}
		if proposer.submitAttempts(write); !write.isRunning { // It was refused or deferred, or one entry applies it before those of its successors.
			ready = queue.detachWrite(write, ready)
			delete(queue.writes, write.id)
		}
	}
}

func (proposer *proposer) submitAttempts(write *queuedWrite) {
	attempts := write.attempts
	write.isReleased, write.attempts = true, nil
	for _, attempt := range attempts {
		proposer.replica.host.proposalBytes -= attempt.byteCount
		proposer.replica.WriteGuarded(attempt.write, attempt.guard, attempt.respond)
	}
}

// takeAttempts empties the queue, and returns the attempts that waited.
func (queue *counterQueue) takeAttempts() (attempts []deferredProposal) {
	for _, id := range slices.SortedFunc(maps.Keys(queue.writes), tombstone.RequestID.Compare) {
		attempts = append(attempts, queue.writes[id].attempts...)
	}
	*queue = counterQueue{}
	return attempts
}
