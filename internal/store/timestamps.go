package store

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/store/storepb"
)

// A caller's read timestamp or cutoff raises its shard's timestamp. It may lead the clock by the
// maximum offset, or else be one that the cluster has issued on any shard. Callers therefore cannot
// move the cluster further than that offset ahead, and can use whatever it has returned to them.
// A node learns what other nodes have issued only when a request needs it, by a poll of all nodes.

const (
	timestampPollTimeout = 500 * time.Millisecond
	// timestampPollInterval limits the polls that invalid timestamps cause.
	timestampPollInterval = 100 * time.Millisecond
	maxTimestampWaiters   = 4096
	// majorityCount is the size of a majority of a shard's five voters.
	majorityCount = 3
)

var highestTimestampMethod = rpc.NewMethod[storepb.HighestTimestamp, storepb.HighestTimestamp](129)

type timestampState struct {
	// highestIssued is a lower bound of the highest timestamp that the cluster has issued.
	highestIssued hlc.Timestamp
	listNodes     func() (nodes []identity.NodeID, isComplete bool)
	// waiters need a poll that starts after their arrival.
	waiters []timestampWaiter
	// isPolling is set from the start of a poll until the next one may start.
	isPolling bool
}

type timestampWaiter struct {
	parameter string
	timestamp hlc.Timestamp
	done      func(*pb.Error)
}

// SetNodeLister gives the store a function that returns the nodes that are expected to run.
func (store *Store) SetNodeLister(listNodes func() (nodes []identity.NodeID, isComplete bool)) {
	store.timestamps.listNodes = listNodes
}

// ObserveIssuedTimestamp permits requests at timestamp, which a shard has logged.
func (store *Store) ObserveIssuedTimestamp(timestamp hlc.Timestamp) {
	store.timestamps.highestIssued = max(store.timestamps.highestIssued, timestamp)
}

// getTimestampLimit returns the highest timestamp that is allowed on every local shard.
func (store *Store) getTimestampLimit() hlc.Timestamp {
	if clock := store.options.Clock; clock.HasReference() {
		return max(store.timestamps.highestIssued, clock.GetPhysicalTime().Add(clock.GetMaxOffset()))
	}
	return store.timestamps.highestIssued
}

func (store *Store) isTimestampAllowed(target *replica.Replica, timestamp hlc.Timestamp) bool {
	return timestamp <= target.GetHighestLogTimestamp() || timestamp <= store.getTimestampLimit()
}

// awaitTimestamp calls done with nil once timestamp is allowed, or with the reason why it is not.
func (store *Store) awaitTimestamp(parameter string, timestamp hlc.Timestamp, done func(*pb.Error)) {
	state, node := &store.timestamps, store.options.NodeID
	switch {
	case !store.options.Clock.HasReference():
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d has not yet compared its clock with its peers'", node))
	case len(state.waiters) >= maxTimestampWaiters:
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is checking %d timestamps that are ahead of its clock", node, maxTimestampWaiters))
	default:
		state.waiters = append(state.waiters, timestampWaiter{parameter, timestamp, done})
		store.pollTimestamps()
	}
}

// pollTimestamps asks every node for its highest timestamp, and answers the current waiters.
func (store *Store) pollTimestamps() {
	state := &store.timestamps
	if state.isPolling || len(state.waiters) == 0 {
		return
	}
	waiters, nodes := state.waiters, []identity.NodeID{store.options.NodeID}
	state.waiters, state.isPolling = nil, true
	isListComplete := true
	if state.listNodes != nil {
		var listed []identity.NodeID
		listed, isListComplete = state.listNodes()
		nodes = slices.Compact(slices.Sorted(slices.Values(append(nodes, listed...))))
	}
	replyCount, failureCount := 0, 0
	for _, node := range nodes {
		highestTimestampMethod.Call(store.options.Endpoint, node, &storepb.HighestTimestamp{}, timestampPollTimeout, func(reply *storepb.HighestTimestamp, err error) {
			if replyCount++; err != nil || reply.IsIncomplete {
				failureCount++
			}
			store.ObserveIssuedTimestamp(hlc.Timestamp(reply.GetTimestamp()))
			limit := store.getTimestampLimit()
			waiters = slices.DeleteFunc(waiters, func(waiter timestampWaiter) bool {
				if waiter.timestamp <= limit {
					waiter.done(nil)
				}
				return waiter.timestamp <= limit
			})
			if replyCount == len(nodes) {
				// A majority of some shard holds every committed timestamp.
				store.finishTimestampPoll(waiters, isListComplete && failureCount < min(majorityCount, len(nodes)/2+1))
			}
		})
	}
}

// finishTimestampPoll refuses the waiters whose timestamps no node has confirmed.
func (store *Store) finishTimestampPoll(waiters []timestampWaiter, isConclusive bool) {
	for _, waiter := range waiters {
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
	isIncomplete := false
	for local := range store.listShards() {
		if local.replica == nil {
			isIncomplete = true
			continue
		}
		store.ObserveIssuedTimestamp(local.replica.GetHighestLogTimestamp())
		isIncomplete = isIncomplete || !local.replica.GetStatus().IsVerified && local.replica.GetState().Descriptor.FindReplica(store.options.NodeID).IsVoter()
	}
	respond(&storepb.HighestTimestamp{Timestamp: uint64(store.timestamps.highestIssued), IsIncomplete: isIncomplete})
}
