package client

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/routing"
)

// retryWindowSize limits the window while retries wait. A failover's backlog then queues in the client,
// where the older calls of a shard that recovers later can pass it.
const retryWindowSize = 2048

// While retries wait, one tag in firstAttemptPeriod goes to a first attempt, so that one tenant's retries do not block the others.
const firstAttemptPeriod = 8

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

// removeFirst needs a queue that is not empty.
func (queue *callQueue) removeFirst() *call { return queue.removeCall(queue.firstIndex) }

// fairQueue holds unsent calls, and is fair by cost over their key prefixes.
type fairQueue struct{ admission.Queue[*call] }

func (queue *fairQueue) addCall(added *call) {
	first, second := admission.HashPrefixes(added.retry.Span.Start)
	queue.PushValue(added, admission.GetRequestBytes(len(added.payload), 0)/admission.RequestOverheadBytes, first, second)
}

// callClass selects the queue of an unsent call.
type callClass uint8

const (
	// Probes and cutoffs are sent first. They do not wait for the window, nor move it past an unanswered call.
	classUrgent callClass = iota
	// Purges and large calls keep their class in a retry, so that a bulk job never gets ahead of other calls.
	classPurge
	classLarge
	// Retries are sent before most first attempts. Otherwise each would wait for the whole backlog again.
	classRetry
	classFirstAttempt
)

func (call *call) getClass() callClass {
	switch {
	case call.probe != nil || call.retry.Operation == routing.OperationGetTimestamp:
		return classUrgent
	case (call.cutoff != 0 || call.isNamed) && !call.hasClaim:
		return classPurge
	case len(call.payload) > maxSmallCallBytes:
		return classLarge
	case call.retry.GetLastFailure() != nil:
		return classRetry
	default:
		return classFirstAttempt
	}
}

// pendingCalls holds the unanswered calls of a connection.
type pendingCalls struct {
	// sent is indexed by tag, and has sentCount calls.
	sent      callQueue
	sentCount int
	// First attempts pass through arrivals, which costs no hashing. Those that one message leaves there move to backlog.
	urgent, retries, arrivals   callQueue
	backlog, purges, largeCalls fairQueue
	// checkedRetryIndex is the end of the retries that demoteRetries has seen.
	checkedRetryIndex uint64
	// purgeTags holds the tags of the purges that were sent after the last answered one.
	purgeTags   []uint64
	window      sendWindow
	largeWindow largeWindow
}

// addCall reports whether added is the only call of its queue.
func (pending *pendingCalls) addCall(added *call) (isFirst bool) {
	queue := &pending.arrivals
	switch added.getClass() {
	case classUrgent:
		queue = &pending.urgent
	case classRetry:
		queue = &pending.retries
	case classPurge:
		pending.purges.addCall(added)
		return pending.purges.GetCount() == 1
	case classLarge:
		pending.largeCalls.addCall(added)
		return pending.largeCalls.GetCount() == 1
	case classFirstAttempt:
		if pending.backlog.GetCount() > 0 {
			pending.backlog.addCall(added)
			return false
		}
	}
	queue.addCall(added)
	return len(queue.calls) == 1
}

// sortRetries puts the oldest calls first. It changes their indexes.
func (pending *pendingCalls) sortRetries() {
	queue := &pending.retries
	queue.calls = slices.DeleteFunc(queue.calls, func(queued *call) bool { return queued == nil })
	slices.SortFunc(queue.calls, func(left, right *call) int { return cmp.Compare(left.startTime, right.startTime) })
	pending.checkedRetryIndex = 0
}

// demoteRetries moves the retries that have had no effect to the backlog. In an overload, each new leader would otherwise
// get its shard's whole backlog as retries, which pass the other flows and never fail.
func (pending *pendingCalls) demoteRetries() {
	queue := &pending.retries
	for index := max(pending.checkedRetryIndex, queue.firstIndex); index < queue.getEndIndex(); index++ {
		if queued := queue.findCall(index); queued != nil && queued.isSheddable() {
			pending.backlog.addCall(queue.removeCall(index))
		}
	}
	pending.checkedRetryIndex = queue.getEndIndex()
}

// getUnsentCount omits urgent calls and purges. It may include removed calls, but is zero without an unsent one.
func (pending *pendingCalls) getUnsentCount() int {
	return len(pending.retries.calls) + len(pending.arrivals.calls) + pending.backlog.GetCount() + pending.largeCalls.GetCount()
}

// removeCall removes and returns the sent call with tag, or nil.
func (pending *pendingCalls) removeCall(tag uint64) *call {
	removed := pending.sent.removeCall(tag)
	if removed != nil {
		pending.sentCount--
		pending.largeWindow.removeCall(tag)
	}
	return removed
}

// removeSent is removeCall, and moves the windows.
func (pending *pendingCalls) removeSent(tag uint64) *call {
	removed := pending.removeCall(tag)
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
	pending.removeCall(response.Tag)
	if index, isPurge := slices.BinarySearch(pending.purgeTags, response.Tag); isPurge {
		pending.purgeTags = slices.Delete(pending.purgeTags, index, index+1)
	}
	pending.window.startTag = min(max(pending.window.startTag+1, pending.sent.firstIndex), pending.sent.getEndIndex())
	return answered
}

// takeUnsent appends the calls of one message to calls, and returns an upper bound of their encoded
// size. They get the highest tags, in order.
func (pending *pendingCalls) takeUnsent(calls []*call) (taken []*call, size int) {
	for size < maxMessageBytes {
		next := pending.takeNext(size == 0)
		if next == nil {
			break
		}
		pending.sent.addCall(next)
		pending.sentCount++
		calls, size = append(calls, next), size+len(next.payload)+maxAttemptOverheadBytes
	}
	for len(pending.arrivals.calls) > 0 {
		pending.backlog.addCall(pending.arrivals.removeFirst())
	}
	return calls, size
}

// takeNext removes the call that gets the next tag, or returns nil. A call above maxMessageBytes has a message of its own.
func (pending *pendingCalls) takeNext(isMessageEmpty bool) *call {
	if len(pending.urgent.calls) > 0 {
		return pending.urgent.removeFirst()
	}
	tag, window := pending.sent.getEndIndex(), &pending.window
	if tag >= window.getEndTag() {
		return nil
	}
	hasTurn := func(queue *fairQueue) bool {
		return queue.GetCount() > 0 && (isMessageEmpty || len(queue.PeekNext().payload) <= maxMessageBytes)
	}
	if len(pending.purgeTags) < min(purgeWindowSize, window.getSize()/2) && hasTurn(&pending.purges) {
		pending.purgeTags = append(pending.purgeTags, tag)
		return pending.purges.PopNext()
	}
	if pending.largeWindow.isOpen() && hasTurn(&pending.largeCalls) {
		next := pending.largeCalls.PopNext()
		pending.largeWindow.addCall(tag, len(next.payload))
		return next
	}
	hasRetries, hasArrivals := len(pending.retries.calls) > 0, len(pending.arrivals.calls) > 0
	switch {
	case window.credit != 0 && pending.sentCount >= window.credit, hasRetries && tag >= window.startTag+retryWindowSize:
		return nil
	case hasRetries && (tag%firstAttemptPeriod != firstAttemptPeriod-1 || !hasArrivals && pending.backlog.GetCount() == 0):
		return pending.retries.removeFirst()
	case hasArrivals:
		return pending.arrivals.removeFirst()
	case pending.backlog.GetCount() > 0:
		return pending.backlog.PopNext()
	default:
		return nil
	}
}
