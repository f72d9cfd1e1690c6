package undo

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/purge/retention"
	"github.com/wilvane/tidemark/internal/undo/undopb"
)

// readOwnJob is readJob for a call of user, and fails for another user's ID.
func (task task) readOwnJob(id, user string) (*storedJob, error) {
	job, err := task.readJob(id, user)
	if err == nil && job.isPrepared() {
		err = task.AwaitCall(task.Purges.Holds.SyncPolicy)
	}
	holds, _ := task.Purges.Holds.ListUndoHolds(id)
	if err == nil && (job.Undo.Principal != user || job.isPrepared() && len(holds) > 0 && holds[0].Principal != user) {
		err = pb.NewInvalidError("the undo's ID %s belongs to another user", id)
	}
	return job, err
}

// prepareJob leaves no hold after a refusal, unless the job has committed. It then only renews them.
func (task task) prepareJob(user string, request *pb.UndoRequest) (*pb.Undo, error) {
	job, err := task.readOwnJob(request.Id, user)
	if err != nil || job.Undo.HasEnded() {
		return job.Undo, err
	}
	plan := newPlan(task, user, request)
	if !job.isPrepared() {
		return job.Undo, plan.renewHolds()
	}
	err = plan.checkAndHold()
	if isRefusal(err) && plan.hasStoredHolds {
		_ = task.endJob(job, pb.UndoState_UNDO_STATE_REFUSED) // Otherwise the job's timeout ends it.
	}
	return plan.job.Undo, err
}

// commitJob returns a refusal only once no attempt can commit any more.
func (task task) commitJob(user string, request *pb.UndoRequest) (*pb.Undo, error) {
	fence, err := coroutine.AwaitResult(task.Coroutine, task.Access.FenceSystemWrite)
	if err != nil {
		return nil, err
	}
	job, err := task.readOwnJob(request.Id, user)
	if err == nil && job.isPrepared() {
		job, err = task.attemptCommit(user, request, fence)
	}
	if err == nil && job.Undo.State == pb.UndoState_UNDO_STATE_STOPPING_POLICIES {
		if err = task.stopPolicies(job); isRefusal(err) {
			job.Undo.State, job.Undo.Failure, err = pb.UndoState_UNDO_STATE_STOPPING_POLICIES, convertError(err), nil
		}
	}
	return job.Undo, err
}

// attemptCommit takes the fence of revocations that preceded the read of the absent row.
func (task task) attemptCommit(user string, request *pb.UndoRequest, fence *pb.Precondition) (*storedJob, error) {
	plan := newPlan(task, user, request)
	job, err := plan.job, plan.checkAndHold()
	if isRefusal(err) {
		if endError := task.endJob(newPreparedJob(request.Id, user), pb.UndoState_UNDO_STATE_REFUSED); endError != nil {
			return job, endError
		}
	}
	if err != nil {
		return job, err
	}
	job.Undo.State = pb.UndoState_UNDO_STATE_LOADING
	if len(plan.policyIDs) > 0 { // A policy that is no longer current may have purged since the listing too.
		job.Undo.State = pb.UndoState_UNDO_STATE_STOPPING_POLICIES
	}
	if err = task.writeJob(job, job.Undo.PurgeIds, append(plan.preconditions, fence)...); err == nil {
		task.Logger.Info("undo committed", "id", request.Id, "purge_ids", job.Undo.PurgeIds, "by", user)
	}
	return job, err
}

// stopPolicies also marks their later purges, and makes the job load. Several nodes may run it for one job.
func (task task) stopPolicies(job *storedJob) error {
	for index, policy := range job.Undo.Policies {
		if err := task.stopPolicy(job.Undo.Principal, policy.Id, job.PolicySpans[index]); err != nil {
			return err
		}
	}
	fence, err := coroutine.AwaitResult(task.Coroutine, task.Access.FenceSystemWrite)
	if err != nil {
		return err
	}
	plan := newPlan(task, job.Undo.Principal, job.Request)
	plan.job = job
	addedIDs, err := plan.addLaterPurges()
	if err != nil {
		return err
	}
	job.Undo.State, job.Cursor = pb.UndoState_UNDO_STATE_LOADING, new(undopb.Cursor)
	return task.writeJob(job, addedIDs, fence)
}

// stopPolicy makes span keep its rows forever, unless another policy has replaced policyID.
func (task task) stopPolicy(user, policyID string, span *pb.Span) error {
	fence, err := coroutine.AwaitResult(task.Coroutine, func(done func(*pb.Fence, *pb.Error)) {
		task.Purges.Seals.IssueSealFence([]*pb.Span{span}, done)
	})
	if err != nil {
		return err
	}
	// A user whose permission was revoked after the stop would be denied its repetition.
	current, err := task.listPolicies(span.GetKeySpan())
	if !slices.ContainsFunc(current, func(policy *pb.RetentionPolicy) bool { return policy.Id == policyID }) {
		return err
	}
	request := &pb.ChangeRetentionRequest{Span: span, KeepsForever: true, IfPolicyId: policyID, Fence: fence}
	_, err = coroutine.AwaitResult(task.Coroutine, func(done func(*pb.ChangeRetentionResponse, *pb.Error)) {
		task.Purges.Retention.ChangePolicy(retention.Change{User: user, Request: request}, done)
	})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
		return errJobChanged
	}
	return err
}
