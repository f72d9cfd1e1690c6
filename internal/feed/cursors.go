package feed

import (
	"bytes"
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed/feedpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	minPageBytes, maxPageBytes = 16 << 10, 1 << 20
	// A poll without changes returns when its cursors are from minResolvedAge to maxResolvedAge old. The choice is random,
	// so that the feeds of one shard do not all send at once.
	minResolvedAge, maxResolvedAge = 500 * time.Millisecond, 750 * time.Millisecond
	// A poll that may read tables and return a large page gets more time.
	pollTimeout, catchUpTimeout = maxPollWait + 500*time.Millisecond, 10 * time.Second
	// maxSilence is how long no voter of a shard may answer before the feed considers another node, from which its heartbeats keep its consumer.
	maxSilence = 5 * time.Second
)

// cursorSet stands for the cursors of one poll or one search for a leader.
type cursorSet struct {
	lowestTimestamp hlc.Timestamp
	// index is the position in Feed.heldSets.
	index int
}

// holdCursors keeps the resolved timestamp at or below cursors until the call of release.
func (feed *Feed) holdCursors(cursors ...*feedpb.Cursor) (release func()) {
	set := &cursorSet{getLowestTimestamp(cursors), len(feed.heldSets)}
	feed.heldSets = append(feed.heldSets, set)
	return func() {
		last := feed.heldSets[len(feed.heldSets)-1]
		feed.heldSets[set.index], last.index = last, set.index
		feed.heldSets = feed.heldSets[:len(feed.heldSets)-1]
	}
}

func (feed *Feed) getLowestCursor() hlc.Timestamp {
	lowest := getLowestTimestamp(feed.idleCursors)
	for _, set := range feed.heldSets {
		lowest = min(lowest, set.lowestTimestamp)
	}
	return lowest
}

// getLimit keeps the limit of a cursor that has not reached it.
func (feed *Feed) getLimit(cursor *feedpb.Cursor) uint64 {
	if cursor.Timestamp < cursor.LimitTimestamp {
		return cursor.LimitTimestamp
	}
	index, _ := slices.BinarySearch(feed.limits, hlc.Timestamp(cursor.Timestamp+1))
	return uint64(feed.limits[index])
}

// pollIdleCursors joins adjacent cursors, divides them among the shards, and sends one poll to each node.
func (feed *Feed) pollIdleCursors() {
	cursors := make([]*feedpb.Cursor, 0, len(feed.idleCursors))
	feed.idleCursors = slices.DeleteFunc(feed.idleCursors, func(cursor *feedpb.Cursor) bool {
		isOpen := hlc.Timestamp(cursor.Timestamp) < feed.until
		if isOpen {
			cursors = append(cursors, cursor)
		}
		return isOpen
	})
	if len(cursors) == 0 {
		return
	}
	slices.SortFunc(cursors, func(left, right *feedpb.Cursor) int { return bytes.Compare(left.Start, right.Start) })
	cursorsByNode := map[identity.NodeID][]*feedpb.Cursor{}
	for len(cursors) > 0 {
		joined := feedpb.Cursor{Start: cursors[0].Start, End: cursors[0].End, Timestamp: cursors[0].Timestamp}
		joined.LimitTimestamp, cursors = feed.getLimit(cursors[0]), cursors[1:]
		for len(cursors) > 0 && cursors[0].Timestamp == joined.Timestamp && bytes.Equal(cursors[0].Start, joined.End) {
			joined.End, cursors = cursors[0].End, cursors[1:]
		}
		span := keyspan.Span{Start: joined.Start, End: joined.End}
		for _, segment := range feed.service.options.Routes.GetSegments(span) {
			node := feed.service.selectNode(segment.Route)
			cursorsByNode[node] = append(cursorsByNode[node], joined.WithSpan(span.Intersect(segment.Span)))
		}
	}
	for _, node := range slices.Sorted(maps.Keys(cursorsByNode)) {
		if node == 0 {
			feed.handleSilence(cursorsByNode[node])
		} else {
			feed.sendPoll(node, cursorsByNode[node])
		}
	}
	feed.isBehind = false
}

func (feed *Feed) sendPoll(node identity.NodeID, cursors []*feedpb.Cursor) {
	options, releaseCursors := &feed.service.options, feed.holdCursors(cursors...)
	maxBytes, releasePage := feed.reservePage()
	age, timeout := options.getAge(getLowestTimestamp(cursors)), pollTimeout
	if age > maxRecentAge {
		timeout = min(age, catchUpTimeout)
	}
	request := &feedpb.PollRequest{
		Cursors: cursors, MaxBytes: int64(maxBytes), IsBehind: feed.isBehind, RestrictedUser: feed.restrictedUser,
		WaitNanoseconds: int64(minResolvedAge-age) + options.Random.Int64N(int64(maxResolvedAge-minResolvedAge)),
	}
	pollMethod.Call(options.Endpoint, node, request, timeout, func(response *feedpb.PollResponse, err error) {
		handle := func(rolesFailure *pb.Error) {
			releaseCursors()
			releasePage()
			feed.service.evictStalledFeeds()
			switch {
			case feed.hasEnded:
			case err != nil:
				feed.handleSilence(cursors)
			case rolesFailure != nil:
				feed.endWithFailure(rolesFailure)
			default:
				feed.handleResponse(node, request, response)
			}
		}
		if feed.policy == nil {
			handle(nil)
		} else { // A revocation succeeds only once every shard has logged it, so it precedes each later change.
			options.Access.RequireRoles(response.GetRolesVersion(), handle)
		}
	})
}

