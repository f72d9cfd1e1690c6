package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"runtime/debug"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func init() {
	registerCommand(groupData, newGetCommand)
	registerCommand(groupData, newScanCommand)
}

// readFlags select the timestamp and the replica of a read.
type readFlags struct {
	timestamp     timestampFlag
	replicaNodeID uint32
	isStrict      bool
}

func (flags *readFlags) addTo(command *cobra.Command) {
	command.Flags().Var(&flags.timestamp, "at", "read at this timestamp (Unix nanoseconds or RFC 3339) instead of the latest")
	command.Flags().Uint32Var(&flags.replicaNodeID, "replica", 0, "read from the replica on the node with this `ID`")
}

func (flags *readFlags) addStrictFlag(command *cobra.Command) {
	command.Flags().BoolVar(&flags.isStrict, "strict", false, "read the rows of one instant, even across shards; fails if they keep changing")
	command.MarkFlagsMutuallyExclusive("strict", "at")
}

func (flags *readFlags) readKeys(ctx context.Context, cluster *client.Client, keys [][]byte, usesSession bool) ([]client.GetResult, error) {
	if len(keys) > 1 {
		return cluster.MultiGet(ctx, keys, client.MultiGetOptions{Timestamp: client.Timestamp(flags.timestamp), Strict: flags.isStrict})
	}
	options := client.ReadOptions{Timestamp: client.Timestamp(flags.timestamp), ReplicaNodeID: flags.replicaNodeID, UsesSession: usesSession}
	result, err := cluster.Get(ctx, keys[0], options)
	return []client.GetResult{result}, err
}

func newGetCommand(app *app) *cobra.Command {
	var key keyFlags
	var read readFlags
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read up to 1,000 keys, at one timestamp",
		Long:  "Read up to 1,000 keys, at one timestamp. An absent key gives no row, and is not an error.",
		Args:  cobra.RangeArgs(1, pb.MaxMultiGetKeyCount),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 1 && read.replicaNodeID != 0 {
				return newInputError("--replica is set with %d keys, expected 1 key", len(arguments))
			}
			var keys [][]byte
			for _, argument := range arguments {
				keyBytes, err := key.parseKey(app, argument)
				if err != nil {
					return err
				}
				keys = append(keys, keyBytes)
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			ctx, saveToken, err := app.joinSession(command.Context(), cluster)
			if err != nil {
				return err
			}
			results, err := read.readKeys(ctx, cluster, keys, app.sessionPath != "")
			if err = cmp.Or(err, saveToken()); err != nil {
				return err
			}
			printer := newRowPrinter(app, key.isTuple)
			for _, result := range results {
				if !result.Found {
					continue
				}
				if err := printer.print(result.Row); err != nil {
					return err
				}
			}
			return printer.finish(results[0].ReadTimestamp)
		},
	}
	key.addTo(command)
	read.addTo(command)
	read.addStrictFlag(command)
	return command
}

func newScanCommand(app *app) *cobra.Command {
	var spans spanFlags
	var read readFlags
	var options client.ScanOptions
	var afterKey string
	command := &cobra.Command{
		Use:     "scan SPAN",
		Short:   "Read a span in key order, at one timestamp",
		Long:    "Read a span in key order, at one timestamp.\n\n" + spanHelp,
		Example: "  tidemark scan --prefix acme/general/ --reverse --limit 50",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			if command.Flags().Changed("after") {
				key, err := (&keyFlags{isTuple: len(spans.tuples) > 0}).parseKey(app, afterKey)
				if err != nil || !span.ContainsKey(key) {
					return cmp.Or(err, newInputError("--after is %.80q, expected a key of the span", afterKey))
				}
				span.Start = keyspan.GetSuccessor(key)
			}
			if command.Flags().Changed("limit") && options.Limit <= 0 {
				return newInputError("--limit is %d, expected at least 1", options.Limit)
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			ctx, saveToken, err := app.joinSession(command.Context(), cluster)
			if err != nil {
				return err
			}
			options.UsesSession, saveToken = app.sessionPath != "", sync.OnceValue(saveToken) // All pages have one timestamp.
			// The live heap is one page of rows. At the default setting, collecting it takes half of the time.
			defer debug.SetGCPercent(debug.SetGCPercent(1000))
			options.Timestamp, options.ReplicaNodeID, options.Strict = client.Timestamp(read.timestamp), read.replicaNodeID, read.isStrict
			scanner, printer := cluster.Scan(ctx, toClientSpan(span), options), newRowPrinter(app, len(spans.tuples) > 0)
			printer.omitsValues = options.KeysOnly
			for row, err := range scanner.All() {
				if err = cmp.Or(err, saveToken()); err == nil {
					err = printer.print(row)
				}
				if err != nil {
					return err
				}
			}
			if err := saveToken(); err != nil {
				return err
			}
			return printer.finish(scanner.GetReadTimestamp())
		},
	}
	spans.addTo(command)
	read.addTo(command)
	read.addStrictFlag(command)
	command.Flags().IntVar(&options.Limit, "limit", 0, "print at most this many rows (default: all)")
	command.Flags().StringVar(&afterKey, "after", "", "read only above this `KEY`, which is a tuple with --tuple")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "start at the highest key")
	command.Flags().BoolVar(&options.KeysOnly, "keys-only", false, "read keys and timestamps, but no values")
	return command
}

