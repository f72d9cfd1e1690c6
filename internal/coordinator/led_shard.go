package coordinator

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// queryInterval is how often a leader checks its prepared parts. A part that two checks find
	// asks its home shard for the decision.
	queryInterval = 500 * time.Millisecond
	// proposeRetryDelay follows a refused proposal on a shard that this node still leads.
	proposeRetryDelay = 10 * time.Millisecond
)

// ledShard is the cross-shard work of one shard, during one period of local leadership.
type ledShard struct {
	coordinator *Coordinator
	id          identity.ShardID
	state       *shard.State
	commits     map[tombstone.RequestID]*commit
	// lastGroup is the latest counter group. unappliedMembers are the writes of groups that have no commit yet.
	lastGroup        *counterGroup
	unappliedMembers map[tombstone.RequestID]*groupMember
	// checkedState is the state at the last check of the prepared parts.
	checkedState     *shard.State
	isCheckScheduled bool
	// querying holds the prepared parts with a query in progress.
	querying map[tombstone.RequestID]bool
	// queryJob is cancelled when the leadership ends.
	queryJob *job
	// suspensionQueues holds the latest reads that this leader coordinates, by encodeShardIDs.
	suspensionQueues map[string]*suspensionQueue
}

// newJob returns a job in the shard's key space.
func (led *ledShard) newJob(timeout time.Duration) *job {
	return &job{coordinator: led.coordinator, isSystem: led.id.IsSystem(), timeout: timeout}
}

func (coordinator *Coordinator) getOrCreateLedShard(shardID identity.ShardID) *ledShard {
	led := coordinator.ledShards[shardID]
	if led == nil {
		led = &ledShard{
			coordinator: coordinator, id: shardID, state: new(shard.State),
			commits: map[tombstone.RequestID]*commit{}, querying: map[tombstone.RequestID]bool{},
			suspensionQueues: map[string]*suspensionQueue{}, unappliedMembers: map[tombstone.RequestID]*groupMember{},
		}
		led.queryJob = led.newJob(requestTimeout)
		coordinator.ledShards[shardID] = led
	}
	return led
}

// findCommit returns the commit of the write id whose home is shardID, or nil.
func (coordinator *Coordinator) findCommit(shardID identity.ShardID, id tombstone.RequestID) *commit {
	if led := coordinator.ledShards[shardID]; led != nil {
		return led.commits[id]
	}
	return nil
}

// observeLeaderState starts or resumes the commit of each pending write.
func (coordinator *Coordinator) observeLeaderState(shardID identity.ShardID, state *shard.State) {
	var known []*shard.PendingWrite
	if led := coordinator.ledShards[shardID]; led != nil {
		known = led.state.Pending
	} else if len(state.Pending)+len(state.Prepared) == 0 {
		return
	}
	led := coordinator.getOrCreateLedShard(shardID)
	led.state = state
	for _, pending := range state.Pending {
		// Both lists are sorted, and share their unchanged records, which need not be read.
		for len(known) > 0 && known[0] != pending && known[0].GetRequestID().Compare(pending.GetRequestID()) <= 0 {
			known = known[1:]
		}
		if len(known) > 0 && known[0] == pending {
			known = known[1:]
		} else if commit := led.commits[pending.GetRequestID()]; commit == nil {
			led.startCommit(pending)
		} else if commit.early != nil {
			commit.adoptPending(pending)
		}
	}
	led.scheduleCheck()
}

func (coordinator *Coordinator) observeLeadershipLost(shardID identity.ShardID) {
	led := coordinator.ledShards[shardID]
	if led == nil {
		return
	}
	delete(coordinator.ledShards, shardID)
	led.queryJob.isCancelled = true
	for _, id := range slices.SortedFunc(maps.Keys(led.commits), tombstone.RequestID.Compare) {
		if commit := led.commits[id]; commit != nil { // The end of one may end the others of its counter group.
			commit.stop()
		}
	}
}

// observePendingWrite answers an attempt of a cross-shard write when its commit is complete. The
// commit runs on the logged request, because a retry may carry another cutoff.
func (coordinator *Coordinator) observePendingWrite(shardID identity.ShardID, request *pb.WriteRequest, respond Responder) {
	addResponder := func() bool {
		commit := coordinator.findCommit(shardID, shardpb.ConvertRequestID(request.Id))
		if commit != nil {
			commit.addResponder(respond)
		}
		return commit != nil
	}
	if addResponder() {
		return
	}
	// The state that holds the write may be observed later in this cycle.
	coordinator.options.Loop.Post(func() {
		if !addResponder() {
			respond(&pb.Response{Error: newInterruptedError(shardID)})
		}
	})
}

func newInterruptedError(shardID identity.ShardID) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "shard %d split or changed its leader during a cross-shard write", shardID)
}

// propose logs command on the shard, with retries until job is cancelled. done gets a success
// or WRONG_SHARD. onStamp, which may be nil, gets the timestamp of each attempt.
func (led *ledShard) propose(job *job, command *shardpb.Command, urgency replica.Urgency, onStamp func(hlc.Timestamp),
	done func(shard.Result),
) {
	if job.isCancelled {
		return
	}
	options := &led.coordinator.options
	options.Store.ProposeStep(led.id, command, urgency, onStamp, func(result shard.Result) {
		switch {
		case job.isCancelled:
		case result.Error == nil || result.Error.Code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD:
			done(result)
		default:
			options.Loop.Schedule(proposeRetryDelay, func() { led.propose(job, command, urgency, onStamp, done) })
		}
	})
}

func (led *ledShard) scheduleCheck() {
	if !led.isCheckScheduled && len(led.state.Prepared) > 0 {
		led.isCheckScheduled = true
		led.coordinator.options.Loop.Schedule(queryInterval, led.checkPrepared)
	}
}

// checkPrepared queries the old prepared parts. A Prepare that arrives after its write has
// finished is resolved in no other way, and would block reads and garbage collection.
func (led *ledShard) checkPrepared() {
	if led.queryJob.isCancelled {
		return
	}
	previous := led.checkedState
	led.checkedState, led.isCheckScheduled = nil, false
	if len(led.state.Prepared) > 0 {
		led.checkedState = led.state
	}
	for _, prepared := range led.state.Prepared {
		id := prepared.GetRequestID()
		if previous != nil && previous.FindPrepared(id) != nil && !led.querying[id] {
			led.querying[id] = true
			led.coordinator.stats.DecisionQueryCount++
			led.queryDecision(prepared, 0, func(bool) { delete(led.querying, id) })
		}
	}
	led.scheduleCheck()
}
