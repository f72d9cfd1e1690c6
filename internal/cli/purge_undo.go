package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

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
		Long: "Load the rows that a purge has removed, as they were just before it, with their timestamps. Rows that another purge or a\n" +
			"point delete covers stay removed. The receipt becomes undone, which is final. Repeating the command is safe.\n" +
			"The ID of a retention policy stands for all its purges. If it is the current policy of its span, that keeps its rows forever.\n\n" + purgeUndoDetails,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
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

// findUndoTarget returns the purges of reference, which is an ID, a name or the ID of a policy.
func (app *app) findUndoTarget(ctx context.Context, runner *importer.Importer, reference string) (*importer.UndoTarget, error) {
	if _, isPolicy := pb.ParsePolicyID(reference); isPolicy {
		return runner.FindPolicyTarget(ctx, reference)
	}
	purge, err := app.fetchPurge(ctx, reference)
	if err != nil || makePurgeRequest(reference).Name == "" {
		return &importer.UndoTarget{Purges: []*pb.Purge{purge}}, err
	}
	return runner.FindNamedTarget(ctx, purge)
}

func (app *app) undoPurge(ctx context.Context, reference string, isDryRun, isConfirmed bool) error {
	runner, err := app.newImporter(ctx)
	if err != nil {
		return err
	}
	target, err := app.findUndoTarget(ctx, runner, reference)
	if err != nil {
		return err
	}
	undo, err := runner.PlanUndo(ctx, target)
	if errors.Is(err, client.ErrBelowGCThreshold) {
		return fmt.Errorf("%s has left the history; load a backup with 'tidemark import --undo %[1]s' instead: %w", reference, err)
	} else if err != nil {
		return err
	} else if undo.SealedCount > 0 && undo.SealedCount == undo.RowCount {
		return newExitError(exitSealed, "seals refuse every row of %s, so nothing was changed; see 'tidemark seal list'", reference)
	}
	summary, record := app.describeUndo(undo, len(target.Purges))
	if isDryRun {
		return app.printResult(record, func(writer io.Writer) {
			printRow(writer, summary+" An undo loads those that no other deletion covers. Nothing was changed.")
		})
	}
	otherIDs, err := undo.CheckMarks(ctx)
	if len(otherIDs) > 0 {
		app.printProgress("These later purges are already undone, so they leave out none of the rows: %s.", importer.FormatIDs(otherIDs))
	}
	if err == nil && !isConfirmed {
		question := " Mark the purge undone, and load those that no other deletion covers?"
		if target.PolicyID != "" {
			question = " Stop the policy, mark its purges undone, and load the rows that no other deletion covers?"
		}
		err = app.confirmAction(summary + question)
	}
	if err != nil {
		return err
	}
	progress, err := undo.Run(ctx)
	if err != nil {
		return err
	}
	lostError := app.reportLostPurges(reference, undo.LostPurges)
	return cmp.Or(app.printLoadResult(progress, 0), lostError)
}

// reportLostPurges lists the purges that an undo has omitted. It fails if one is undone, since its load may have been interrupted.
func (app *app) reportLostPurges(reference string, purges []*pb.Purge) error {
	var unmarkedIDs, undoneIDs []string
	for _, purge := range purges {
		if purge.State == pb.PurgeState_PURGE_STATE_UNDONE {
			undoneIDs = append(undoneIDs, purge.Id)
		} else {
			unmarkedIDs = append(unmarkedIDs, purge.Id)
		}
	}
	if len(unmarkedIDs) > 0 {
		app.printProgress("These purges have left the history, so they are not undone: %s.", importer.FormatIDs(unmarkedIDs))
	}
	if len(undoneIDs) == 0 {
		return nil
	}
	return newExitError(exitInvalidInput, "these undone purges have left the history: %s; the other rows are done. Unless an earlier undo "+
		"has loaded their rows, load a backup with 'tidemark import --undo %s'", importer.FormatIDs(undoneIDs), reference)
}

// describeUndo returns the text and the JSON form of undo, whose reference names receiptCount purges.
func (app *app) describeUndo(undo *importer.Undo, receiptCount int) (summary string, record map[string]any) {
	purges, rows := undo.Target.Purges, formatCount(undo.RowCount, "row")
	record = map[string]any{"row_count": undo.RowCount, "sealed_count": undo.SealedCount}
	if last := purges[len(purges)-1]; undo.Target.PolicyID == "" && receiptCount == 1 {
		summary = fmt.Sprintf("Just before purge %s, %s held %s that it covers.", last.Id, app.summarizeDeletes(last), rows)
	} else {
		summary = fmt.Sprintf("Within the history, %s removed %s in %s. %d earlier receipts stay as they are.",
			cmp.Or(undo.Target.PolicyID, last.Name), rows, formatCount(len(purges), "purge"), receiptCount-len(purges))
	}
	if undo.Target.PolicyID == "" {
		record["purge_id"] = purges[len(purges)-1].Id
	} else {
		record["policy_id"], record["purge_count"] = undo.Target.PolicyID, len(purges)
	}
	if undo.SealedCount > 0 {
		summary += fmt.Sprintf(" Seals refuse %s.", formatCount(undo.SealedCount, "row"))
	}
	return summary, record
}