// rowRecord is a row in JSON. The _hex fields are present if the data is not UTF-8.
type rowRecord struct {
	Key       string           `json:"key"`
	KeyHex    string           `json:"key_hex,omitempty"`
	Value     string           `json:"value"`
	ValueHex  string           `json:"value_hex,omitempty"`
	Timestamp client.Timestamp `json:"timestamp,string"`
}

// keyRecord is a rowRecord without a value.
type keyRecord struct {
	Key       string           `json:"key"`
	KeyHex    string           `json:"key_hex,omitempty"`
	Timestamp client.Timestamp `json:"timestamp,string"`
}

// rowPrinter prints any number of rows in constant memory.
type rowPrinter struct {
	app          *app
	hasTupleKeys bool
	omitsValues  bool
	output       *bufio.Writer
	// lines wait until enough of them have arrived to choose the width of the key column.
	lines     []tableLine
	lineBytes int
	encoder   *json.Encoder
	rowCount  int
}

func newRowPrinter(app *app, hasTupleKeys bool) *rowPrinter {
	output := bufio.NewWriterSize(app.stdout, 64<<10)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	if app.isJSON() {
		fmt.Fprint(output, "{\"rows\": [\n")
	}
	return &rowPrinter{app: app, hasTupleKeys: hasTupleKeys, output: output, encoder: encoder}
}

func (printer *rowPrinter) print(row client.Row) error {
	app := printer.app
	printer.rowCount++
	if app.isJSON() {
		record := rowRecord{Timestamp: row.Timestamp}
		record.Key, record.KeyHex = app.encodeData(row.Key)
		record.Value, record.ValueHex = app.encodeData(row.Value)
		separator := ", "
		if printer.rowCount == 1 {
			separator = "  "
		}
		_, _ = printer.output.WriteString(separator)
		if printer.omitsValues {
			return printer.encoder.Encode(keyRecord{record.Key, record.KeyHex, record.Timestamp})
		}
		return printer.encoder.Encode(&record)
	}
	if printer.rowCount == 1 {
		printer.lines = append(printer.lines, tableLine{"KEY", "TIMESTAMP", "VALUE"})
	}
	line := tableLine{app.formatKey(row.Key, printer.hasTupleKeys), strconv.FormatUint(uint64(row.Timestamp), 10), app.formatData(row.Value)}
	printer.lines = append(printer.lines, line)
	const alignedBytes = 256 << 10
	if printer.lineBytes += len(line.key) + len(line.timestamp) + len(line.value); printer.lineBytes < alignedBytes {
		return nil
	}
	return printer.flushLines()
}

type tableLine struct {
	key, timestamp, value string
}

func (printer *rowPrinter) flushLines() error {
	var keyWidth int
	for _, line := range printer.lines {
		keyWidth = max(keyWidth, utf8.RuneCountInString(line.key))
	}
	for _, line := range printer.lines {
		if printer.omitsValues {
			fmt.Fprintf(printer.output, "%-*s  %s\n", keyWidth, line.key, line.timestamp)
		} else {
			fmt.Fprintf(printer.output, "%-*s  %-19s  %s\n", keyWidth, line.key, line.timestamp, line.value)
		}
	}
	printer.lines, printer.lineBytes = printer.lines[:0], 0
	return printer.output.Flush()
}

func (printer *rowPrinter) finish(readTimestamp client.Timestamp) error {
	if printer.app.isJSON() {
		fmt.Fprintf(printer.output, "], \"read_timestamp\": \"%d\"}\n", readTimestamp)
		return printer.output.Flush()
	}
	defer printer.app.printProgress("%s at %s", formatCount(printer.rowCount, "row"), formatTimestamp(readTimestamp))
	return printer.flushLines()
}
