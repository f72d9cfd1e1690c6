package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

func newPurgeUndoCommand(app *app) *cobra.Command {
	var isDryRun, isConfirmed bool
	command := &cobra.Command{
		Use:   "undo ID|NAME|POLICY_ID",
		Short: "Load the rows that a purge removed, within the history",
		Long: "Load the rows that were visible just before a purge committed, with their timestamps. Rows that another purge or a\n" +
			"point delete covers stay removed. The receipt becomes undone, which is final. Repeating the command is safe.\n" +
			"The ID of a retention policy stands for all its purges. If it is the current policy of its span, that keeps its rows forever.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, isPolicy := pb.ParsePolicyID(arguments[0]); isPolicy {
				return app.undoPolicy(command.Context(), arguments[0], isDryRun, isConfirmed)
			}
			return app.undoPurge(command.Context(), arguments[0], isDryRun, isConfirmed)
		},
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only count the rows that were visible before the purge")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

// fetchPurge returns the receipt with the ID or name reference.
func (app *app) fetchPurge(ctx context.Context, reference string) (*pb.Purge, error) {
	purges, err := app.connectPurges()
	if err != nil {
		return nil, err
	}
	return callFleet(ctx, app, purges.GetPurge, makePurgeRequest(reference))
}

func (app *app) undoPurge(ctx context.Context, reference string, isDryRun, isConfirmed bool) error {
	runner, err := app.newImporter(ctx)
	if err != nil {
		return err
	}
	purge, err := app.fetchPurge(ctx, reference)
	if err != nil {
		return err
	}
	undo := runner.PlanUndo(purge)
	// This also shows that the user can read all rows, before the receipt changes for good.
	rowCount, sealedCount, err := undo.CountRows(ctx)
	if errors.Is(err, client.ErrBelowGCThreshold) {
		return fmt.Errorf("purge %s has left the history; load a backup with 'tidemark import --undo %[1]s' instead: %w", purge.Id, err)
	} else if err != nil {
		return err
	}
	summary := fmt.Sprintf("Just before purge %s, %s held %s.", purge.Id, app.summarizeDeletes(purge), formatCount(rowCount, "row"))
	if sealedCount > 0 {
		summary += fmt.Sprintf(" Seals refuse %s.", formatCount(sealedCount, "row"))
		if sealedCount == rowCount {
			return newExitError(exitSealed, "seals refuse every row of purge %s, so nothing was changed; see 'tidemark seal list'", purge.Id)
		}
	}
	if isDryRun {
		record := map[string]any{"purge_id": purge.Id, "row_count": rowCount, "sealed_count": sealedCount}
		return app.printResult(record, func(writer io.Writer) {
			printRow(writer, summary+" An undo loads those that no other deletion covers. Nothing was changed.")
		})
	}
	if !isConfirmed {
		err = app.confirmAction(summary + " Mark the purge undone, and load those that no other deletion covers?")
		if err != nil {
			return err
		}
	}
	return app.runUndo(ctx, undo)
}

// runUndo holds the rows while it loads them. After a failure the hold stays, so that a rerun still finds them.
func (app *app) runUndo(ctx context.Context, undo *importer.Undo) error {
	hold, err := app.keepHold(ctx, &pb.CreateHoldRequest{
		Name: makeHoldName("undo"), Span: pb.NewSpan(importer.GetHull(undo.Spans)), Timestamp: uint64(undo.AsOf),
		DurationSeconds: uint32(defaultHoldDuration / time.Second),
	})
	// The user may lack the keys between the purge's spans, or the right to delay erasure for so long.
	if getExitCode(err) == exitPermissionDenied {
		app.printProgress("The undo has no hold, and fails if the purge leaves the history: %v", err)
	} else if err != nil {
		return fmt.Errorf("create the undo's hold: %w", err)
	}
	progress, err := undo.Run(ctx)
	renewalError := hold.stopRenewals(err != nil && getExitCode(err) != exitPermissionDenied)
	if err != nil {
		return errors.Join(err, renewalError)
	}
	return app.printLoadResult(progress, 0)
}
