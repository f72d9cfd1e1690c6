package coordinator

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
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

// ledShard is the two-phase commit work of one shard, during one period of local leadership.
type ledShard struct {
	coordinator *Coordinator
	id          identity.ShardID
	state       *shard.State
	commits     map[tombstone.RequestID]*commit
	// checkedState is the state at the last check of the prepared parts.
	checkedState     *shard.State
	isCheckScheduled bool
	// querying holds the prepared parts with a query in progress.
	querying map[tombstone.RequestID]bool
	// queryJob is cancelled when the leadership ends.
	queryJob *job
}

// newJob returns a job in the shard's key space.
func (led *ledShard) newJob(timeout time.Duration) *job {
	return &job{coordinator: led.coordinator, isSystem: led.id.IsSystem(), timeout: timeout}
}

// observeLeaderState starts or resumes the commit of each pending write.
func (coordinator *Coordinator) observeLeaderState(shardID identity.ShardID, state *shard.State) {
	led := coordinator.ledShards[shardID]
	if led == nil {
		if len(state.Pending)+len(state.Prepared) == 0 {
			return
		}
		led = &ledShard{
			coordinator: coordinator, id: shardID,
			commits: map[tombstone.RequestID]*commit{}, querying: map[tombstone.RequestID]bool{},
		}
		led.queryJob = led.newJob(requestTimeout)
		coordinator.ledShards[shardID] = led
	}
	var known []*shard.PendingWrite
	if led.state != nil {
		known = led.state.Pending
	}
	led.state = state
	for _, pending := range state.Pending {
		// Both lists are sorted, and share their unchanged records, which need not be read.
		for len(known) > 0 && known[0] != pending && known[0].GetRequestID().Compare(pending.GetRequestID()) <= 0 {
			known = known[1:]
		}
		if len(known) > 0 && known[0] == pending {
			known = known[1:]
		} else if led.commits[pending.GetRequestID()] == nil {
			led.startCommit(pending)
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
		led.commits[id].stop()
	}
}

// observePendingWrite answers an attempt of a cross-shard write when its commit is complete. The
// commit runs on the logged request, because a retry may carry another cutoff.
func (coordinator *Coordinator) observePendingWrite(shardID identity.ShardID, request *pb.WriteRequest, respond Responder) {
	addResponder := func() bool {
		if led := coordinator.ledShards[shardID]; led != nil {
			if commit := led.commits[shardpb.ConvertRequestID(request.Id)]; commit != nil {
				commit.addResponder(respond)
				return true
			}
		}
		return false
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
// or WRONG_SHARD.
func (led *ledShard) propose(job *job, command *shardpb.Command, done func(shard.Result)) {
	if job.isCancelled {
		return
	}
	options := &led.coordinator.options
	options.Store.Propose(led.id, command, func(result shard.Result) {
		switch {
		case job.isCancelled:
		case result.Error == nil || result.Error.Code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD:
			done(result)
		default:
			options.Loop.Schedule(proposeRetryDelay, func() { led.propose(job, command, done) })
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
			led.queryDecision(prepared)
		}
	}
	led.scheduleCheck()
}

func (led *ledShard) queryDecision(prepared *shard.PreparedWrite) {
	id := prepared.GetRequestID()
	led.querying[id] = true
	led.coordinator.stats.DecisionQueryCount++
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{GetDecision: prepared.Part.Id}
	}
	led.queryJob.newKeyCall(prepared.HomeKey, buildRequest, func(response *coordinatorpb.ShardResponse) {
		if response.Error != nil || response.IsInProgress {
			delete(led.querying, id)
			return
		}
		discard := &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{
			Id: prepared.Part.Id, HomeKeyHash: shardpb.HashHomeKey(prepared.HomeKey),
		}}
		led.propose(led.queryJob, &shardpb.Command{Kind: discard}, func(shard.Result) { delete(led.querying, id) })
	}).start()
}
