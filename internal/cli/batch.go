package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/tuple"
)

func init() { registerCommand(groupData, newBatchCommand) }

func newBatchCommand(app *app) *cobra.Command {
	var cutoff timestampFlag
	var purgeName purgeNameFlag
	var allowsLarge bool
	command := &cobra.Command{
		Use:   "batch FILE",
		Short: "Apply a file of operations as one atomic write",
		Long: `Apply a file of operations as one atomic write. FILE is JSON Lines, or - for standard input:

  {"op": "put", "key": "a/1", "value": "hello"}
  {"op": "delete", "key": "a/2"}
  {"op": "delete_range", "start": "b/", "end": "c/"}
  {"op": "delete_range", "prefix": "d/"}
  {"op": "put", "tuple": [12, "general", 7], "value": "hello"}
  {"op": "delete_range", "tuple": [12, "random"]}
  {"op": "put", "tuple": [12, "general"], "append_timestamp": true, "value": "hello"}
  {"op": "put", "key": "a/last", "value_hex": "ffffffffffffffff", "value_timestamp_offset": 0}
  {"op": "add", "key": "a/count", "delta": 1}
  {"op": "require", "key": "a/closed", "if_absent": true}
  {"op": "require", "key": "a/member", "if_timestamp": "1767225600000000000"}

The batch's puts survive its own range deletes.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			input, err := app.openInput(arguments[0])
			if err != nil {
				return err
			}
			batch, spans, err := app.readBatch(input)
			for _, span := range spans {
				if err == nil && !allowsLarge {
					err = refuseAllKeys(span.GetKeySpan())
				}
			}
			if err != nil {
				return newInputError("%s: %w", arguments[0], err)
			}
			if cutoff != 0 {
				batch.SetCutoff(client.Timestamp(cutoff))
			} else if len(spans) > 0 {
				switch defaultCutoff, err := app.fixDefaultCutoff(command.Context(), spans, time.Now()); {
				case err == nil:
					batch.SetCutoff(defaultCutoff)
				case purgeName != "" && isCutoffTimeout(err):
					// The limit is used up, so the client can only rerun the name, with the cutoff of its first run.
					app.cutoffTimeout = time.Nanosecond
				default:
					return addCutoffHint(err)
				}
			}
			if purgeName != "" {
				batch.SetPurgeName(string(purgeName))
				batch.DescribeCutoff(describeCutoff(cutoff, 0))
			}
			if allowsLarge {
				batch.AllowLargePurge()
			}
			return addCutoffHint(app.writeBatch(command.Context(), batch))
		},
	}
	command.Flags().Var(&cutoff, "cutoff", "range deletes remove the versions at or below this timestamp (default: the end of the input)")
	command.Flags().Var(&purgeName, "name", "name the batch, so that its deletes get a receipt and a repetition has no effect")
	command.Flags().BoolVar(&allowsLarge, "allow-large", false, "permit range deletes above the cluster's purge limits")
	return command
}

// batchLine is one operation of a batch file.
type batchLine struct {
	Operation      string         `json:"op"`
	Key            *string        `json:"key"`
	KeyHex         *string        `json:"key_hex"`
	Tuple          jsontext.Value `json:"tuple"`
	Value          *string        `json:"value"`
	ValueHex       *string        `json:"value_hex"`
	Prefix         *string        `json:"prefix"`
	Start          string         `json:"start"`
	End            string         `json:"end"`
	UnboundedStart bool           `json:"unbounded_start"`
	UnboundedEnd   bool           `json:"unbounded_end"`
	extendedFields
}

func (line *batchLine) hasBounds() bool {
	return line.Start != "" || line.End != "" || line.UnboundedStart || line.UnboundedEnd
}

// readBatch also returns the spans of the batch's range deletes.
func (app *app) readBatch(reader io.Reader) (*client.Batch, []*pb.Span, error) {
	var batch client.Batch
	var spans []*pb.Span
	var batchBytes int
	err := rowfile.ReadLines(reader, func(text []byte) error {
		var line batchLine
		if err := rowfile.DecodeLine(text, &line); err != nil {
			return err
		}
		operation, err := app.parseBatchLine(&line)
		if err != nil {
			return err
		}
		if precondition := operation.Precondition; precondition != nil {
			return addPrecondition(&batch, precondition)
		}
		if failure := operation.Validate(); failure != nil {
			return failure
		}
		if batchBytes += operation.GetBatchBytes(); batchBytes > pb.MaxBatchBytes {
			return fmt.Errorf("the batch reaches %d bytes, above the limit of %d; 'tidemark import' loads larger files", batchBytes, pb.MaxBatchBytes)
		}
		if len(operation.RangeDeletes) > 0 {
			batch.DeleteRange(toClientSpan(operation.RangeDeletes[0].GetKeySpan()))
			spans = append(spans, operation.RangeDeletes[0])
		} else {
			addMutation(&batch, operation.Mutations[0])
		}
		return nil
	})
	if err == nil && batchBytes == 0 {
		err = errors.New("the file has no operations")
	}
	return &batch, spans, err
}

// parseBatchLine returns the line as a write with one operation, which is not validated yet.
func (app *app) parseBatchLine(line *batchLine) (*pb.WriteRequest, error) {
	hasValue := line.Value != nil || line.ValueHex != nil
	if line.Tuple != nil && (line.Key != nil || line.KeyHex != nil || line.Prefix != nil) {
		return nil, errors.New("tuple excludes key, key_hex and prefix")
	}
	switch line.Operation {
	case "put", "delete", "add", "require":
		mutation := &pb.Mutation{Delete: line.Operation == "delete"}
		if line.hasBounds() || line.Prefix != nil || (line.Operation != "put" && hasValue) || line.hasForeignField(line.Operation) {
			return nil, fmt.Errorf("op %q has a field that belongs to another op", line.Operation)
		}
		var err error
		if mutation.Key, err = app.parseBatchKey(line); err == nil && line.Operation == "put" {
			mutation.Value, err = rowfile.DecodeData("value", line.Value, line.ValueHex, app.isHex)
		}
		if err != nil {
			return nil, err
		}
		return line.makeOperation(mutation)
	case "delete_range":
		if hasValue || line.Key != nil || line.KeyHex != nil || (line.Prefix != nil || line.Tuple != nil) == line.hasBounds() ||
			line.hasForeignField(line.Operation) {
			return nil, errors.New(`op "delete_range" takes either start and end, or prefix, or tuple, and no other field`)
		}
		span, err := app.parseBatchSpan(line)
		return &pb.WriteRequest{RangeDeletes: []*pb.Span{span}}, err
	}
	return nil, fmt.Errorf("op is %q, expected put, delete, delete_range, add or require", line.Operation)
}

func (app *app) parseBatchKey(line *batchLine) ([]byte, error) {
	if line.Tuple != nil {
		return rowfile.EncodeTuple(line.Tuple)
	}
	return rowfile.DecodeData("key", line.Key, line.KeyHex, app.isHex)
}

func (app *app) parseBatchSpan(line *batchLine) (*pb.Span, error) {
	if line.Tuple != nil {
		prefix, err := rowfile.EncodeTuple(line.Tuple)
		start, end := tuple.GetSpan(prefix)
		return &pb.Span{Start: start, End: end}, err
	}
	if line.Prefix != nil {
		if *line.Prefix == "" {
			return nil, errors.New("prefix is empty")
		}
		prefix, err := app.parseData("prefix", *line.Prefix)
		return pb.NewSpan(keyspan.FromPrefix(prefix)), errors.Join(err, app.checkSeparator(prefix))
	}
	start, startError := app.parseData("start", line.Start)
	end, endError := app.parseData("end", line.End)
	return &pb.Span{Start: start, End: end, UnboundedStart: line.UnboundedStart, UnboundedEnd: line.UnboundedEnd}, errors.Join(startError, endError)
}
