package client

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// A window of 4,096 calls carries 100,000 calls per second only while they take under 40 ms.
	minWindowSize, initialWindowSize, maxWindowSize = 64, 4096, 16384
	// minBacklogWindowSize replaces minWindowSize for a node with a backlog, which hundreds of clients may share.
	minBacklogWindowSize = 4
	// responsesPerIncrease is how many responses that are not refusals widen the window by one.
	responsesPerIncrease = 16
	// creditLifetime keeps the calls of a stalled shard from holding a credit that no response renews.
	creditLifetime = 500 * time.Millisecond
	// A window holds calls for at most responseWindowBytes of responses, which is more than a socket buffers. The rest would wait
	// for the socket in the order of their tags. The mean size follows the last responseSampleCount responses.
	responseWindowBytes, responseSampleCount = 8 << 20, 128
)

// sendWindow limits how far a connection sends beyond its highest answered tag. Later attempts wait
// in the client, where they cost the node nothing; otherwise, refusing the retries of a large
// backlog takes all of the node's time. The unanswered calls of one stalled shard do not close the
// window, because the responses of other shards move it. The zero value has the initial size.
type sendWindow struct {
	// startTag is above every sent attempt that was answered or withdrawn.
	startTag uint64
	// reduction is initialWindowSize minus the window's size, in responses.
	reduction int
	// reducedTag is the first tag sent after the last reduction. Refusals below it belong to the same overload.
	reducedTag uint64
	// credit limits the unanswered calls, unless it is zero. It was set at creditTime.
	credit     int
	creditTime time.Duration
	// responseBytes is the mean size of a response, or zero if none has arrived within creditLifetime.
	responseBytes int
}

func (window *sendWindow) getSize() int {
	return initialWindowSize - window.reduction/responsesPerIncrease
}

// getEndTag returns the lowest tag that may not be sent yet.
func (window *sendWindow) getEndTag() uint64 {
	size := window.getSize()
	if size*window.responseBytes > responseWindowBytes {
		size = min(size, max(responseWindowBytes/window.responseBytes, minWindowSize))
	}
	return window.startTag + uint64(size)
}

// recordResponseBytes follows a batch of responseCount responses with byteCount bytes.
func (window *sendWindow) recordResponseBytes(responseCount, byteCount int) {
	window.responseBytes = (window.responseBytes*responseSampleCount + byteCount) / (responseSampleCount + responseCount)
}

func (window *sendWindow) setSize(size int) {
	window.reduction = (initialWindowSize - size) * responsesPerIncrease
}

// recordCredit follows a batch of responseCount responses. Without a new credit, the last one doubles in each round trip, because
// a whole window at once would renew the node's backlog.
func (window *sendWindow) recordCredit(credit, responseCount int, now time.Duration) {
	if credit == 0 && window.credit != 0 && window.credit < window.getSize() {
		credit = window.credit + responseCount
	}
	window.credit, window.creditTime = credit, now
}

// recordResponse halves the window once per overload, and otherwise widens it. failure is nil for a success.
func (window *sendWindow) recordResponse(tag, unsentTag uint64, failure *pb.Error) {
	switch {
	case failure.GetCode() != pb.ErrorCode_ERROR_CODE_OVERLOADED || failure.IsRateLimited:
		window.reduction = max(window.reduction-1, (initialWindowSize-maxWindowSize)*responsesPerIncrease)
	case tag < window.reducedTag:
	case failure.HasBacklog: // Halving the unused part of the window would not relieve the node.
		window.setSize(max(min(window.getSize(), 2*int(unsentTag-tag))/2, minBacklogWindowSize))
		window.reducedTag = unsentTag
	default:
		window.setSize(max(window.getSize()/2, minWindowSize))
		window.reducedTag = unsentTag
	}
}

const (
	// Calls above maxSmallCallBytes are sent while those of the last largeCallLifetime have under largeWindowBytes unanswered.
	maxSmallCallBytes, largeWindowBytes = 32 << 10, 8 << 20
	largeCallLifetime                   = time.Second
)

// largeWindow bounds the bytes that are ahead of a small call, in the socket and in the node's budget for large requests.
type largeWindow struct {
	// calls are in the order of their tags.
	calls     []largeCall
	byteCount int
}

type largeCall struct {
	tag       uint64
	byteCount int
	// observedTime is that of the first removeExpired after the call was sent, or zero.
	observedTime time.Duration
}

func (window *largeWindow) isOpen() bool { return window.byteCount < largeWindowBytes }

func (window *largeWindow) addCall(tag uint64, byteCount int) {
	window.calls, window.byteCount = append(window.calls, largeCall{tag: tag, byteCount: byteCount}), window.byteCount+byteCount
}

func (window *largeWindow) removeCall(tag uint64) {
	if index, isFound := slices.BinarySearchFunc(window.calls, tag, func(sent largeCall, tag uint64) int { return cmp.Compare(sent.tag, tag) }); isFound {
		window.byteCount -= window.calls[index].byteCount
		window.calls = slices.Delete(window.calls, index, index+1)
	}
}

func (window *largeWindow) removeExpired(now time.Duration) {
	for index := range window.calls {
		window.calls[index].observedTime = cmp.Or(window.calls[index].observedTime, now)
	}
	for len(window.calls) > 0 && now-window.calls[0].observedTime > largeCallLifetime {
		window.removeCall(window.calls[0].tag)
	}
}
