package cli

import (
	"context"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// This file serves only cluster version 6, at which the command drives an undo.

// adjustUndoVersion lets tests lower the cluster version by which a command selects its kind of undo.
var adjustUndoVersion = func(*pb.GetRoutesResponse) {}

// undoHolder creates the holds of one command. They share a connection, because a user has few.
type undoHolder struct {
	app           *app
	connectPurges func() (pb.PurgesClient, error)
}

// holdHistory is an Importer.HoldHistory.
func (holder undoHolder) holdHistory(ctx context.Context, span keyspan.Span, timestamp client.Timestamp,
) (held client.Timestamp, release func(isInterrupted bool), _ error) {
	app := holder.app
	purges, err := holder.connectPurges()
	if err != nil {
		return 0, nil, err
	}
	request := &pb.CreateHoldRequest{
		Name: makeHoldName("undo"), Span: pb.NewSpan(span), Timestamp: uint64(timestamp), DurationSeconds: uint32(defaultHoldDuration / time.Second),
	}
	hold, err := app.keepHoldThrough(ctx, purges, request)
	switch {
	case getExitCode(err) == exitPermissionDenied:
		return 0, nil, exitError{fmt.Errorf("%w: %w", importer.ErrHoldDenied, err), exitPermissionDenied}
	case pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
		return 0, nil, exitError{fmt.Errorf("create the undo's hold: %w: %w", client.ErrBelowGCThreshold, err), exitInvalidInput}
	case err != nil:
		return 0, nil, fmt.Errorf("create the undo's hold: %w", err)
	}
	return client.Timestamp(request.Timestamp), func(isInterrupted bool) {
		if renewalError := hold.stopRenewals(isInterrupted); renewalError != nil && isInterrupted {
			app.printProgress("A renewal of the hold %s has failed: %v", request.Name, renewalError)
		}
	}, nil
}

// runLegacyLiveUndo keeps the point deletes after the restored time while it loads. Only a hold keeps those that an undone purge hides.
func (restore *restoreCommand) runLegacyLiveUndo(ctx context.Context, cluster *client.Client, runner *importer.Importer, planned *pb.Restore) error {
	span, asOf := restore.source.Span.GetKeySpan(), client.Timestamp(planned.GetLowestTimestamp())
	if restore.allowsLostDeletes {
		defer runner.StartTemporaryJobs(ctx, []keyspan.Span{span}, asOf)()
	} else {
		_, release, err := runner.HoldHistory(ctx, span, asOf)
		if err != nil {
			return err
		}
		runner.Changes.AddHold(release)
	}
	restore.mayHaveChanged.Store(true)
	for _, policyID := range restore.listPolicyIDs() {
		if err := runner.StopPolicy(ctx, policyID, span); err != nil {
			return runner.Changes.Finish(err)
		}
	}
	runner.Changes.BeginMarks(planned.Source.UndonePurges...) // The first page marks them, and any later purges of the policies.
	progress, err := restore.loadPages(ctx, cluster, func(page *pb.RestoreSpanResponse) { runner.Changes.ConfirmMarks(page.Restore.Source.UndonePurges...) })
	if err := runner.Changes.Finish(err); err != nil {
		return err
	}
	return restore.printLoadResult(progress, 0)
}
