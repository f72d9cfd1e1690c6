package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	minPollInterval, maxPollInterval = 20 * time.Millisecond, 100 * time.Millisecond
	// timeoutPerPurge is for the reads of a receipt and of the marks that overlap it.
	timeoutPerPurge = 200 * time.Millisecond
	// endTimeout limits the cancellation of a job after its command has failed. The job's own timeout ends it otherwise.
	endTimeout  = 5 * time.Second
	rerunAdvice = "repeat the command to finish the undo"
)

// IncompleteUndoError is the failure of an undo that may have stopped a policy or marked a purge.
type IncompleteUndoError struct {
	cause   error
	changes string
}

// Error returns the cause, followed by the changes.
func (err *IncompleteUndoError) Error() string { return fmt.Sprintf("%v; %s", err.cause, err.changes) }

// Unwrap returns the cause.
func (err *IncompleteUndoError) Unwrap() error { return err.cause }

// AddPossibleMarks returns an IncompleteUndoError, or err if purgeIDs is empty.
func AddPossibleMarks(err error, purgeIDs []string) error {
	if len(purgeIDs) == 0 {
		return err
	}
	return &IncompleteUndoError{err, describePossibleMarks(purgeIDs) + rerunAdvice}
}

// HasUndoJobs reports whether the cluster runs undos.
func (importer *Importer) HasUndoJobs() bool {
	return version.UndoJobs.IsEnabled(importer.Routes.ClusterVersion)
}

// RunUndoJob returns once the cluster has loaded the rows of request.
func (importer *Importer) RunUndoJob(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	// The first call only separates the failures that have changed nothing.
	_, err := importer.callUndo(ctx, importer.Cluster.PrepareUndo, request)
	if err != nil {
		importer.endJob(ctx, request.Id)
		return nil, err
	}
	undo, err := importer.commitJob(ctx, request)
	if err == nil {
		undo, err = importer.waitForJob(ctx, undo)
	}
	if err == nil || undo == nil {
		return undo, err
	}
	changes := fmt.Sprintf("undo %s may have started, and then continues without this command", request.Id)
	if undo.HasEnded() {
		changes = describeMarks(undo.PurgeIds) + rerunAdvice
	} else if undo.State != pb.UndoState_UNDO_STATE_PREPARED {
		changes = fmt.Sprintf("%sundo %s keeps its holds, and continues without this command", describeMarks(undo.PurgeIds), request.Id)
	}
	return undo, &IncompleteUndoError{err, changes + "; see 'tidemark undo list'"}
}

func describeMarks(purgeIDs []string) string {
	return describeIDs("these purges are marked undone", purgeIDs)
}

func describePossibleMarks(purgeIDs []string) string {
	return describeIDs("these purges may be marked undone", purgeIDs)
}

func describeIDs(label string, ids []string) string {
	if len(ids) == 0 {
		return ""
	}
	return label + ": " + FormatIDs(ids) + "; "
}

// isRefusal reports whether the cluster has answered err, and would answer it again.
func isRefusal(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrPermissionDenied) ||
		errors.Is(err, client.ErrPreconditionFailed) || errors.Is(err, client.ErrBelowGCThreshold)
}

func (importer *Importer) callUndo(ctx context.Context, method func(context.Context, *pb.UndoRequest) (*pb.Undo, error), request *pb.UndoRequest,
) (*pb.Undo, error) {
	ctx, cancel := context.WithTimeout(ctx, importer.CallTimeout+time.Duration(len(request.PurgeIds))*timeoutPerPurge)
	defer cancel()
	return method(ctx, request)
}

// commitJob returns a nil job with an error if it has changed nothing, and a prepared one if that is unknown.
func (importer *Importer) commitJob(ctx context.Context, request *pb.UndoRequest) (*pb.Undo, error) {
	undo, err := importer.callUndo(ctx, importer.Cluster.CommitUndo, request)
	if isRefusal(err) { // A node can also refuse the call itself, after an earlier attempt has committed.
		undo, _ = importer.Cluster.GetUndo(ctx, request.Id)
	}
	switch {
	case undo.GetState() == pb.UndoState_UNDO_STATE_REFUSED:
		return nil, cmp.Or[error](err, pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "undo %s has ended before it changed anything", undo.Id))
	case err != nil:
		return cmp.Or(undo, &pb.Undo{Id: request.Id, State: pb.UndoState_UNDO_STATE_PREPARED}), err
	case undo.Failure != nil:
		return undo, undo.Failure
	}
	for _, policy := range undo.Policies {
		importer.PrintNotice("The span of %s now keeps its rows forever, instead of for %s.", policy.Id, time.Duration(policy.KeepSeconds)*time.Second)
	}
	return undo, nil
}

// waitForJob returns the last state of a committed job. It fails once the job is refused a step, or has failed without progress for FailureTimeout.
func (importer *Importer) waitForJob(ctx context.Context, undo *pb.Undo) (*pb.Undo, error) {
	progressTime := time.Now()
	for delay := minPollInterval; !undo.HasEnded(); delay = min(2*delay, maxPollInterval) {
		if !waitForDelay(ctx, delay) {
			return undo, ctx.Err()
		}
		current, err := importer.Cluster.GetUndo(ctx, undo.Id)
		if err != nil {
			return undo, err
		} else if current == nil {
			return undo, errors.New("a recovery has lost the undo")
		}
		var progress Progress
		hasAdvanced := !slices.Equal(current.ResultCounts, undo.ResultCounts)
		undo = current
		progress.AddResultCounts(undo.ResultCounts)
		if importer.OnProgress(progress); undo.Failure == nil || hasAdvanced {
			progressTime = time.Now()
		}
		if undo.Failure != nil && (undo.Failure.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || time.Since(progressTime) > importer.FailureTimeout) {
			return undo, undo.Failure
		}
	}
	if undo.State != pb.UndoState_UNDO_STATE_DONE {
		return undo, fmt.Errorf("undo %s was cancelled, or replaced by another", undo.Id)
	}
	importer.endJob(ctx, undo.Id) // The holds end before the command does.
	return undo, nil
}

// endJob ignores a failure, after which the directory's leader ends the job at its timeout.
func (importer *Importer) endJob(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	_, _ = importer.Cluster.EndUndo(ctx, id)
}
