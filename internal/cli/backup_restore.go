package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

const restoreFailureMessage = "the restore has failed, and the cluster serves nothing; repair the repository and repeat the command, or use a new cluster"

// restoreCommand holds the flags of "backup restore".
type restoreCommand struct {
	*app
	spans                                             spanFlags
	source                                            pb.RestoreSource
	isLive, takesOver, allowsLostDeletes, isConfirmed bool
	isDrill, fencesRunningWriter                      bool
}

func newBackupRestoreCommand(app *app) *cobra.Command {
	restore := &restoreCommand{app: app, spans: spanFlags{requiresSeparator: true}}
	command := newRepositoryCommand(app, "restore URL (--take-over | --drill | SPAN [--live])",
		"Restore a time into a new cluster, or a span into the live one, without the rows that were purged since", restore.runCommand)
	command.Long += "\n\n" + restoreDetails + "\n\n" + spanHelp
	flags := command.Flags()
	restore.spans.addTo(command)
	flags.Var((*timestampFlag)(&restore.source.Timestamp), "at",
		"the time to restore; by default the newest at which all keys are covered, or with --live just before the purge of --undo")
	flags.StringArrayVar(&restore.source.UndonePurges, "undo", nil, "restore the rows of this later `purge` or retention policy, and mark it undone")
	flags.BoolVar(&restore.source.ApplyUndone, "apply-undone", false, "leave out the rows of the later purges that are undone, unless --undo names them")
	flags.BoolVar(&restore.source.AllowStale, "allow-stale", false, "restore a span that is not covered at that time at its newest earlier one")
	flags.BoolVar(&restore.source.AllowMissing, "allow-missing", false, "with --allow-stale, leave out the spans that have no base, and print them")
	flags.BoolVar(&restore.isLive, "live", false, "load the span into the cluster that writes the repository, while it serves")
	flags.BoolVar(&restore.allowsLostDeletes, "allow-lost-deletes", false, "with --live, accept that point deletes beyond --history are forgotten")
	flags.BoolVar(&restore.takesOver, "take-over", false, "fence the cluster that writes the repository, and continue its backups")
	flags.BoolVar(&restore.fencesRunningWriter, "fence-running-writer", false, "with --take-over, also if that cluster is still running")
	flags.BoolVar(&restore.isDrill, "drill", false, "only read the repository, which gets none of this cluster's writes and purges")
	flags.BoolVarP(&restore.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func (restore *restoreCommand) runCommand(ctx context.Context, cluster *client.Client, url string) error {
	restore.source.Url = url
	if restore.isLive || !restore.spans.isEmpty() {
		span, err := restore.spans.getSpan(restore.app)
		if err != nil {
			return err
		}
		restore.source.Span = pb.NewSpan(span)
	}
	switch {
	case restore.takesOver && restore.source.Span != nil:
		return newInputError("--take-over cannot be combined with a span")
	case restore.isDrill && (restore.takesOver || restore.isLive):
		return newInputError("--drill cannot be combined with --take-over or --live")
	case restore.fencesRunningWriter && !restore.takesOver:
		return newInputError("--fence-running-writer needs --take-over")
	case !restore.takesOver && !restore.isDrill && restore.source.Span == nil:
		return newInputError("pass --take-over if this cluster replaces the one that wrote the repository, or --drill to only read it; " +
			"the purges of a drill do not apply to later restores")
	case restore.isLive:
		return restore.restoreLive(ctx, cluster)
	case restore.allowsLostDeletes:
		return newInputError("--allow-lost-deletes needs --live")
	}
	return restore.restoreCluster(ctx, cluster)
}

// callRepository limits a call that reads a repository.
func callRepository[Request, Response any](ctx context.Context, app *app, method func(context.Context, Request) (Response, error),
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, max(app.timeout, repositoryTimeout))
	defer cancel()
	return method(ctx, request)
}

// confirmPlan also fixes the time to restore.
func (restore *restoreCommand) confirmPlan(planned *pb.Restore, question string) error {
	restore.source.Timestamp = planned.Source.Timestamp
	writer := newTableWriter(restore.stderr)
	restore.printPlan(writer, planned)
	err := writer.Flush()
	if err != nil || restore.isConfirmed {
		return err
	}
	return restore.confirmAction(question)
}

func (restore *restoreCommand) printPlan(writer io.Writer, planned *pb.Restore) {
	printRow(writer, "Rows as of:", formatTimestamp(planned.Source.Timestamp))
	if !restore.isLive {
		printRow(writer, "Purges through:", formatTimestamp(planned.LedgerTimestamp))
	}
	for _, purgeID := range planned.Source.UndonePurges {
		printRow(writer, "Undone:", purgeID)
	}
	restore.printStaleSpans(writer, planned.StaleSpans)
	if slices.ContainsFunc(planned.StaleSpans, func(stale *pb.StaleSpan) bool { return stale.Timestamp == 0 }) {
		printRow(writer, "Left out:", "all rows of each span with no base")
	}
	for _, hold := range planned.ShortenedHolds {
		printRow(writer, "Shortened hold:", fmt.Sprintf("%q starts at %s, because the bases of this time lack its earlier history",
			hold.Name, formatTimestamp(hold.Timestamp)))
	}
	if omittedCount := int(planned.ShortenedHoldCount) - len(planned.ShortenedHolds); omittedCount > 0 {
		printRow(writer, "Shortened hold:", fmt.Sprintf("and %d others", omittedCount))
	}
	printPartialBatches(writer, planned)
}

// planClusterRestore makes the dry run request, and refuses a running writer.
func (restore *restoreCommand) planClusterRestore(ctx context.Context, cluster *client.Client, request *pb.RestoreClusterRequest,
) (*pb.Restore, error) {
	planned, err := callRepository(ctx, restore.app, cluster.RestoreCluster, request)
	if planned.GetIsWriterRunning() {
		return nil, newInputError("the cluster that writes %s is still running, so nothing was changed; stop it first, use --drill, "+
			"or pass --fence-running-writer to end its backups for good", planned.Source.Url)
	}
	return planned, err
}

func (restore *restoreCommand) restoreCluster(ctx context.Context, cluster *client.Client) error {
	request := &pb.RestoreClusterRequest{
		Source: &restore.source, TakeOver: restore.takesOver, IsDryRun: true, ObservesWriter: restore.takesOver && !restore.fencesRunningWriter,
	}
	planned, err := restore.planClusterRestore(ctx, cluster, request)
	if err == nil && restore.takesOver {
		err = restore.confirmPlan(planned, "Restore this, and stop the backups of the repository's writer for good?")
	} else if err == nil {
		err = restore.confirmPlan(planned, "Restore this into the cluster, whose writes and purges the repository will not get?")
	}
	if err != nil {
		return err
	}
	staleSpans := planned.StaleSpans
	undoneIDs := planned.Source.UndonePurges
	restore.mayHaveChanged.Store(true)
	request.IsDryRun, request.ObservesWriter, request.ExpectedWriterState = false, false, planned.WriterState
	planned, err = callRepository(ctx, restore.app, cluster.RestoreCluster, request)
	if errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrPreconditionFailed) || errors.Is(err, client.ErrPermissionDenied) {
		return err // The cluster has refused to start the restore.
	} else if err != nil {
		return importer.AddPossibleMarks(err, undoneIDs)
	} else if planned.State < pb.RestoreState_RESTORE_STATE_COMPLETE { // A repeated call may find it ended.
		staleSpans = planned.StaleSpans
	}
	status, err := restore.waitForRestore(ctx, cluster)
	switch result := status.GetRestore(); {
	case err != nil:
		return importer.AddPossibleMarks(err, undoneIDs)
	case result.State == pb.RestoreState_RESTORE_STATE_CANCELLED:
		return newInputError("the restore has written nothing: %s", result.Error)
	case result.TakeOver && status.IsFenced:
		return newExitError(exitOutcomeUnknown, "the restore is complete, but another cluster has taken %s over since, so this one has no backups",
			result.Source.Url)
	}
	status.Restore.StaleSpans = staleSpans // The status has at most 20, without their bounds.
	return restore.printResult(status.Restore, func(writer io.Writer) {
		printRow(writer, "Restored:", fmt.Sprintf("%s (%s)", formatCount(status.Restore.RestoredRowCount, "row"),
			formatByteCount(status.Restore.RestoredRowBytes)))
		restore.printPlan(writer, status.Restore)
		printRow(writer, "Next:", restoreNextStep)
	})
}

