package cli

import (
	"bufio"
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

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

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

var errZeroRate = newInputError("--rate is 0, expected a size such as 20MiB; omit it for no limit")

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
	// isPart is set if the file covers only a part of the span.
	isPart bool
	// limiter is nil without --rate. unpacedBytes counts the keys and values that it has not permitted yet.
	limiter      *rate.Limiter
	unpacedBytes int
}

type exportFlags struct {
	spans                  spanFlags
	timestamp              timestampFlag
	holdDuration           durationFlag
	isResumed, hasVersions bool
	partCount              int
	rate                   sizeFlag
}

func newExportCommand(app *app) *cobra.Command {
	flags := exportFlags{spans: spanFlags{requiresSeparator: true}, holdDuration: durationFlag(defaultHoldDuration)}
	command := &cobra.Command{
		Use:   "export SPAN [FILE]",
		Short: "Write the rows of a span at one timestamp as JSON Lines",
		Long: "Write the rows of a span at one timestamp as JSON Lines, to FILE or standard output.\n" +
			"A hold keeps that timestamp readable, and delays erasure in the span, until the export ends.\n\n" + exportDetails + "\n\n" + spanHelp,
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
			if command.Flags().Changed("parts") && (path == "-" || flags.partCount < 1 || flags.partCount > maxExportPartCount) {
				return newInputError("--parts is %d, expected 1 to %d, and a directory in place of FILE", flags.partCount, maxExportPartCount)
			}
			if command.Flags().Changed("rate") && flags.rate == 0 {
				return errZeroRate
			}
			return app.exportSpan(command.Context(), path, &flags)
		},
	}
	flags.spans.addTo(command)
	command.Flags().Var(&flags.timestamp, "at", "export the rows at this timestamp instead of the latest")
	command.Flags().Var(&flags.holdDuration, "hold", "how long the GC hold outlasts an interrupted export")
	command.Flags().BoolVar(&flags.hasVersions, "versions", false, "also export the deleted and overwritten versions that are kept")
	command.Flags().BoolVar(&flags.isResumed, "resume", false, "continue the export in FILE, at its timestamp")
	command.Flags().IntVar(&flags.partCount, "parts", 0, "write up to this many files in parallel, into the directory FILE")
	command.Flags().Var(&flags.rate, "rate", "the most bytes of keys and values per second, such as 20MiB")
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
	startTimestamp = min(startTimestamp, client.Timestamp(routes.ClockTimestamp))
	if flags.rate > 0 {
		export.limiter = rate.NewLimiter(rate.Limit(flags.rate), 1+int(flags.rate/10))
	}
	if flags.partCount > 0 {
		return export.writeParts(ctx, path, flags, startTimestamp, routes.Routes)
	}
	return export.writeFile(ctx, path, flags, startTimestamp)
}

func (export *exporter) writeFile(ctx context.Context, path string, flags *exportFlags, startTimestamp client.Timestamp) (err error) {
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
		if err := export.makeHeader(ctx, client.Timestamp(flags.timestamp), startTimestamp); err != nil {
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
		err = truncateAt(file, offset)
	}
	if err == nil {
		err = export.writeLines(ctx, isNew)
	}
	if err == nil && file != nil {
		err = cmp.Or(file.Sync(), osfs.New().SyncDirectory(filepath.Dir(path)))
	}
	return export.finishExport(hold, flags, file == nil, err)
}

// truncateAt makes offset the end of file, and the position of its next write.
func truncateAt(file *os.File, offset int64) error {
	_, err := file.Seek(offset, io.SeekStart)
	return cmp.Or(err, file.Truncate(offset))
}

// finishExport reports the outcome err, and releases hold unless the export can be resumed.
func (export *exporter) finishExport(hold *renewedHold, flags *exportFlags, isOnStdout bool, err error) error {
	isResumable := err != nil && !isOnStdout && !errors.Is(err, client.ErrBelowGCThreshold)
	renewalError := hold.stopRenewals(isResumable)
	if isResumable {
		return fmt.Errorf("%w; run the command again with --resume within %s", err, &flags.holdDuration)
	} else if err != nil {
		return errors.Join(err, renewalError)
	}
	return export.printSummary(isOnStdout)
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
		if export.isPart {
			export.remaining, span = stored, stored
		}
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
	if export.hasVersions {
		export.remaining.Start, export.olderThan = key, cmp.Or(line.LoadedTimestamp, line.Timestamp)
	}
	export.rowCount++
	return err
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
