package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
)

func init() {
	registerCommand(groupData, newPutCommand)
	registerCommand(groupData, newDeleteCommand)
}

// conditionFlags are the precondition of a write to one key.
type conditionFlags struct {
	timestamp timestampFlag
	isAbsent  bool
}

func (flags *conditionFlags) addTo(command *cobra.Command) {
	command.Flags().Var(&flags.timestamp, "if-timestamp", "write only if the key's current version has this timestamp")
	command.Flags().BoolVar(&flags.isAbsent, "if-absent", false, "write only if the key is absent")
}

// newBatch returns a batch with the precondition on key.
func (flags *conditionFlags) newBatch(key []byte) (*client.Batch, error) {
	var batch client.Batch
	switch {
	case flags.isAbsent && flags.timestamp != 0:
		return nil, newInputError("--if-absent cannot be combined with --if-timestamp")
	case flags.isAbsent:
		batch.RequireAbsent(key)
	case flags.timestamp != 0:
		batch.RequireTimestamp(key, client.Timestamp(flags.timestamp))
	}
	return &batch, nil
}

func newPutCommand(app *app) *cobra.Command {
	var key keyFlags
	var condition conditionFlags
	var isValueOnStdin, isStamped bool
	command := &cobra.Command{
		Use:     "put KEY VALUE",
		Short:   "Store one row",
		Example: "  tidemark put acme/general/001 hello\n  tidemark put --tuple 12,general,1 --stdin < message.bin",
		Args: func(command *cobra.Command, arguments []string) error {
			if isValueOnStdin {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			keyBytes, err := key.parseKey(app, arguments[0])
			if err != nil {
				return err
			}
			var value []byte
			if isValueOnStdin {
				value, err = readValue(app.stdin)
			} else {
				value, err = app.parseData("VALUE", arguments[1])
			}
			if err != nil {
				return err
			}
			batch, err := condition.newBatch(keyBytes)
			if err != nil {
				return err
			}
			if isStamped {
				return app.putStamped(command.Context(), key, condition, keyBytes, value)
			}
			batch.Put(keyBytes, value)
			return app.writeBatch(command.Context(), batch)
		},
	}
	key.addTo(command)
	condition.addTo(command)
	command.Flags().BoolVar(&isStamped, "append-timestamp", false, "append the commit timestamp to KEY: 8 bytes, or an integer with --tuple")
	command.Flags().BoolVar(&isValueOnStdin, "stdin", false, "read the value's raw bytes from standard input")
	return command
}

func readValue(reader io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(reader, pb.MaxValueBytes+1))
	if len(value) > pb.MaxValueBytes {
		return nil, newInputError("the value on standard input is above the limit of %d bytes", pb.MaxValueBytes)
	}
	return value, err
}

func newDeleteCommand(app *app) *cobra.Command {
	var key keyFlags
	var condition conditionFlags
	command := &cobra.Command{
		Use:   "delete KEY",
		Short: "Delete one key",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			keyBytes, err := key.parseKey(app, arguments[0])
			if err != nil {
				return err
			}
			batch, err := condition.newBatch(keyBytes)
			if err != nil {
				return err
			}
			batch.Delete(keyBytes)
			return app.writeBatch(command.Context(), batch)
		},
	}
	key.addTo(command)
	condition.addTo(command)
	return command
}

// writeBatch commits batch and prints the result, which says so if purgedSpans held no row.
func (app *app) writeBatch(ctx context.Context, batch *client.Batch, purgedSpans ...client.Span) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	ctx, saveToken, err := app.joinSession(ctx, cluster)
	if err != nil {
		return err
	}
	result, err := cluster.Write(ctx, batch)
	if saveErr := saveToken(); saveErr != nil { // The exit code is that of the write.
		app.printProgress("Warning: the session lacks this write: %v", saveErr)
	}
	if err != nil {
		if result.Cutoff != 0 && getExitCode(err) == exitOutcomeUnknown {
			app.printProgress("To retry without removing newer rows, pass --cutoff %d.", result.Cutoff)
		}
		return err
	}
	if result.PurgeID != "" && app.waitForReceipt(ctx, result.PurgeID).GetState() == pb.PurgeState_PURGE_STATE_UNDONE {
		app.printProgress("Purge %s was undone, so its rows may be readable. To remove them again, use another name.", result.PurgeID)
	}
	record := struct {
		CommitTimestamp client.Timestamp `json:"commit_timestamp,string"`
		Cutoff          client.Timestamp `json:"cutoff,string,omitempty"`
		PurgeID         string           `json:"purge_id,omitempty"`
		AlreadyRun      bool             `json:"already_run,omitempty"`
		HadNoRows       bool             `json:"had_no_rows,omitempty"`
	}{
		result.CommitTimestamp, result.Cutoff, result.PurgeID, result.AlreadyRun,
		!result.AlreadyRun && app.wereSpansEmpty(ctx, cluster, purgedSpans, result.CommitTimestamp-1),
	}
	return app.printResult(record, func(writer io.Writer) {
		printRow(writer, "Committed at:", formatTimestamp(result.CommitTimestamp))
		if result.Cutoff != 0 {
			printRow(writer, "Cutoff:", formatTimestamp(result.Cutoff))
			printRow(writer, "Purge ID:", result.PurgeID)
		}
		if record.AlreadyRun {
			printRow(writer, "Already run:", "this is the result of an earlier run with the same name; nothing was changed")
		}
		if record.HadNoRows {
			printRow(writer, "Note:", emptySpansNote)
		}
	})
}
