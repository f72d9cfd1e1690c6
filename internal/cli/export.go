package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	defaultHoldDuration = time.Hour
	// progressInterval is the time between two progress lines of an export or import.
	progressInterval = 2 * time.Second
	// exportPageRows exceeds what fits in a page of typical rows, so pages end by size.
	exportPageRows = 10_000
)

func init() { registerCommand(groupData, newExportCommand) }

// exporter writes one export. It has written the header and rowCount rows, and remaining is unread.
type exporter struct {
	// isLatest is set if this process has chosen the read timestamp.
	isLatest    bool
	app         *app
	cluster     *client.Client
	clusterID   uint64
	output      *bufio.Writer
	header      *rowfile.Header
	remaining   keyspan.Span
	rowCount    uint64
	hasVersions bool
	// olderThan is the commit timestamp of the last written version of the key remaining.Start, or zero.
	olderThan uint64
	printTime time.Time
	// isComplete is set if the file already has its footer.
	isComplete bool
}

type exportFlags struct {
	spans                  spanFlags
	timestamp              timestampFlag
	holdDuration           durationFlag
	isResumed, hasVersions bool
}

func newExportCommand(app *app) *cobra.Command {
	flags := exportFlags{spans: spanFlags{requiresSeparator: true}, holdDuration: durationFlag(defaultHoldDuration)}
	command := &cobra.Command{
		Use:   "export SPAN [FILE]",
		Short: "Write the rows of a span at one timestamp as JSON Lines",
		Long: "Write the rows of a span at one timestamp as JSON Lines, to FILE or standard output.\n" +
			"A hold keeps that timestamp readable, and delays erasure in the span, until the export ends.\n\n" + spanHelp,
		Example: "  tidemark export --prefix acme/ acme.jsonl\n  tidemark export --prefix acme/ acme.jsonl --resume\n  tidemark export --all | zstd > backup.jsonl.zst",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path := append(arguments, "-")[0]
			if flags.isResumed && path == "-" {
				return newInputError("--resume needs the FILE of the interrupted export")
			}
			if time.Duration(flags.holdDuration) < time.Second {
				return newInputError("--hold is %s, expected at least 1s", &flags.holdDuration)
			}
			return app.exportSpan(command.Context(), path, &flags)
		},
	}
	flags.spans.addTo(command)
	command.Flags().Var(&flags.timestamp, "at", "export the rows at this timestamp instead of the latest")
	command.Flags().Var(&flags.holdDuration, "hold", "how long the GC hold outlasts an interrupted export")
	command.Flags().BoolVar(&flags.hasVersions, "versions", false, "also export the deleted and overwritten versions that are kept")
	command.Flags().BoolVar(&flags.isResumed, "resume", false, "continue the export in FILE, at its timestamp")
	return command
}

func (app *app) exportSpan(ctx context.Context, path string, flags *exportFlags) (err error) {
	export := &exporter{app: app, hasVersions: flags.hasVersions, output: bufio.NewWriterSize(app.stdout, 1<<20)}
	if export.remaining, err = flags.spans.getSpan(app); err != nil {
		return err
	}
	startTimestamp := client.NewTimestamp(time.Now())
	// An export removes nothing, so its timestamp may be fixed late.
	app.cutoffTimeout = min(app.timeout, pb.MaxCutoffTimeout)
	// A closed pipe then fails the write, and the hold is released.
	signal.Ignore(syscall.SIGPIPE)
	if export.cluster, err = app.dialClient(ctx); err != nil {
		return err
	}
	routes, err := app.getRoutesAndTime(ctx, export.cluster)
	if err != nil {
		return err
	}
	export.clusterID = routes.ClusterId
	app.addEndpoints(routes)
	var file *os.File
	var offset int64
	if flags.isResumed {
		if file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err == nil {
			defer file.Close()
			if err = lockFile(file); err == nil {
				offset, err = export.loadProgress(file, uint64(flags.timestamp))
			}
		}
		if err != nil {
			return newInputError("resume %s: %w", path, err)
		}
		if err := export.checkCluster(ctx); err != nil {
			return fmt.Errorf("resume %s: %w", path, err)
		}
	}
	isNew := export.header == nil
	if isNew {
		if err := export.makeHeader(ctx, client.Timestamp(flags.timestamp), min(startTimestamp, client.Timestamp(routes.ClockTimestamp))); err != nil {
			return err
		}
	}
	if file == nil && path != "-" {
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); errors.Is(err, fs.ErrExist) {
			return newInputError("%s exists; pass --resume to continue it, or choose another file", path)
		} else if err != nil {
			return newInputError("%w", err)
		}
		defer file.Close()
		if err := lockFile(file); err != nil {
			return newInputError("%s: %w", path, err)
		}
	}
	if file != nil {
		export.output.Reset(file)
	}
	hold, err := export.holdTimestamp(ctx, time.Duration(flags.holdDuration))
	if err != nil {
		if file != nil && !flags.isResumed {
			err = errors.Join(err, os.Remove(path)) // It is empty, and would be in the way of the next attempt.
		}
		return err
	}
	if flags.isResumed && !export.isComplete {
		_, err = file.Seek(offset, io.SeekStart)
		err = cmp.Or(err, file.Truncate(offset))
	}
	if err == nil {
		err = export.writeLines(ctx, isNew)
	}
	if err == nil && file != nil {
		err = cmp.Or(file.Sync(), osfs.New().SyncDirectory(filepath.Dir(path)))
	}
	isResumable := err != nil && file != nil && !errors.Is(err, client.ErrBelowGCThreshold)
	renewalError := hold.stopRenewals(isResumable)
	if isResumable {
		return fmt.Errorf("%w; run the command again with --resume within %s", err, &flags.holdDuration)
	} else if err != nil {
		return errors.Join(err, renewalError)
	}
	return export.printSummary(file == nil)
}

