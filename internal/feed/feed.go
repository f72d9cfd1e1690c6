package feed

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/feed/feedpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/security"
)

const (
	// heartbeatInterval is the silence after which a feed without progress sends an empty response.
	heartbeatInterval = time.Second
	// startTimeout bounds the search for the start of a feed without one, and then its commit.
	startTimeout = 5 * time.Second
)

// Response is a pb.WatchResponse whose changes are encoded.
type Response struct {
	// Each of EncodedChanges is a pb.WatchResponse with only changes.
	EncodedChanges [][]byte
	// Trailer has the other fields.
	Trailer *pb.WatchResponse
}

// Consumer receives a feed, on the loop.
type Consumer struct {
	// Send passes on one response. The next call follows that of done.
	Send func(response Response, done func())
	// OnEnd is called once, unless the feed is cancelled. failure is nil after the last response.
	OnEnd func(failure *pb.Error)
}

// Feed serves one WatchRequest. Each key of its span has exactly one cursor, in idleCursors or in one of heldSets.
type Feed struct {
	service  *Service
	consumer Consumer
	// scan is the read that the user must be permitted, and policy the last one that has permitted it.
	scan           *pb.Request
	policy         *security.Policy
	restrictedUser string
	// index is the position in service.feeds.
	index           int
	resolved, until hlc.Timestamp
	// limits are the ascending timestamps at which each cursor stops. The last one is until.
	limits []hlc.Timestamp
	// idleCursors are polled once the consumer has been given every change.
	idleCursors []*feedpb.Cursor
	heldSets    []*cursorSet
	// silenceTimes has, by the start key of a shard, the time since which no voter has answered a poll.
	silenceTimes map[string]time.Duration
	// answerTime is that of the last answered poll.
	answerTime time.Duration
	// pageBytes is the size that a poll asks for. It follows the responses, so that an idle feed reserves no memory.
	pageBytes int
	// queue has the encoded changes that the consumer has not been given.
	queue                        [][]byte
	bufferedBytes, reservedBytes int
	sendTime                     time.Duration
	// waitSequence is zero unless the feed waits for memory.
	startSequence, waitSequence uint64
	// isRecent is set if resolved was at most maxRecentAge old at sendTime.
	isRecent bool

	isSending, isScheduled, isBehind, needsHeartbeat, hasEnded bool
}

// StartFeed serves a valid request of user. It calls consumer only after it has returned.
func (service *Service) StartFeed(user string, request *pb.WatchRequest, consumer Consumer) *Feed {
	feed := &Feed{
		service: service, consumer: consumer, index: len(service.feeds), until: cmp.Or(hlc.Timestamp(request.UntilTimestamp), hlc.MaxTimestamp),
		silenceTimes: map[string]time.Duration{}, startSequence: service.takeSequence(),
		scan: &pb.Request{
			Principal: user, Scan: &pb.ScanRequest{Span: request.Span, ReadTimestamp: request.FromTimestamp, Limit: 1, KeysOnly: true},
		},
	}
	service.feeds = append(service.feeds, feed)
	service.options.Loop.Post(func() { feed.findStart(request) })
	return feed
}

func (feed *Feed) findStart(request *pb.WatchRequest) {
	options := &feed.service.options
	if request.ClusterId != 0 && request.ClusterId != uint64(options.ClusterID) {
		feed.endWithFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"the feed began on cluster %d, and this is cluster %d: discard the copy", request.ClusterId, uint64(options.ClusterID)))
		return
	}
	if failure := feed.service.checkConnectivity(); failure != nil {
		feed.endWithFailure(failure)
		return
	}
	check := feed.scan // It refuses a start that is in the future.
	if request.FromTimestamp == 0 {
		check = &pb.Request{
			Principal:    feed.scan.Principal,
			GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{request.Span}, CutoffTimeoutNanoseconds: uint64(startTimeout)},
		}
	}
	begin := func(response *pb.Response) {
		start, failure := hlc.Timestamp(cmp.Or(request.FromTimestamp, response.GetTimestamp.GetTimestamp())), response.Error
		if failure.GetCode() == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT { // Unlike a purge, a feed may try again.
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", failure.Message)
		} else if failure.GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && failure.Timestamp != 0 { // Only a hold keeps start readable.
			failure = newBelowHistoryError(start, hlc.Timestamp(failure.Timestamp))
		} else if failure == nil && feed.until < start {
			failure = pb.NewInvalidError("until_timestamp %d is below the feed's start %d", feed.until, start)
		}
		options.Loop.Post(func() {
			switch {
			case failure != nil:
				feed.endWithFailure(failure)
			case request.FromTimestamp == 0:
				feed.startAtCutoff(request.Span.GetKeySpan(), start)
			default:
				feed.startAt(request.Span.GetKeySpan(), start)
			}
		})
	}
	options.Access.ServeClient(check, begin, func(request *pb.Request, respond func(*pb.Response)) {
		if request.GetTimestamp != nil {
			feed.findStartTimestamp(request, respond)
		} else {
			options.Coordinator.Serve(request, respond)
		}
	})
}

// findStartTimestamp answers a request for a cutoff. For more shards than one node can poll, it returns their highest timestamp, which
// is as good once startAtCutoff has committed it.
func (feed *Feed) findStartTimestamp(request *pb.Request, respond func(*pb.Response)) {
	coordinator, span := feed.service.options.Coordinator, request.GetTimestamp.Spans[0].GetKeySpan()
	if !coordinator.IsDividedBySweeps(span) {
		coordinator.Serve(request, respond)
		return
	}
	coordinator.FindHighestTimestamp(span, func(highest hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
		} else {
			respond(&pb.Response{GetTimestamp: &pb.GetTimestampResponse{Timestamp: uint64(highest)}})
		}
	})
}

