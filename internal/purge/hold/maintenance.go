package hold

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// countdownInterval is how often the remaining time of a hold is stored. A restart of the directory's
// leader prolongs a hold by up to this much.
const countdownInterval = time.Minute

// getReaderHoldAge returns the age of its timestamp at which a reader's hold ends.
func (retention Retention) getReaderHoldAge() time.Duration {
	return retention.History + (retention.ErasureDeadline-retention.History)/8
}

// getIsolationAge returns the age of its timestamp at which an expiring hold or a load job gets shards of its own.
// A younger one makes no purge of a neighboring key late, so most exports cause no split.
func (retention Retention) getIsolationAge() time.Duration {
	return retention.History + (retention.ErasureDeadline-retention.History)/4
}

type taskKind uint8

const (
	taskUpdate taskKind = iota
	taskActivate
	taskSplit
	taskSplitForJob
)

// holdTask identifies background work, of which one instance runs at a time.
type holdTask struct {
	kind     taskKind
	holdName string
}

// holdMaintenance is a node's state for the background work on holds.
type holdMaintenance struct {
	// firstSeenTimes maps the version of each hold record to the monotonic time at which the node learned it.
	firstSeenTimes map[uint64]time.Duration
	isRunning      map[holdTask]bool
}

func (holds *holdMaintenance) observeVersions(policy *shardpb.GCPolicy, now time.Duration) {
	times := make(map[uint64]time.Duration, len(policy.Holds))
	for _, record := range policy.Holds {
		times[record.Version] = now
		if firstSeenTime, isKnown := holds.firstSeenTimes[record.Version]; isKnown {
			times[record.Version] = firstSeenTime
		}
	}
	holds.firstSeenTimes = times
}

// getDueTime returns the time to subtract from what remains of record, or zero if that is not due. It is at
// most the time since the record was written, whatever any wall clock says.
func (holds *holdMaintenance) getDueTime(record *shardpb.HoldRecord, now time.Duration) time.Duration {
	firstSeenTime, isKnown := holds.firstSeenTimes[record.Version]
	remaining := time.Duration(record.RemainingNanoseconds)
	if !isKnown || remaining == 0 || record.Hold.UndoId != "" || now-firstSeenTime < min(remaining, countdownInterval) {
		return 0
	}
	return now - firstSeenTime
}

func (holds *holdMaintenance) runExclusively(task holdTask, start func(done func(*pb.Error))) {
	if !holds.isRunning[task] {
		holds.isRunning[task] = true
		start(func(*pb.Error) { delete(holds.isRunning, task) })
	}
}

// expireHolds counts the holds of policy down. It removes a hold once this node's two clocks and the
// peers' median wall time agree that it has expired, so no one clock ends it early.
func (manager *Manager) expireHolds(policy *shardpb.GCPolicy) *pb.Error {
	options := &manager.options
	now, wallTime := options.Loop.GetMonotonicTime(), min(options.Clock.GetPhysicalTime(), hlc.FromTime(options.Loop.GetWallTime()))
	for _, record := range slices.Clone(policy.Holds) {
		elapsed := manager.holds.getDueTime(record, now)
		if elapsed == 0 {
			continue
		}
		// The limit corrects an expiration that a wrong clock has set.
		expiration := min(hlc.Timestamp(record.Hold.ExpirationTimestamp), wallTime.Add(MaxDuration))
		record.Version, record.Hold.ExpirationTimestamp = policy.Version, uint64(expiration)
		if record.RemainingNanoseconds -= int64(elapsed); record.RemainingNanoseconds <= 0 {
			record.RemainingNanoseconds = int64(min(time.Duration(expiration-wallTime), countdownInterval))
		}
		if record.RemainingNanoseconds <= 0 {
			removeHold(policy, record)
		}
	}
	return nil
}

// maintainHold completes a pending hold whose creator may have failed. It splits the shards at the bounds of
// an active one, because a hold stops the GC threshold of every shard that it overlaps.
func (manager *Manager) maintainHold(hold *pb.Hold) {
	options := &manager.options
	if hold.IsPending {
		manager.holds.runExclusively(holdTask{taskActivate, hold.Name}, func(done func(*pb.Error)) {
			manager.activateHold(hold, func(_ *pb.Hold, failure *pb.Error) { done(failure) })
		})
		return
	}
	isolationTime := hlc.Timestamp(hold.Timestamp).Add(manager.GetRetention().getIsolationAge())
	heldThrough := options.Clock.GetPhysicalTime()
	if hold.UndoId != "" {
		manager.OnUndoHold(hold.UndoId)
	} else {
		heldThrough = min(heldThrough, hlc.Timestamp(hold.ExpirationTimestamp))
	}
	if hold.ExpirationTimestamp != 0 && heldThrough < isolationTime {
		return
	}
	manager.splitAtBounds(holdTask{taskSplit, hold.Name}, hold.Span)
}

// maintainLoadJob splits the shards at the bounds of an old job, because it keeps the point deletes of every shard that it overlaps.
func (manager *Manager) maintainLoadJob(job *pb.LoadJob) {
	if hlc.Timestamp(job.AsOf).Add(manager.GetRetention().getIsolationAge()) <= manager.options.Clock.GetPhysicalTime() {
		manager.splitAtBounds(holdTask{taskSplitForJob, job.Name}, job.Span)
	}
}

func (manager *Manager) splitAtBounds(task holdTask, span *pb.Span) {
	options := &manager.options
	for _, bound := range [][]byte{span.GetStart(), span.GetEnd()} {
		if len(bound) > 0 && !bytes.Equal(options.Routes.Find(bound).GetShard().GetStart(), bound) {
			manager.holds.runExclusively(task, func(done func(*pb.Error)) { options.Directory.SplitShard(bound, done) })
		}
	}
}