// lockFile excludes other exports until file is closed.
func lockFile(file *os.File) error {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another export is writing the file")
	}
	return err
}

// checkCluster refuses to resume another cluster's export. A header of release 0.1.0 names no cluster, so its hold does.
func (export *exporter) checkCluster(ctx context.Context) error {
	header := export.header
	if header == nil || header.ClusterID == export.clusterID {
		return nil
	} else if header.ClusterID != 0 {
		return newInputError("the file is an export of cluster %d, but --endpoints name cluster %d", header.ClusterID, export.clusterID)
	}
	holds, err := export.cluster.ListHolds(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(holds, func(hold *pb.Hold) bool { return hold.Name == header.HoldID && hold.Timestamp == header.ReadTimestamp }) {
		return nil
	}
	return newInputError("the file names no cluster, and cluster %d lacks its hold %s; start a new export", export.clusterID, header.HoldID)
}

// makeHeader fixes the export's timestamp, unless timestamp is set. A first read checks it and the permission.
func (export *exporter) makeHeader(ctx context.Context, timestamp, startTimestamp client.Timestamp) (err error) {
	span := export.remaining
	var cutoff client.Timestamp
	if timestamp == 0 {
		if cutoff, err = export.cluster.GetTimestamp(ctx, toClientSpan(span)); errors.Is(err, client.ErrCutoffTimeout) {
			return newExitError(exitUnavailable, "a shard of the span had no quorum within --timeout %s", export.app.cutoffTimeout)
		} else if err != nil {
			return err
		}
		// The cutoff covers every acknowledged write, but a silent leader makes it old, which would misdate the file.
		timestamp, export.isLatest = max(cutoff, startTimestamp), true
	}
	page, err := export.cluster.ScanPage(ctx, toClientSpan(span), client.ScanOptions{Timestamp: timestamp, Limit: 1})
	if cutoff != 0 && errors.Is(err, client.ErrInvalidArgument) { // The clocks behind startTimestamp are ahead of the cluster's.
		page, err = export.cluster.ScanPage(ctx, toClientSpan(span), client.ScanOptions{Timestamp: cutoff, Limit: 1})
	}
	export.header = &rowfile.Header{
		Version: rowfile.RowsFormatVersion, ReadTimestamp: uint64(page.ReadTimestamp), HoldID: makeHoldName("export"),
		ClusterID: export.clusterID, StartHex: hex.EncodeToString(span.Start), EndHex: hex.EncodeToString(span.End),
	}
	if export.hasVersions {
		export.header.Version = rowfile.VersionsFormatVersion
	}
	return err
}

// loadProgress reads an interrupted export of the same span, and returns the offset after its last whole line.
func (export *exporter) loadProgress(file *os.File, timestamp uint64) (offset int64, err error) {
	reader, span := bufio.NewReaderSize(file, 1<<20), export.remaining
	for lineNumber := 1; !export.isComplete; lineNumber++ {
		text, err := reader.ReadBytes('\n')
		var line rowfile.Line
		if errors.Is(err, io.EOF) && (export.header != nil || len(text) == 0) {
			export.isComplete = rowfile.DecodeLine(text, &line) == nil && line.Footer != nil
			break
		}
		if err == nil {
			err = rowfile.DecodeLine(text, &line)
		}
		if export.header == nil && line.Header == nil {
			return 0, errors.New("the file does not begin with the header of an export")
		}
		if err == nil {
			err = export.loadLine(&line, span, timestamp)
		}
		if err != nil {
			return 0, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		offset += int64(len(text))
	}
	return offset, nil
}

func (export *exporter) loadLine(line *rowfile.Line, span keyspan.Span, timestamp uint64) error {
	switch {
	case export.header == nil:
		export.header = line.Header
		if export.hasVersions != (line.Header.Version == rowfile.VersionsFormatVersion) {
			return errors.New("--versions must be as in the interrupted export")
		}
		stored, err := line.Header.GetSpan()
		if err == nil && (!stored.Equal(span) || timestamp != 0 && timestamp != line.Header.ReadTimestamp) {
			err = fmt.Errorf("the file is an export of %s at %d, which differs from the flags", export.app.formatSpan(stored), line.Header.ReadTimestamp)
		}
		return err
	case line.Footer != nil:
		export.isComplete = true
		return nil
	}
	key, err := rowfile.DecodeData("key", line.Key, line.KeyHex, false)
	if err == nil && !export.remaining.ContainsKey(key) {
		err = errors.New("the key is out of order, so the file was edited")
	}
	export.remaining.Start, export.olderThan = keyspan.GetSuccessor(key), 0
	if commit := cmp.Or(line.LoadedTimestamp, line.Timestamp); export.hasVersions && commit > export.header.StartTimestamp {
		export.remaining.Start, export.olderThan = key, commit
	}
	export.rowCount++
	return err
}

func (export *exporter) writeLine(line *rowfile.Line) error {
	encoded, err := json.Marshal(line)
	if err == nil {
		_, err = export.output.Write(append(encoded, '\n'))
	}
	return err
}

// writeLines completes the export.
func (export *exporter) writeLines(ctx context.Context, needsHeader bool) error {
	if export.isComplete {
		return nil
	}
	if needsHeader {
		if err := errors.Join(export.writeLine(&rowfile.Line{Header: export.header}), export.output.Flush()); err != nil {
			return err
		}
	}
	writeRemaining := export.writeRows
	if export.printTime = time.Now(); export.hasVersions {
		writeRemaining = export.writeVersions
	}
	if !export.remaining.IsEmpty() {
		if err := writeRemaining(ctx); err != nil {
			return errors.Join(err, export.output.Flush())
		}
	}
	return errors.Join(export.writeLine(&rowfile.Line{Footer: &rowfile.Footer{RowCount: export.rowCount}}), export.output.Flush())
}

// writeRows requests each page while it encodes the one before.
func (export *exporter) writeRows(ctx context.Context) error {
	type result struct {
		page client.Page
		err  error
	}
	results := make(chan result, 1)
	requestPage := func(span client.Span) {
		options := client.ScanOptions{Timestamp: client.Timestamp(export.header.ReadTimestamp), Limit: exportPageRows}
		export.cluster.ScanPageAsync(ctx, span, options, func(page client.Page, err error) { results <- result{page, err} })
	}
	requestPage(toClientSpan(export.remaining))
	for {
		next := <-results
		if next.err != nil {
			return next.err
		}
		if next.page.HasMore {
			requestPage(next.page.Remaining)
		}
		for _, row := range next.page.Rows {
			if err := export.writeRow(&rowfile.Line{Timestamp: uint64(row.Timestamp)}, row.Key, row.Value); err != nil {
				return err
			}
		}
		if !next.page.HasMore {
			return nil
		}
		export.printProgress(next.page.Remaining.Start)
	}
}

// writeRow completes line with key and value, and writes it.
func (export *exporter) writeRow(line *rowfile.Line, key, value []byte) error {
	line.Key, line.KeyHex = rowfile.EncodeData(key)
	line.Value, line.ValueHex = rowfile.EncodeData(value)
	export.rowCount++
	return export.writeLine(line)
}

func (export *exporter) printProgress(nextKey []byte) {
	if time.Since(export.printTime) >= progressInterval {
		export.printTime = time.Now()
		export.app.printProgress("Exported %s, up to %.80s.", formatCount(export.rowCount, "row"),
			export.app.formatData(bytes.TrimSuffix(nextKey, []byte{0})))
	}
}

func (export *exporter) printSummary(isOnStdout bool) error {
	summary := fmt.Sprintf("Exported %s at %s.", formatCount(export.rowCount, "row"), formatTimestamp(export.header.ReadTimestamp))
	if export.hasVersions {
		summary = fmt.Sprintf("Exported %s, visible from %s to %s.", formatCount(export.rowCount, "version"),
			formatTimestamp(export.header.StartTimestamp), formatTimestamp(export.header.ReadTimestamp))
	}
	if export.isComplete {
		summary = "The file was already complete. " + summary
	}
	if isOnStdout {
		export.app.printProgress("%s", summary)
		return nil
	}
	record := struct {
		RowCount       uint64 `json:"row_count"`
		ReadTimestamp  uint64 `json:"read_timestamp,string"`
		StartTimestamp uint64 `json:"start_timestamp,string,omitzero"`
	}{export.rowCount, export.header.ReadTimestamp, export.header.StartTimestamp}
	return export.app.printResult(record, func(writer io.Writer) { printRow(writer, summary) })
}