// startAtCutoff first makes the shards commit cutoff. It covers writes in progress, which a later latest read below it would miss too.
func (feed *Feed) startAtCutoff(span keyspan.Span, cutoff hlc.Timestamp) {
	feed.service.options.Coordinator.CommitTimestamp(span, cutoff, startTimeout, func(failure *pb.Error) {
		if failure != nil {
			feed.endWithFailure(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "commit the feed's start %d: %s", cutoff, failure.Message))
		} else {
			feed.startAt(span, cutoff)
		}
	})
}

// startAt divides a long catch-up into passes over the span, so that a consumer which fails meanwhile keeps some progress.
func (feed *Feed) startAt(span keyspan.Span, start hlc.Timestamp) {
	if lag := feed.service.options.getAge(start); lag > maxRecentAge {
		for _, divisor := range []time.Duration{64, 8} {
			feed.limits = append(feed.limits, min(feed.until, start.Add(lag/divisor)))
		}
	}
	feed.limits = append(feed.limits, feed.until)
	feed.addIdleCursors(&feedpb.Cursor{Start: span.Start, End: span.End, Timestamp: uint64(start)})
	feed.scheduleHeartbeat(heartbeatInterval)
}

func (feed *Feed) scheduleHeartbeat(delay time.Duration) {
	loop := feed.service.options.Loop
	loop.Schedule(delay, func() {
		if feed.hasEnded {
			return
		}
		remaining := feed.sendTime + heartbeatInterval - loop.GetMonotonicTime()
		if remaining <= 0 {
			feed.needsHeartbeat, remaining = true, heartbeatInterval
			feed.addIdleCursors()
		}
		feed.scheduleHeartbeat(remaining)
	})
}

// Cancel ends the feed without a call of OnEnd.
func (feed *Feed) Cancel() {
	if feed.hasEnded {
		return
	}
	service := feed.service
	last := service.feeds[len(service.feeds)-1]
	service.feeds[feed.index], last.index = last, feed.index
	service.feeds = slices.Delete(service.feeds, len(service.feeds)-1, len(service.feeds))
	feed.releaseBytes(feed.bufferedBytes)
	feed.hasEnded, feed.queue = true, nil
}

// endWithFailure reports failure, which may be nil, without its routes. They could reveal keys outside the span.
func (feed *Feed) endWithFailure(failure *pb.Error) {
	if feed.hasEnded {
		return
	}
	feed.Cancel()
	if failure != nil {
		failure = &pb.Error{Code: failure.Code, Message: failure.Message, Timestamp: failure.Timestamp}
	}
	feed.consumer.OnEnd(failure)
}

func (feed *Feed) addBufferedBytes(delta int) {
	feed.bufferedBytes += delta
	feed.service.stats.BufferedBytes += delta
}

// addIdleCursors continues in a later callback, so that the responses which arrive together share their next polls.
func (feed *Feed) addIdleCursors(cursors ...*feedpb.Cursor) {
	feed.idleCursors = append(feed.idleCursors, cursors...)
	if !feed.isScheduled {
		feed.isScheduled = true
		feed.service.options.Loop.Post(feed.sendNextResponse)
	}
}

// checkPermission applies the node's current roles.
func (feed *Feed) checkPermission() *pb.Error {
	user := feed.scan.Principal
	if access.IsUnrestricted(user) {
		return nil
	}
	policy, failure := feed.service.options.Access.GetPolicy(user)
	if failure != nil || policy == feed.policy {
		return failure
	}
	feed.policy, feed.restrictedUser = policy, ""
	if policy.AuthorizeHeldRead(user, feed.scan, func(keyspan.Span) bool { return false }) != nil {
		feed.restrictedUser = user
	}
	return policy.AuthorizeRequest(user, feed.scan)
}

// sendNextResponse gives the consumer the first queued changes. Once there are no others, it also resolves a timestamp and polls again.
func (feed *Feed) sendNextResponse() {
	feed.isScheduled = false
	if feed.hasEnded || feed.isSending {
		return
	}
	if failure := feed.checkPermission(); failure != nil || feed.resolved == feed.until {
		feed.endWithFailure(failure)
		return
	}
	options, response, byteCount := &feed.service.options, Response{Trailer: new(pb.WatchResponse)}, 0
	for _, changes := range feed.queue {
		if byteCount > 0 && byteCount+len(changes) > maxPageBytes {
			break
		}
		response.EncodedChanges, byteCount = append(response.EncodedChanges, changes), byteCount+len(changes)
	}
	feed.queue = slices.Delete(feed.queue, 0, len(response.EncodedChanges))
	if len(feed.queue) == 0 {
		if resolved := feed.getLowestCursor(); resolved > feed.resolved {
			feed.resolved = resolved
			response.Trailer.ResolvedTimestamp, response.Trailer.ClusterId = uint64(resolved), uint64(options.ClusterID)
		}
		feed.pollIdleCursors()
	}
	if byteCount == 0 && response.Trailer.ResolvedTimestamp == 0 && !feed.needsHeartbeat {
		return
	}
	feed.isSending, feed.needsHeartbeat, feed.sendTime = true, false, options.Loop.GetMonotonicTime()
	feed.isRecent = options.getAge(feed.resolved) <= maxRecentAge
	feed.consumer.Send(response, func() {
		feed.isSending = false
		if !feed.hasEnded {
			feed.service.stats.SentBytes += uint64(byteCount)
			feed.releaseBytes(byteCount)
			feed.addIdleCursors()
		}
	})
}
