package store

import (
	"cmp"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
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

type timestampState struct {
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
	isDirectory bool
	parameter   string
	timestamp   hlc.Timestamp
	done        func(*pb.Error)
}

// SetNodeLister gives the store a function that returns the nodes that are expected to run.
func (store *Store) SetNodeLister(listNodes func() []identity.NodeID) {
	store.timestamps.listNodes = listNodes
}

// ObserveIssuedTimestamp permits requests at timestamp, which a shard has logged.
func (store *Store) ObserveIssuedTimestamp(timestamp hlc.Timestamp) {
	state := &store.timestamps
	if timestamp > state.highestIssued {
		state.highestIssued = timestamp
		state.issuedOrigin = max(state.issuedOrigin, timestamp.Add(-store.options.Loop.GetMonotonicTime()/2))
	}
}

// isAfterTimestampAllowed reports whether a write may commit above timestamp. While the cluster is ahead of the clocks, each
// commit exceeds the last poll's result. The limit therefore rises between polls, at half speed, so that the clocks catch up.
func (store *Store) isAfterTimestampAllowed(target *replica.Replica, timestamp hlc.Timestamp) bool {
	state := &store.timestamps
	if timestamp <= max(state.afterLimit, target.GetHighestLogTimestamp()) {
		return true
	}
	state.afterLimit = max(store.getTimestampLimit(), state.issuedOrigin.Add(store.options.Loop.GetMonotonicTime()/2))
	return timestamp <= state.afterLimit
}

// getTimestampLimit returns the highest timestamp that is allowed on every local shard.
func (store *Store) getTimestampLimit() hlc.Timestamp {
	if clock := store.options.Clock; clock.HasReference() {
		return max(store.getHighestIssued(), max(clock.GetPhysicalTime(), clock.GetReferenceTime()).Add(clock.GetMaxOffset()))
	}
	return store.getHighestIssued()
}

// getHighestIssued includes the floor, which keeps a returned cutoff valid when no log holds its entry.
func (store *Store) getHighestIssued() hlc.Timestamp {
	return max(store.timestamps.highestIssued, store.host.GetFloor())
}

func (store *Store) isTimestampAllowed(target *replica.Replica, timestamp hlc.Timestamp) bool {
	return timestamp <= target.GetHighestLogTimestamp() || timestamp <= store.getTimestampLimit()
}

// awaitTimestamp calls done with nil once timestamp is allowed, or with the reason why it is not.
func (store *Store) awaitTimestamp(id identity.ShardID, parameter string, timestamp hlc.Timestamp, done func(*pb.Error)) {
	state, node := &store.timestamps, store.options.NodeID
	switch {
	case !store.options.Clock.HasReference():
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d has not yet compared its clock with its peers'", node))
	case len(state.waiters) >= maxTimestampWaiters:
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is checking %d timestamps that are ahead of its clock", node, maxTimestampWaiters))
	default:
		state.waiters = append(state.waiters, timestampWaiter{id == identity.DirectoryShardID, parameter, timestamp, done})
		store.pollTimestamps()
	}
}

// pollTimestamps asks every node for its highest timestamp, and answers the current waiters.
func (store *Store) pollTimestamps() {
	state := &store.timestamps
	if state.isPolling || len(state.waiters) == 0 {
		return
	}
	waiters := state.waiters
	state.waiters, state.isPolling = nil, true
	nodes := slices.Compact(slices.Sorted(slices.Values(append(state.listNodes(), store.options.NodeID))))
	replies := make(pollReplies, len(nodes))
	for _, node := range nodes {
		highestTimestampMethod.Call(store.options.Endpoint, node, &storepb.HighestTimestamp{}, timestampPollTimeout, func(reply *storepb.HighestTimestamp, _ error) {
			replies[node] = reply
			store.ObserveIssuedTimestamp(hlc.Timestamp(reply.GetTimestamp()))
			limit := store.getTimestampLimit()
			waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool {
				if waiter.timestamp <= limit {
					waiter.done(nil)
				}
				return waiter.timestamp <= limit
			})
			if len(replies) == len(nodes) {
				store.finishTimestampPoll(waiters, replies)
			}
		})
	}
}

// pollReplies holds the reply of each node, or nil if its call failed.
type pollReplies map[identity.NodeID]*storepb.HighestTimestamp

