// Package timestamplimit bounds the timestamps that callers choose, by the clock and by a poll of all nodes.
package timestamplimit

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// A caller's read timestamp, cutoff or after_timestamp raises its shard's timestamp. It may lead the clock by the
// maximum offset, or else be one that the cluster has issued on any shard. Callers therefore cannot
// move the cluster further than that offset ahead, and can use whatever it has returned to them.
// A node learns what other nodes have issued only when a request needs it, by a poll of all nodes.
// It refuses a timestamp for good only if that poll has reached a quorum of every shard.

const (
	timestampPollTimeout = 500 * time.Millisecond
	// timestampPollInterval limits the polls that invalid timestamps cause.
	timestampPollInterval = 100 * time.Millisecond
	maxTimestampWaiters   = 4096
)

var highestTimestampMethod = rpc.NewMethod[storepb.HighestTimestamp, storepb.HighestTimestamp](129)

// Options configures a Limiter.
type Options struct {
	NodeID               identity.NodeID
	Loop                 env.Loop
	Clock                *hlc.Clock
	Endpoint             *rpc.Endpoint
	Host                 *replica.Host
	Routes, SystemRoutes *routing.Cache
	// AppendReplicas appends the running replicas to its argument.
	AppendReplicas func([]*replica.Replica) []*replica.Replica
	Voters         *VoterReporter
}

// Limiter decides whether a request may use a timestamp. It belongs to the node's event loop.
type Limiter struct {
	Options
	// highestIssued is a lower bound of the highest timestamp that the cluster has issued.
	highestIssued hlc.Timestamp
	// issuedOrigin is the highest known issued timestamp, less half of the monotonic time at which it became known.
	issuedOrigin hlc.Timestamp
	// afterLimit is the last limit of an after_timestamp. It spares most writes a reading of the clocks.
	afterLimit hlc.Timestamp
	listNodes  func() []identity.NodeID
	// waiters need a poll that starts after their arrival.
	waiters []timestampWaiter
	// isPolling is set from the start of a poll until the next one may start.
	isPolling bool
}

type timestampWaiter struct {
	isSystem  bool
	parameter string
	timestamp hlc.Timestamp
	done      func(*pb.Error)
}

// RegisterHandler makes the limiter answer the polls of all nodes.
func (limiter *Limiter) RegisterHandler() {
	highestTimestampMethod.Handle(limiter.Endpoint, limiter.handleTimestampPoll)
}

// SetNodeLister sets a function that returns the nodes that are expected to run.
func (limiter *Limiter) SetNodeLister(listNodes func() []identity.NodeID) {
	limiter.listNodes = listNodes
}

// ObserveIssuedTimestamp permits requests at timestamp, which a shard has logged.
func (limiter *Limiter) ObserveIssuedTimestamp(timestamp hlc.Timestamp) {
	if timestamp > limiter.highestIssued {
		limiter.highestIssued = timestamp
		limiter.issuedOrigin = max(limiter.issuedOrigin, timestamp.Add(-limiter.Loop.GetMonotonicTime()/2))
	}
}

// IsAfterTimestampAllowed reports whether a write may commit above timestamp. While the cluster is ahead of the clocks, each
// commit exceeds the last poll's result. The limit therefore rises between polls, at half speed, so that the clocks catch up.
func (limiter *Limiter) IsAfterTimestampAllowed(target *replica.Replica, timestamp hlc.Timestamp) bool {
	if timestamp <= max(limiter.afterLimit, target.GetHighestLogTimestamp()) {
		return true
	}
	limiter.afterLimit = max(limiter.getTimestampLimit(), limiter.issuedOrigin.Add(limiter.Loop.GetMonotonicTime()/2))
	return timestamp <= limiter.afterLimit
}

// getTimestampLimit returns the highest timestamp that is allowed on every local shard.
func (limiter *Limiter) getTimestampLimit() hlc.Timestamp {
	if clock := limiter.Clock; clock.HasReference() {
		return max(limiter.getHighestIssued(), max(clock.GetPhysicalTime(), clock.GetReferenceTime()).Add(clock.GetMaxOffset()))
	}
	return limiter.getHighestIssued()
}

// getHighestIssued includes the floor, which keeps a returned cutoff valid when no log holds its entry.
func (limiter *Limiter) getHighestIssued() hlc.Timestamp {
	return max(limiter.highestIssued, limiter.Host.GetFloor())
}

// IsTimestampAllowed reports whether a read or a cutoff on target may use timestamp without a poll.
func (limiter *Limiter) IsTimestampAllowed(target *replica.Replica, timestamp hlc.Timestamp) bool {
	return timestamp <= target.GetHighestLogTimestamp() || timestamp <= limiter.getTimestampLimit()
}

