package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/tuple"
)

func init() {
	registerCommand(groupData, newAddCommand)
	registerCommand(groupData, newGetCounterCommand)
}

// extendedFields are those of a batchLine for commit timestamps, adds and preconditions.
type extendedFields struct {
	AppendsTimestamp     bool           `json:"append_timestamp"`
	KeyTimestampOffset   *uint32        `json:"key_timestamp_offset"`
	ValueTimestampOffset *uint32        `json:"value_timestamp_offset"`
	Delta                *int64         `json:"delta"`
	IfAbsent             bool           `json:"if_absent"`
	IfTimestamp          jsontext.Value `json:"if_timestamp"`
}

func (fields *extendedFields) hasForeignField(operation string) bool {
	return operation != "put" && (fields.AppendsTimestamp || fields.KeyTimestampOffset != nil || fields.ValueTimestampOffset != nil) ||
		operation != "add" && fields.Delta != nil || operation != "require" && (fields.IfAbsent || fields.IfTimestamp != nil)
}

// makeOperation returns the write of a line whose key and value are in mutation.
func (line *batchLine) makeOperation(mutation *pb.Mutation) (*pb.WriteRequest, error) {
	keyOffset := line.KeyTimestampOffset
	switch {
	case line.Operation == "require":
		var timestamp timestampFlag
		var err error
		if line.IfTimestamp != nil {
			err = timestamp.Set(strings.Trim(string(line.IfTimestamp), `"`))
		}
		return &pb.WriteRequest{Precondition: &pb.Precondition{Key: mutation.Key, IfAbsent: line.IfAbsent, IfTimestamp: uint64(timestamp)}}, err
	case line.Operation == "add" && line.Delta == nil:
		return nil, errors.New(`op "add" needs delta`)
	case line.AppendsTimestamp && keyOffset != nil:
		return nil, errors.New("append_timestamp excludes key_timestamp_offset")
	case line.AppendsTimestamp && len(mutation.Key) > 0:
		var offset int
		mutation.Key, offset = appendPlaceholder(mutation.Key, line.Tuple != nil)
		keyOffset = new(uint32(offset))
	}
	if keyOffset != nil || line.ValueTimestampOffset != nil || line.Delta != nil {
		mutation.Computation = &pb.Computation{KeyTimestampOffset: keyOffset, ValueTimestampOffset: line.ValueTimestampOffset, Add: line.Delta}
	}
	return &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}, nil
}

func appendPlaceholder(prefix []byte, isTuple bool) (key []byte, offset int) {
	if isTuple {
		return tuple.AppendCommitTimestamp(prefix)
	}
	return append(prefix, client.TimestampPlaceholder...), len(prefix)
}

func addMutation(batch *client.Batch, mutation *pb.Mutation) {
	convertOffset := func(offset *uint32) int {
		if offset == nil {
			return client.NoTimestamp
		}
		return int(*offset)
	}
	switch computation := mutation.Computation; {
	case mutation.Delete:
		batch.Delete(mutation.Key)
	case computation == nil:
		batch.Put(mutation.Key, mutation.Value)
	case mutation.IsAdd():
		batch.Add(mutation.Key, computation.GetAdd())
	default:
		batch.PutStamped(mutation.Key, mutation.Value, convertOffset(computation.KeyTimestampOffset), convertOffset(computation.ValueTimestampOffset))
	}
}

func addPrecondition(batch *client.Batch, precondition *pb.Precondition) error {
	switch {
	case precondition.IfAbsent == (precondition.IfTimestamp != 0):
		return errors.New(`op "require" needs either if_absent or if_timestamp`)
	case precondition.IfAbsent:
		batch.RequireAbsent(precondition.Key)
	default:
		batch.RequireTimestamp(precondition.Key, client.Timestamp(precondition.IfTimestamp))
	}
	return nil
}

func (app *app) putStamped(ctx context.Context, flags keyFlags, condition conditionFlags, prefix, value []byte) error {
	if condition != (conditionFlags{}) || len(prefix) == 0 {
		return newInputError("--append-timestamp needs a non-empty KEY, and makes a new one, so it excludes --if-absent and --if-timestamp")
	}
	var batch client.Batch
	key, offset := appendPlaceholder(prefix, flags.isTuple)
	batch.PutStamped(key, value, offset, client.NoTimestamp)
	return app.writeBatch(ctx, &batch)
}

// counterRecord is the JSON form of a counter. Total is absent only if the read after an add has failed.
type counterRecord struct {
	CommitTimestamp client.Timestamp `json:"commit_timestamp,string,omitzero"`
	Total           *int64           `json:"total,string,omitempty"`
	Since           client.Timestamp `json:"since,string,omitzero"`
}

func (record counterRecord) print(writer io.Writer) {
	if record.CommitTimestamp != 0 {
		printRow(writer, "Committed at:", formatTimestamp(record.CommitTimestamp))
	}
	if record.Total != nil {
		printRow(writer, "Total:", strconv.FormatInt(*record.Total, 10))
	}
	if record.Since != 0 {
		printRow(writer, "Since:", formatTimestamp(record.Since))
	}
}

func newAddCommand(app *app) *cobra.Command {
	var key keyFlags
	command := &cobra.Command{
		Use: "add KEY DELTA", Short: "Add to a counter, which starts at zero", Args: cobra.ExactArgs(2),
		Example: "  tidemark add acme/unread/bob 1\n  tidemark add acme/unread/bob -- -1",
		RunE: func(command *cobra.Command, arguments []string) error {
			keyBytes, err := key.parseKey(app, arguments[0])
			delta, parseErr := strconv.ParseInt(arguments[1], 10, 64)
			if err != nil || parseErr != nil {
				return cmp.Or(err, newInputError("DELTA is %.40q, expected a signed 64-bit integer", arguments[1]))
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			result, err := cluster.Add(command.Context(), keyBytes, delta)
			if err != nil {
				return err
			}
			record := counterRecord{CommitTimestamp: result.CommitTimestamp}
			counter, err := cluster.GetCounter(command.Context(), keyBytes, client.ReadOptions{Timestamp: result.CommitTimestamp})
			if err != nil { // An exit code would invite a second add.
				app.printProgress("The add has committed, but its total cannot be read: %v", err)
			} else {
				record.Total, record.Since = &counter.Total, counter.Since
			}
			return app.printResult(record, record.print)
		},
	}
	key.addTo(command)
	return command
}

func newGetCounterCommand(app *app) *cobra.Command {
	var key keyFlags
	var read readFlags
	command := &cobra.Command{
		Use: "get-counter KEY", Short: "Read a counter, which is zero if the key is absent", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			keyBytes, err := key.parseKey(app, arguments[0])
			if err != nil {
				return err
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			options := client.ReadOptions{Timestamp: client.Timestamp(read.timestamp), ReplicaNodeID: read.replicaNodeID}
			counter, err := cluster.GetCounter(command.Context(), keyBytes, options)
			if err != nil {
				return err
			}
			record := counterRecord{Total: &counter.Total, Since: counter.Since}
			return app.printResult(record, record.print)
		},
	}
	key.addTo(command)
	read.addTo(command)
	return command
}