// hasEveryQuorum reports whether the replies cover every timestamp that the shards in routes had
// committed or returned before the poll. A stale route or node list can only make the result false.
func (replies pollReplies) hasEveryQuorum(routes *routing.Cache) bool {
	return !slices.ContainsFunc(routes.GetSegments(keyspan.Span{}), func(segment routing.Segment) bool {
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
func (store *Store) finishTimestampPoll(waiters []timestampWaiter, replies pollReplies) {
	coversData := len(waiters) > 0 && replies.hasEveryQuorum(store.options.Routes)
	for _, waiter := range waiters {
		isConclusive := coversData
		if waiter.isDirectory {
			isConclusive = replies.hasEveryQuorum(store.options.DirectoryRoutes)
		}
		failure := pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s %d is in the future: the limit is %d, the current time plus the maximum clock offset of %s, or the cluster's highest timestamp",
			waiter.parameter, waiter.timestamp, store.getTimestampLimit(), store.options.Clock.GetMaxOffset())
		if !isConclusive {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s, which too few nodes have reported", failure.Message)
		}
		waiter.done(failure)
	}
	store.options.Loop.Schedule(timestampPollInterval, func() {
		store.timestamps.isPolling = false
		store.pollTimestamps()
	})
}

func (store *Store) handleTimestampPoll(_ identity.NodeID, _ *storepb.HighestTimestamp, respond func(*storepb.HighestTimestamp)) {
	reply := &storepb.HighestTimestamp{}
	for local := range store.listReplicas() {
		store.ObserveIssuedTimestamp(local.replica.GetHighestLogTimestamp())
		if report := store.makeVoterReport(local.replica); report != nil {
			reply.Reports = append(reply.Reports, report)
		}
	}
	slices.SortFunc(reply.Reports, func(left, right *storepb.VoterReport) int { return compareShardID(left, right.ShardId) })
	reply.Timestamp = uint64(store.getHighestIssued())
	respond(reply)
}

// PollVoter raises the node's floor, and calls done once that is durable. done gets the report of the
// local replica of shard id at the time of the call, or nil if there is no verified one, or no log budget for floor.
func (store *Store) PollVoter(id identity.ShardID, floor hlc.Timestamp, done func(*storepb.VoterReport)) {
	if !store.host.CanSyncFloor(floor) {
		done(nil)
		return
	}
	store.host.RaiseFloor(floor)
	var report *storepb.VoterReport
	if voter, _ := store.findReplica(id); voter != nil {
		report = store.makeVoterReport(voter)
	}
	store.host.SyncFloor(floor, func() { done(report) })
}

// QueryLeaderFloor calls Replica.QueryLeaderFloor on the local replica of shard id, if there is one.
func (store *Store) QueryLeaderFloor(id identity.ShardID, campaignTerm uint64) {
	if voter, _ := store.findReplica(id); voter != nil {
		voter.QueryLeaderFloor(campaignTerm)
	}
}

func (store *Store) makeVoterReport(voter *replica.Replica) *storepb.VoterReport {
	status, isVerified := voter.GetVoterStatus()
	if !isVerified {
		return nil
	}
	report := &storepb.VoterReport{
		ShardId: uint64(voter.GetShardID()), ReplicaId: uint64(voter.GetID()), MinGeneration: status.MinGeneration,
		CoversChildren: status.CoversChildren, LogTimestamp: uint64(voter.GetHighestLogTimestamp()),
		Term: status.Term, LeaderFloor: uint64(status.LeaderFloor), LastIndex: status.LastIndex, LastTerm: status.LastTerm,
		IsVoter: status.IsVoter, CanLead: store.host.Liveness.CanLead(store.options.NodeID), RejoinChecksum: status.RejoinChecksum,
		Incarnation: uint64(status.Own.Incarnation), RejoinTimestamp: uint64(status.Own.Timestamp), Rejoins: status.Rejoins,
		RolesVersion: voter.GetRolesVersion(),
	}
	if clock := store.options.Clock; clock.HasReference() {
		report.ClockTimestamp = uint64(clock.GetReferenceTime())
	}
	for _, observer := range store.observers {
		if observer.OnVoterReport != nil {
			observer.OnVoterReport(voter, report)
		}
	}
	return report
}
