package client

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

const (
	// A window of 4,096 calls carries 100,000 calls per second only while they take under 40 ms.
	minWindowSize, initialWindowSize, maxWindowSize = 64, 4096, 16384
	// minBacklogWindowSize replaces minWindowSize for a node with a backlog, which hundreds of clients may share.
	minBacklogWindowSize = 4
	// responsesPerIncrease is how many responses that are not refusals widen the window by one.
	responsesPerIncrease = 16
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
}

func (window *sendWindow) getSize() int {
	return initialWindowSize - window.reduction/responsesPerIncrease
}

// getEndTag returns the lowest tag that may not be sent yet.
func (window *sendWindow) getEndTag() uint64 { return window.startTag + uint64(window.getSize()) }

func (window *sendWindow) setSize(size int) {
	window.reduction = (initialWindowSize - size) * responsesPerIncrease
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
