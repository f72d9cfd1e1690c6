package undo

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second
	maxRefusalDelay              = 30 * time.Second
	// policyStopDelay leaves the stop of a job's policies to the node that has committed it. Concurrent stops abort each other.
	policyStopDelay = 2 * time.Second
)

// runner continues one job while its node leads the directory, and the job has a hold.
type runner struct {
	task
	id string
	// failure is that of the last attempt. It is nil after any progress.
	failure *pb.Error
	// copier is nil unless rows are being copied.
	copier *copier
	// state is the last one that the runner has read, first at the monotonic time stateTime.
	state     pb.UndoState
	stateTime time.Duration
	delay     time.Duration
}

func (service *Service) startRunner(id string) {
	if service.runners[id] == nil {
		service.startTask(func(task task) {
			service.runners[id] = &runner{task: task, id: id}
			service.runners[id].runJob()
			delete(service.runners, id)
		})
	}
}

func (runner *runner) isResponsible() bool {
	holds, _ := runner.Purges.Holds.ListUndoHolds(runner.id)
	return len(holds) > 0 && runner.Directory.IsLeader()
}

func (runner *runner) runJob() {
	for runner.isResponsible() {
		err := runner.advanceJob()
		runner.recordFailure(err)
		runner.delay = getRetryDelay(runner.delay, err)
		runner.Sleep(runner.delay)
	}
}

// recordFailure takes nil too.
func (runner *runner) recordFailure(err error) {
	if code := pb.GetErrorCode(err); isRefusal(err) && code != runner.failure.GetCode() {
		runner.Logger.Warn("an undo cannot continue, and its holds delay erasure; see 'tidemark undo list'", "id", runner.id, "code", code.String())
	}
	runner.failure = convertError(err)
}

func getRetryDelay(previous time.Duration, err error) time.Duration {
	limit := maxRetryDelay
	if isRefusal(err) {
		limit = maxRefusalDelay
	}
	return min(max(2*previous, minRetryDelay), limit)
}

// advanceJob takes the next step of the stored job, if one is due.
func (runner *runner) advanceJob() error {
	holds, _ := runner.Purges.Holds.ListUndoHolds(runner.id)
	job, err := runner.readJob(runner.id, holds[0].Principal)
	if err != nil {
		return err
	}
	if now := runner.Loop.GetMonotonicTime(); job.Undo.State != runner.state {
		runner.state, runner.stateTime, runner.delay = job.Undo.State, now, 0
	}
	hasTimedOut := !slices.ContainsFunc(holds, func(hold *pb.Hold) bool {
		return hlc.Timestamp(hold.ExpirationTimestamp) > min(runner.Clock.GetPhysicalTime(), hlc.FromTime(runner.Loop.GetWallTime()))
	})
	switch waitsForClient := job.isPrepared() || job.waitsForClientRows(); {
	case job.Undo.HasEnded() || waitsForClient && hasTimedOut:
		return runner.endJob(job, pb.UndoState_UNDO_STATE_CANCELLED)
	case waitsForClient:
		return nil
	case runner.state == pb.UndoState_UNDO_STATE_LOADING:
		runner.copier = newCopier(runner, job)
		defer func() { runner.copier = nil }()
		return runInOrder(runner.copier.copyRows, func() error { return runner.replaceFailingJobs(job) },
			func() error { return runner.endJob(job, pb.UndoState_UNDO_STATE_DONE) })
	case runner.Loop.GetMonotonicTime()-runner.stateTime < policyStopDelay:
		return nil
	}
	return runner.stopPolicies(job)
}

// replaceFailingJobs ends the jobs whose rows finished has loaded, so that the rerun of a failed command leaves no hold.
func (runner *runner) replaceFailingJobs(finished *storedJob) error {
	for _, id := range runner.listJobIDs() {
		if other := runner.runners[id]; id == runner.id || other == nil || other.failure == nil {
			continue
		}
		job, err := runner.readJob(id, "")
		if err == nil && !job.isPrepared() && !job.Undo.HasEnded() && finished.replacesJob(job) {
			err = runner.endJob(job, pb.UndoState_UNDO_STATE_REPLACED)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (job *storedJob) replacesJob(other *storedJob) bool {
	source, otherSource := job.Request.Repository, other.Request.Repository
	containsAll := func(all, some []string) bool {
		return !slices.ContainsFunc(some, func(element string) bool { return !slices.Contains(all, element) })
	}
	return other.Request.ClientRows == nil && (source == nil) == (otherSource == nil) &&
		(source == nil || source.Span.GetKeySpan().ContainsSpan(otherSource.Span.GetKeySpan())) &&
		containsAll(job.Undo.PurgeIds, other.Undo.PurgeIds) && containsAll(listPolicyIDs(job.Request), listPolicyIDs(other.Request))
}