// waitForRestore returns the status of a restore that is complete or cancelled.
func (restore *restoreCommand) waitForRestore(ctx context.Context, cluster *client.Client) (*pb.BackupStatus, error) {
	printProgress := restore.makeProgressLimiter()
	status, err := restore.waitForBackupStatus(ctx, cluster, func(status *pb.BackupStatus) bool {
		printProgress("The restore is %s.", status.Restore.DescribeProgress())
		return status.Restore.GetState() >= pb.RestoreState_RESTORE_STATE_COMPLETE || status.Restore.GetHasFailed()
	})
	switch result := status.GetRestore(); {
	case err != nil && ctx.Err() != nil:
		return nil, err
	case errors.Is(err, client.ErrPermissionDenied):
		return nil, newExitError(exitOutcomeUnknown, "the restore has started, and the backup's roles may have replaced the cluster's; "+
			"follow it with 'tidemark status' as one of their users: %v", err)
	case err != nil:
		return nil, newExitError(exitOutcomeUnknown, "the restore has started, and continues without this command: %v", err)
	case result.HasFailed && result.TakeOver:
		return nil, newExitError(exitOutcomeUnknown, "%s; the repository's writer may be fenced: %s", restoreFailureMessage, result.Error)
	case result.HasFailed:
		return nil, newInputError("%s: %s", restoreFailureMessage, result.Error)
	}
	return status, nil
}
