package replica

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
)

// A latest read of several shards can suspend the commits of their leaders until all of them stamp above its timestamp. A leader
// still logs and replicates meanwhile, and an entry waits only for the suspensions that precede it. The timeout of a suspension
// fails the read, so it affects no answer.

// MaxSuspensionTimeout bounds the time for which one read delays a shard's commits.
const MaxSuspensionTimeout = 2 * time.Second

// commitSuspension keeps the commit index of one leadership at or below lastIndex, until isResumed is set.
type commitSuspension struct {
	id, lastIndex, generation uint64
	// fence is the argument of FenceSuspension, or zero. Latest reads wait for it, so none lacks a write that the suspending read has.
	fence     hlc.Timestamp
	isResumed bool
	timer     env.Timer
}

// SuspendCommits makes a leader commit no entry that it has yet to log, until the suspension id ends or timeout passes.
// No write above the returned timestamp becomes visible meanwhile, unless the term or the descriptor changes.
func (replica *Replica) SuspendCommits(id uint64, timeout time.Duration) (hlc.Timestamp, *pb.Error) {
	if failure := replica.checkLeader(); failure != nil {
		return 0, failure
	}
	leadership := replica.leadership
	if !leadership.isReady {
		return 0, replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has not yet committed an entry of its term")
	}
	added := &commitSuspension{id: id, lastIndex: replica.raft.GetLastIndex(), generation: replica.state.Descriptor.Generation}
	added.timer = replica.host.Loop.Schedule(min(timeout, MaxSuspensionTimeout), func() { leadership.endSuspension(added) })
	leadership.suspensions = append(leadership.suspensions, added)
	leadership.updateCommitLimit()
	// The floor covers the prepared writes that their home shards may already show.
	return max(replica.highestLogTimestamp, replica.host.GetFloor()), nil
}

// HasSuspendedCommits reports whether the replica leads, and must not confirm that a write of another home shard may be shown.
func (replica *Replica) HasSuspendedCommits() bool {
	return replica.leadership != nil && replica.leadership.getCommitLimit() != 0
}

// FenceSuspension makes the leader that has the suspension id stamp above readTimestamp, and serve latest reads at or above it.
func (replica *Replica) FenceSuspension(id uint64, readTimestamp hlc.Timestamp) *pb.Error {
	suspension, failure := replica.findSuspension(id)
	if failure == nil {
		suspension.fence = readTimestamp
		replica.StampAbove(readTimestamp)
		replica.reads.requestReadTimestamp(readTimestamp)
	}
	return failure
}

// CancelSuspension ends the suspension id.
func (replica *Replica) CancelSuspension(id uint64) *pb.Error {
	suspension, failure := replica.findSuspension(id)
	if failure == nil {
		replica.leadership.endSuspension(suspension)
	}
	return failure
}

// ResumeCommits ends the fenced suspension id. done gets nil if the suspension has applied to all of the shard's keys until this
// call, and no leader has stamped or will stamp one of their writes at or below the fence since FenceSuspension.
func (replica *Replica) ResumeCommits(id uint64, done func(*pb.Error)) {
	suspension, failure := replica.findSuspension(id)
	if failure != nil {
		done(failure)
		return
	}
	leadership := replica.leadership
	suspension.isResumed = true
	suspension.timer.Cancel()
	leadership.updateCommitLimit()
	// A latest read shows that no later leader existed, and waits until the fence is committed.
	replica.WaitUntilReadable(nil, 0, func(failure *pb.Error) {
		if failure == nil && (replica.leadership != leadership || replica.state.Descriptor.Generation != suspension.generation) {
			failure = replica.newRoutingError(pb.ErrorCode_ERROR_CODE_ABORTED, "has changed its term or descriptor since suspension %d", id)
		}
		leadership.endSuspension(suspension)
		done(failure)
	})
}

func (replica *Replica) findSuspension(id uint64) (*commitSuspension, *pb.Error) {
	if failure := replica.checkLeader(); failure != nil {
		return nil, failure
	}
	for _, suspension := range replica.leadership.suspensions {
		if suspension.id == id && !suspension.isResumed {
			return suspension, nil
		}
	}
	return nil, replica.newRoutingError(pb.ErrorCode_ERROR_CODE_ABORTED, "no longer has suspension %d", id)
}

func (leadership *leadership) endSuspension(ended *commitSuspension) {
	ended.timer.Cancel()
	leadership.suspensions = slices.DeleteFunc(leadership.suspensions, func(other *commitSuspension) bool { return other == ended })
	leadership.updateCommitLimit()
}

func (leadership *leadership) updateCommitLimit() {
	if replica := leadership.replica; replica.leadership == leadership && !replica.isClosed {
		replica.raft.SetCommitLimit(leadership.getCommitLimit())
		replica.markChanged()
	}
}

// getCommitLimit returns the highest index that may commit, or zero if there is no limit.
func (leadership *leadership) getCommitLimit() uint64 {
	for _, suspension := range leadership.suspensions {
		if !suspension.isResumed {
			return suspension.lastIndex
		}
	}
	return 0
}

// getReadFence returns the lowest timestamp that a new latest read may have.
func (leadership *leadership) getReadFence() (fence hlc.Timestamp) {
	for _, suspension := range leadership.suspensions {
		fence = max(fence, suspension.fence)
	}
	return fence
}
