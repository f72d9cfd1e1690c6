package client

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// retryWindowSize limits the window while retries wait. A failover's backlog then queues in the client,
// where the older calls of a shard that recovers later can pass it.
const retryWindowSize = 2048

// purgeWindowSize limits the purges that are sent after the last answered one. The rest of a bulk job waits in the client,
// where other calls pass it.
const purgeWindowSize = 1024

// callQueue is a FIFO queue whose calls have consecutive indexes, by which they can be removed.
type callQueue struct {
	// calls[i] has the index firstIndex+i, or is nil once it is removed. The first is not nil.
	calls      []*call
	firstIndex uint64
}

// getEndIndex returns the index of the next call that is added.
func (queue *callQueue) getEndIndex() uint64 { return queue.firstIndex + uint64(len(queue.calls)) }

func (queue *callQueue) addCall(added *call) { queue.calls = append(queue.calls, added) }

// findCall returns the call with index, or nil.
func (queue *callQueue) findCall(index uint64) *call {
	if index < queue.firstIndex || index >= queue.getEndIndex() {
		return nil
	}
	return queue.calls[index-queue.firstIndex]
}

// removeCall removes and returns the call with index, or nil.
func (queue *callQueue) removeCall(index uint64) *call {
	removed := queue.findCall(index)
	if removed != nil {
		queue.calls[index-queue.firstIndex] = nil
	}
	for len(queue.calls) > 0 && queue.calls[0] == nil {
		queue.calls = queue.calls[1:]
		queue.firstIndex++
	}
	return removed
}

// pendingCalls holds the unanswered calls of a connection.
type pendingCalls struct {
	// sent is indexed by tag.
	sent callQueue
	// Retries are sent before first attempts. Otherwise each would wait for the whole backlog again.
	retries, firstAttempts callQueue
	// urgent holds the probes and cutoffs, which are sent first. They do not wait for the window, nor move it past an unanswered call.
	urgent callQueue
	// purges holds their first attempts, and purgeTags the tags of those that were sent after the last answered one.
	purges    callQueue
	purgeTags []uint64
	window    sendWindow
}

func (pending *pendingCalls) selectQueue(added *call) *callQueue {
	switch {
	case added.retry.GetLastFailure() != nil:
		return &pending.retries
	case added.probe != nil || added.retry.Operation == routing.OperationGetTimestamp:
		return &pending.urgent
	case (added.cutoff != 0 || added.isNamed) && !added.hasClaim:
		return &pending.purges
	default:
		return &pending.firstAttempts
	}
}

func (pending *pendingCalls) addCall(added *call) { pending.selectQueue(added).addCall(added) }

// sortRetries puts the oldest calls first. It changes their indexes.
func (pending *pendingCalls) sortRetries() {
	queue := &pending.retries
	queue.calls = slices.DeleteFunc(queue.calls, func(queued *call) bool { return queued == nil })
	slices.SortFunc(queue.calls, func(left, right *call) int { return cmp.Compare(left.startTime, right.startTime) })
}

// getUnsentCount omits urgent calls and purges. It may include removed calls, but is zero without an unsent one.
func (pending *pendingCalls) getUnsentCount() int {
	return len(pending.retries.calls) + len(pending.firstAttempts.calls)
}

// removeSent removes and returns the call with tag, or nil.
func (pending *pendingCalls) removeSent(tag uint64) *call {
	removed := pending.sent.removeCall(tag)
	if index, isPurge := slices.BinarySearch(pending.purgeTags, tag); isPurge {
		pending.purgeTags = pending.purgeTags[index+1:]
	}
	if removed != nil && (removed.probe == nil || len(pending.sent.calls) == 0) {
		pending.window.startTag = max(pending.window.startTag, tag+1, pending.sent.firstIndex)
	}
	return removed
}

// removeAnswered is removeSent for a response. Cutoffs and refusals pass the node's queue, so each moves the window by only one tag.
func (pending *pendingCalls) removeAnswered(response *pb.Response) *call {
	answered := pending.sent.findCall(response.Tag)
	if answered == nil || answered.retry.Operation != routing.OperationGetTimestamp && !response.Error.GetHasBacklog() {
		return pending.removeSent(response.Tag)
	}
	pending.sent.removeCall(response.Tag)
	if index, isPurge := slices.BinarySearch(pending.purgeTags, response.Tag); isPurge {
		pending.purgeTags = slices.Delete(pending.purgeTags, index, index+1)
	}
	pending.window.startTag = min(max(pending.window.startTag+1, pending.sent.firstIndex), pending.sent.getEndIndex())
	return answered
}

// takeUnsent appends the calls of one message to calls, and returns an upper bound of their encoded
// size. They get the highest tags, in order.
func (pending *pendingCalls) takeUnsent(calls []*call) (taken []*call, size int) {
	for _, queue := range [...]*callQueue{&pending.urgent, &pending.retries, &pending.purges, &pending.firstAttempts} {
		endTag := pending.window.getEndTag()
		if queue == &pending.retries {
			endTag = min(endTag, pending.window.startTag+retryWindowSize)
		}
		for len(queue.calls) > 0 && (queue != &pending.purges || len(pending.purgeTags) < min(purgeWindowSize, pending.window.getSize()/2)) {
			attemptSize := len(queue.calls[0].payload) + maxAttemptOverheadBytes
			if (size > 0 && size+attemptSize > maxMessageBytes) || pending.sent.getEndIndex() >= endTag && queue != &pending.urgent {
				return calls, size
			}
			next := queue.removeCall(queue.firstIndex)
			if queue == &pending.purges {
				pending.purgeTags = append(pending.purgeTags, pending.sent.getEndIndex())
			}
			pending.sent.addCall(next)
			calls, size = append(calls, next), size+attemptSize
		}
	}
	return calls, size
}