func (feed *Feed) handleResponse(node identity.NodeID, request *feedpb.PollRequest, response *feedpb.PollResponse) {
	options, byteCount := &feed.service.options, len(response.EncodedChanges)
	feed.answerTime = options.Loop.GetMonotonicTime()
	if len(feed.silenceTimes) > 0 {
		for _, cursor := range request.Cursors {
			delete(feed.silenceTimes, feed.service.findShardStart(cursor.Start))
		}
	}
	isRetry := feed.waitSequence != 0 && getLowestTimestamp(request.Cursors) <= feed.getLowestCursor()
	switch {
	case response.Error != nil:
		feed.endWithFailure(response.Error)
	case byteCount > 0 && !feed.admitChanges(byteCount, isRetry): // The changes are read again.
		release := feed.holdCursors(request.Cursors...)
		feed.pageBytes = 0
		feed.waitForMemory(byteCount, isRetry, func() {
			release()
			feed.isBehind = true
			feed.addIdleCursors(request.Cursors...)
		})
	default:
		options.Routes.UpdateAll(response.Routes)
		feed.redirectCursors(node, response.RefusedCursors)
		feed.addIdleCursors(response.Cursors...)
		feed.isBehind = feed.isBehind || response.IsBehind
		feed.pageBytes = max(feed.pageBytes-feed.pageBytes/16, 2*byteCount)
		if response.IsBehind {
			feed.pageBytes = max(feed.pageBytes, 4*int(request.MaxBytes))
		}
		feed.pageBytes = min(feed.pageBytes, maxPageBytes)
		if byteCount > 0 {
			feed.queue = append(feed.queue, response.EncodedChanges)
			feed.addBufferedBytes(byteCount)
		}
	}
}

// handleSilence continues after no node has answered for cursors.
func (feed *Feed) handleSilence(cursors []*feedpb.Cursor) {
	now := feed.service.options.Loop.GetMonotonicTime()
	for _, cursor := range cursors {
		start := feed.service.findShardStart(cursor.Start)
		if silenceTime, isSilent := feed.silenceTimes[start]; !isSilent {
			feed.silenceTimes[start] = now
		} else if now-silenceTime >= maxSilence {
			feed.silenceTimes[start] = now
			feed.endIfCutOff(start, cursor)
		}
	}
	feed.findRoutes(cursors)
}

// endIfCutOff ends the feed if a relay reaches the silent shard, or if no shard answers. Beside a shard that is down, the others continue.
func (feed *Feed) endIfCutOff(shardStart string, cursor *feedpb.Cursor) {
	options := &feed.service.options
	failure := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no voter of a shard has answered this node for %v", maxSilence)
	if options.Loop.GetMonotonicTime()-feed.answerTime >= maxSilence {
		feed.endWithFailure(failure)
		return
	}
	scan := &pb.ScanRequest{Span: &pb.Span{Start: cursor.Start, End: cursor.End}, Limit: 1, KeysOnly: true}
	options.Coordinator.Serve(&pb.Request{Scan: scan}, func(response *pb.Response) {
		if response.Error == nil {
			options.Loop.Schedule(2*pollTimeout, func() { // A shard that has just returned answers a poll by then.
				if _, isSilent := feed.silenceTimes[shardStart]; isSilent {
					feed.endWithFailure(failure)
				}
			})
		}
	})
}

// redirectCursors continues the cursors that node has refused. Only those whose routes name no other leader need a search,
// which costs a call per shard.
func (feed *Feed) redirectCursors(node identity.NodeID, cursors []*feedpb.Cursor) {
	options := &feed.service.options
	for _, cursor := range cursors {
		leader := identity.NodeID(options.Routes.Find(cursor.Start).GetLeaderNodeId())
		if leader != 0 && leader != node && options.Coordinator.GetRouter().IsReachable(leader) {
			feed.addIdleCursors(cursor)
		} else {
			feed.findRoutes([]*feedpb.Cursor{cursor})
		}
	}
}

// findRoutes returns each of cursors to idleCursors after a search for the leader of its shard.
func (feed *Feed) findRoutes(cursors []*feedpb.Cursor) {
	for _, cursor := range cursors {
		release := feed.holdCursors(cursor)
		feed.service.findLeader(cursor.Start, func() {
			release()
			feed.addIdleCursors(cursor)
		})
	}
}
