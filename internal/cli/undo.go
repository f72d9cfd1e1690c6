package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

func init() { registerCommand(groupData, newUndoCommand) }

type undoRecord struct {
	ID        string   `json:"id"`
	State     string   `json:"state"`
	Principal string   `json:"principal"`
	PurgeIDs  []string `json:"purge_ids"`
	importer.Counts
	Failure             string `json:"failure,omitempty"`
	ExpirationTimestamp uint64 `json:"expiration_timestamp,string,omitzero"`
}

func makeUndoRecord(undo *pb.Undo) undoRecord {
	record := undoRecord{
		ID: undo.Id, State: strings.ToLower(strings.TrimPrefix(undo.State.String(), "UNDO_STATE_")), Principal: undo.Principal,
		PurgeIDs: append([]string{}, undo.PurgeIds...), Failure: undo.Failure.GetMessage(), ExpirationTimestamp: undo.ExpirationTimestamp,
	}
	record.AddResultCounts(undo.ResultCounts)
	return record
}

func newUndoCommand(app *app) *cobra.Command {
	command := &cobra.Command{Use: "undo", Short: "List or cancel the jobs that 'purge undo' and --undo have started"}
	command.AddCommand(&cobra.Command{
		Use: "list", Short: "List the undos that hold history", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return app.listUndos(command.Context()) },
	}, newUndoCancelCommand(app))
	return command
}

func (app *app) listUndos(ctx context.Context) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	undos, err := cluster.ListUndos(ctx)
	if err != nil {
		return err
	}
	records := []undoRecord{}
	for _, undo := range undos {
		records = append(records, makeUndoRecord(undo))
	}
	return app.printResult(map[string]any{"undos": records}, func(writer io.Writer) {
		printRow(writer, "ID", "STATE", "BY", "PURGES", "LOADED", "NOTE")
		for _, record := range records {
			note := record.Failure
			if record.ExpirationTimestamp != 0 {
				note = "holds history for an import or another command, and for its rerun, until " + formatTime(record.ExpirationTimestamp)
			}
			printRow(writer, record.ID, record.State, formatLabel(record.Principal), len(record.PurgeIDs), record.Loaded, note)
		}
	})
}

func newUndoCancelCommand(app *app) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "cancel ID", Short: "End an undo and its holds; its purges stay undone", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.cancelUndo(command.Context(), arguments[0], isConfirmed)
		},
	}
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func (app *app) cancelUndo(ctx context.Context, id string, isConfirmed bool) error {
	if failure := pb.ValidateUndoID(id); failure != nil {
		return failure
	}
	cluster, err := app.dialClient(ctx)
	if err == nil && !isConfirmed {
		err = app.confirmAction("The rows that the undo has not loaded, or the deletes that a rerun of its import needs, can leave the history. Cancel it?")
	}
	if err != nil {
		return err
	}
	undo, err := cluster.EndUndo(ctx, id)
	if err != nil {
		return err
	} else if undo == nil {
		return fmt.Errorf("no undo has the ID %s; see 'tidemark undo list'", id)
	}
	return app.printResult(makeUndoRecord(undo), func(writer io.Writer) {
		printRow(writer, fmt.Sprintf("Undo %s has ended, and its holds are released.", id))
	})
}