// CheckTimestamp is AwaitTimestamp for any data shard. It calls done at once if timestamp needs no poll.
func (limiter *Limiter) CheckTimestamp(parameter string, timestamp hlc.Timestamp, done func(*pb.Error)) {
	if timestamp <= limiter.getTimestampLimit() {
		done(nil)
	} else {
		limiter.addWaiter(timestampWaiter{false, parameter, timestamp, done})
	}
}

// AwaitTimestamp calls done with nil once timestamp is allowed, or with the reason why it is not.
func (limiter *Limiter) AwaitTimestamp(id identity.ShardID, parameter string, timestamp hlc.Timestamp, done func(*pb.Error)) {
	limiter.addWaiter(timestampWaiter{id.IsSystem(), parameter, timestamp, done})
}

func (limiter *Limiter) addWaiter(waiter timestampWaiter) {
	node, done := limiter.NodeID, waiter.done
	switch {
	case !limiter.Clock.HasReference():
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d has not yet compared its clock with its peers'", node))
	case len(limiter.waiters) >= maxTimestampWaiters:
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is checking %d timestamps that are ahead of its clock", node,
			maxTimestampWaiters))
	default:
		limiter.waiters = append(limiter.waiters, waiter)
		limiter.pollTimestamps()
	}
}

// pollTimestamps asks every node for its highest timestamp, and answers the current waiters.
func (limiter *Limiter) pollTimestamps() {
	if limiter.isPolling || len(limiter.waiters) == 0 {
		return
	}
	waiters := limiter.waiters
	limiter.waiters, limiter.isPolling = nil, true
	nodes := slices.Compact(slices.Sorted(slices.Values(append(limiter.listNodes(), limiter.NodeID))))
	replies := make(pollReplies, len(nodes))
	for _, node := range nodes {
		request := &storepb.HighestTimestamp{}
		highestTimestampMethod.Call(limiter.Endpoint, node, request, timestampPollTimeout, func(reply *storepb.HighestTimestamp, _ error) {
			replies[node] = reply
			limiter.ObserveIssuedTimestamp(hlc.Timestamp(reply.GetTimestamp()))
			limit := limiter.getTimestampLimit()
			waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool {
				if waiter.timestamp <= limit {
					waiter.done(nil)
				}
				return waiter.timestamp <= limit
			})
			if len(replies) == len(nodes) {
				limiter.finishTimestampPoll(waiters, replies)
			}
		})
	}
}

// pollReplies holds the reply of each node, or nil if its call failed.
type pollReplies map[identity.NodeID]*storepb.HighestTimestamp

// hasEveryQuorum reports whether the replies cover every timestamp that the shards in routes had
// committed or returned before the poll. A stale route or node list can only make the result false.
func (replies pollReplies) hasEveryQuorum(routes *routing.Cache) bool {
	return !routes.ContainsSegment(keyspan.Span{}, func(segment routing.Segment) bool {
		descriptor := segment.Route.GetShard()
		return !storepb.HasQuorum(descriptor, func(node identity.NodeID) *storepb.VoterReport {
			reports := replies[node].GetReports()
			if index, isFound := slices.BinarySearchFunc(reports, descriptor.Id, compareShardID); isFound {
				return reports[index]
			}
			return nil
		})
	})
}

func compareShardID(report *storepb.VoterReport, id uint64) int {
	return cmp.Compare(report.ShardId, id)
}

// finishTimestampPoll refuses the waiters whose timestamps no node has confirmed.
func (limiter *Limiter) finishTimestampPoll(waiters []timestampWaiter, replies pollReplies) {
	coversData := len(waiters) > 0 && replies.hasEveryQuorum(limiter.Routes)
	for _, waiter := range waiters {
		isConclusive := coversData
		if waiter.isSystem {
			isConclusive = replies.hasEveryQuorum(limiter.SystemRoutes)
		}
		failure := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s %d is in the future: the limit is %d, the current time plus the maximum clock offset of %s, or the cluster's highest timestamp",
			waiter.parameter, waiter.timestamp, limiter.getTimestampLimit(), limiter.Clock.GetMaxOffset())
		if !isConclusive {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s, which too few nodes have reported", failure.Message)
		}
		waiter.done(failure)
	}
	limiter.Loop.Schedule(timestampPollInterval, func() {
		limiter.isPolling = false
		limiter.pollTimestamps()
	})
}

func (limiter *Limiter) handleTimestampPoll(_ identity.NodeID, _ *storepb.HighestTimestamp, respond func(*storepb.HighestTimestamp)) {
	reply := &storepb.HighestTimestamp{}
	for _, running := range limiter.AppendReplicas(nil) {
		limiter.ObserveIssuedTimestamp(running.GetHighestLogTimestamp())
		if report := limiter.Voters.MakeVoterReport(running); report != nil {
			reply.Reports = append(reply.Reports, report)
		}
	}
	slices.SortFunc(reply.Reports, func(left, right *storepb.VoterReport) int { return compareShardID(left, right.ShardId) })
	reply.Timestamp = uint64(limiter.getHighestIssued())
	respond(reply)
}
