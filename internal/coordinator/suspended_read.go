package coordinator

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
)

// If the keys of a latest read keep changing, three rounds fix its timestamp. Each begins after the previous one has ended.
//  1. Each leader suspends its commits, and reports its timestamp. The highest one is the read's.
//  2. Each leader starts to stamp above that, and to serve latest reads only at or above it.
//  3. Each leader resumes, and confirms that its suspension has lasted until then.
//
// The read takes effect at the end of round 2. Every write in it was sent by then, and is in every later read. No other was visible.
// Rounds 1 and 2 wait for no commit, so concurrent reads cannot deadlock.

// suspendedRead is one attempt.
type suspendedRead struct {
	job *job
	// suspensions are those that the leaders have reported so far.
	suspensions []suspension
}

type suspension struct {
	// key lies in the suspended shard.
	key []byte
	id  uint64
}

func (read *suspendedRead) runRounds(spans spanSet, timeout time.Duration, done func(hlc.Timestamp, *pb.Error)) {
	suspendShard := func(key []byte, done func(*coordinatorpb.ShardResponse)) {
		step := &coordinatorpb.SuspensionStep{Kind: coordinatorpb.SuspensionStep_KIND_SUSPEND, TimeoutNanoseconds: int64(timeout)}
		read.job.sendSuspensionStep(key, step, func(response *coordinatorpb.ShardResponse) {
			if response.Error == nil {
				read.suspensions = append(read.suspensions, suspension{key, response.SuspensionId})
			}
			done(response)
		})
	}
	read.job.visitShards(spans, listAllKeys(), suspendShard, func(readTimestamp hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			done(0, failure)
			return
		}
		read.runRound(coordinatorpb.SuspensionStep_KIND_FENCE, readTimestamp, func(failure *pb.Error) {
			if failure != nil {
				done(0, failure)
				return
			}
			read.runRound(coordinatorpb.SuspensionStep_KIND_RESUME, 0, func(failure *pb.Error) { done(readTimestamp, failure) })
		})
	})
}

// runRound sends one step for each suspension. done runs at the first failure, after which it must cancel the job, or after the last response.
func (read *suspendedRead) runRound(kind coordinatorpb.SuspensionStep_Kind, readTimestamp hlc.Timestamp, done func(*pb.Error)) {
	remainingCount := len(read.suspensions)
	for _, suspension := range read.suspensions {
		step := &coordinatorpb.SuspensionStep{Kind: kind, SuspensionId: suspension.id, ReadTimestamp: uint64(readTimestamp)}
		read.job.sendSuspensionStep(suspension.key, step, func(response *coordinatorpb.ShardResponse) {
			if remainingCount--; response.Error != nil || remainingCount == 0 {
				done(response.Error)
			}
		})
	}
}

// cancelSuspensions ends the attempt. A suspension that it misses ends at its timeout.
func (read *suspendedRead) cancelSuspensions() {
	cancellation := *read.job
	cancellation.timeout, read.job.isCancelled = minSuspensionTimeout, true
	read.job = &cancellation
	read.runRound(coordinatorpb.SuspensionStep_KIND_CANCEL, 0, func(*pb.Error) {})
}

func (job *job) sendSuspensionStep(key []byte, step *coordinatorpb.SuspensionStep, done func(*coordinatorpb.ShardResponse)) {
	job.newKeyCall(key, func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{SuspensionStep: step}
	}, done).start()
}

func (handler *shardHandler) runSuspensionStep() {
	options, step := &handler.coordinator.options, handler.request.SuspensionStep
	finish := func(failure *pb.Error) { handler.finish(&coordinatorpb.ShardResponse{Error: failure}) }
	local := options.Store.Voters.FindReplica(handler.shardID)
	if local == nil {
		finish(pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the replica of shard %d on node %d is not running", handler.shardID, options.NodeID))
		return
	}
	switch step.Kind {
	case coordinatorpb.SuspensionStep_KIND_COORDINATE:
		handler.coordinateSuspension(local)
	case coordinatorpb.SuspensionStep_KIND_SUSPEND:
		// The leader chooses the ID, so a duplicate of this request cannot renew an expired suspension.
		id := options.Random.Uint64()
		timestamp, failure := local.SuspendCommits(id, time.Duration(step.TimeoutNanoseconds))
		handler.finishCovered(local.GetState().Descriptor, &coordinatorpb.ShardResponse{Error: failure, Timestamp: uint64(timestamp), SuspensionId: id})
	case coordinatorpb.SuspensionStep_KIND_FENCE:
		finish(local.FenceSuspension(step.SuspensionId, hlc.Timestamp(step.ReadTimestamp)))
	case coordinatorpb.SuspensionStep_KIND_RESUME:
		local.ResumeCommits(step.SuspensionId, finish)
	default:
		finish(local.CancelSuspension(step.SuspensionId))
	}
}
