package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// A chunk of rows is written concurrently, while the next is read.
	maxChunkRowCount = 4096
	maxChunkBytes    = 8 << 20
	// receiptRefreshInterval bounds the age of the receipts against which a chunk is checked.
	receiptRefreshInterval = 250 * time.Millisecond
	// A refresh lists again the purges of this period, because receipts are not published in commit order.
	receiptRefreshOverlap = time.Minute
)

func init() { registerCommand(groupData, newImportCommand) }

type importFlags struct {
	exportTimestamp                timestampFlag
	skipCount                      uint64
	overwritesRows, restoresPurged bool
}

// importCounts says what became of the file's rows.
type importCounts struct {
	ImportedCount uint64 `json:"imported_count"`
	ExistingCount uint64 `json:"existing_count"`
	PurgedCount   uint64 `json:"purged_count"`
	SkippedCount  uint64 `json:"skipped_count"`
}

func (counts *importCounts) getTotal() uint64 {
	return counts.ImportedCount + counts.ExistingCount + counts.PurgedCount + counts.SkippedCount
}

// importer reads one file and writes its rows.
type importer struct {
	app     *app
	ctx     context.Context
	flags   *importFlags
	cluster *client.Client
	purges  purgeFilter

	header   *exportHeader
	footer   *exportFooter
	rowCount uint64
	// chunk holds the rows that are read and not yet sent. Their keys are distinct.
	chunk      []client.Row
	chunkKeys  map[string]bool
	chunkBytes int
	// waitForChunk, if not nil, returns the result of the chunk in flight.
	waitForChunk func() (importCounts, error)
	// counts covers a prefix of the file's rows, all of which are done.
	counts    importCounts
	printTime time.Time
	// failure is the first error that is not the file's.
	failure error
}

func newImportCommand(app *app) *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Load rows from an export or another JSON Lines file",
		Long: `Load rows from FILE, or from standard input for -. It is an export, or has lines such as

  {"key": "acme/general/001", "value": "hello"}

Each row is written by itself, with a new timestamp. Rows that exist, and rows that were purged after
the export, are left out, so it is safe to run an import again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.importFile(command.Context(), arguments[0], &flags)
		},
	}
	set := command.Flags()
	set.BoolVar(&flags.overwritesRows, "overwrite", false, "replace the rows that exist")
	set.BoolVar(&flags.restoresPurged, "restore-purged", false, "also load the rows that were purged after the export")
	set.Var(&flags.exportTimestamp, "exported-at", "for a file without a header: leave out the rows that were purged after this timestamp")
	set.Uint64Var(&flags.skipCount, "skip-rows", 0, "resume an interrupted import after this many rows")
	return command
}

func (app *app) importFile(ctx context.Context, path string, flags *importFlags) error {
	input, err := app.openInput(path)
	if err != nil {
		return err
	}
	load := &importer{app: app, ctx: ctx, flags: flags, chunkKeys: map[string]bool{}, printTime: time.Now()}
	load.purges = purgeFilter{app: app, exportTimestamp: hlc.Timestamp(flags.exportTimestamp)}
	if load.cluster, err = app.dialClient(ctx); err != nil {
		return err
	}
	inputError := readLines(input, load.readLine)
	if inputError == nil && load.header != nil && load.footer == nil {
		inputError = errors.New("the export has no footer, so it is incomplete; finish it with 'tidemark export --resume'")
	}
	if inputError == nil && load.header == nil && load.rowCount == 0 {
		inputError = errors.New("the file has no rows")
	}
	if load.sendChunk(); load.failure == nil {
		load.finishChunk()
	}
	doneCount := load.counts.getTotal()
	switch {
	case load.failure != nil && doneCount == 0:
		return load.failure
	case load.failure != nil:
		return fmt.Errorf("%w; to continue, run the command again with --skip-rows %d", load.failure, doneCount)
	case inputError != nil && doneCount == 0:
		return newInputError("%s: %w", path, inputError)
	case inputError != nil:
		return newInputError("%s: %w (%s before that are done, %d of them imported)", path, inputError, formatCount(doneCount, "row"), load.counts.ImportedCount)
	case load.rowCount < flags.skipCount:
		return newInputError("--skip-rows is %d, but %s has %s", flags.skipCount, path, formatCount(load.rowCount, "row"))
	case load.footer != nil && load.footer.RowCount != load.rowCount:
		app.printProgress("%s has %s, but was exported with %d.", path, formatCount(load.rowCount, "row"), load.footer.RowCount)
	}
	return app.printResult(load.counts, func(writer io.Writer) {
		printRow(writer, "Imported:", formatCount(load.counts.ImportedCount, "row"))
		if count := load.counts.ExistingCount; count > 0 {
			printRow(writer, "Already present:", formatCount(count, "row")+" (--overwrite replaces them)")
		}
		if count := load.counts.PurgedCount; count > 0 {
			printRow(writer, "Purged since:", formatCount(count, "row")+" (--restore-purged loads them)")
		}
	})
}

func (load *importer) readLine(text []byte) (err error) {
	var line exportLine
	if err := decodeJSONLine(text, &line); err != nil {
		return err
	}
	switch {
	case load.footer != nil, line.Header != nil && (load.header != nil || load.rowCount > 0):
		return errors.New("the file holds more than one export; import each by itself")
	case line.Header != nil:
		load.header, load.purges.exportTimestamp = line.Header, hlc.Timestamp(line.Header.ReadTimestamp)
		load.purges.span, err = line.Header.getSpan()
		return err
	case line.Footer != nil:
		load.footer = line.Footer
		return nil
	}
	decoder := load.app
	if load.header != nil { // An export does not depend on --hex.
		decoder = new(app)
	}
	row := client.Row{Timestamp: client.Timestamp(line.Timestamp)}
	if row.Key, err = decoder.decodeData("key", line.Key, line.KeyHex); err != nil {
		return err
	}
	if row.Value, err = decoder.decodeData("value", line.Value, line.ValueHex); err != nil {
		return err
	}
	if failure := (&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: row.Key, Value: row.Value}}}).Validate(); failure != nil {
		return failure
	}
	if row.Timestamp != 0 && row.Timestamp < hlc.MinValidTimestamp {
		return fmt.Errorf("timestamp %d is before 2020; the unit is Unix nanoseconds, and the field is optional", row.Timestamp)
	}
	if !load.purges.span.ContainsKey(row.Key) { // The file was edited, so any purge may matter.
		load.purges = purgeFilter{app: load.app, exportTimestamp: load.purges.exportTimestamp}
	}
	load.addRow(row)
	return load.failure
}

func (load *importer) addRow(row client.Row) {
	if load.rowCount++; load.rowCount <= load.flags.skipCount {
		load.counts.SkippedCount++
		return
	}
	// A repeated key starts a new chunk, so that its rows are written in the file's order.
	if len(load.chunk) == maxChunkRowCount || load.chunkBytes >= maxChunkBytes || load.chunkKeys[string(row.Key)] {
		load.sendChunk()
	}
	load.chunk, load.chunkKeys[string(row.Key)] = append(load.chunk, row), true
	load.chunkBytes += len(row.Key) + len(row.Value)
}

// sendChunk waits for the chunk in flight, and then starts to write the rows that were read since.
func (load *importer) sendChunk() {
	if load.finishChunk(); load.failure != nil {
		return
	}
	var counts importCounts
	var rows []client.Row
	for _, row := range load.chunk {
		isPurged := false
		if !load.flags.restoresPurged {
			if isPurged, load.failure = load.purges.isPurged(load.ctx, row); load.failure != nil {
				return
			}
		}
		if isPurged {
			counts.PurgedCount++
		} else {
			rows = append(rows, row)
		}
	}
	load.chunk, load.chunkBytes = load.chunk[:0], 0
	clear(load.chunkKeys)

	results := make([]error, len(rows))
	var group sync.WaitGroup
	var batch client.Batch
	group.Add(len(rows))
	for index, row := range rows {
		batch.Reset()
		if batch.Put(row.Key, row.Value); !load.flags.overwritesRows {
			batch.RequireAbsent(row.Key)
		}
		load.cluster.WriteAsync(load.ctx, &batch, func(_ client.WriteResult, err error) {
			results[index] = err
			group.Done()
		})
	}
	load.waitForChunk = func() (importCounts, error) {
		group.Wait()
		for _, err := range results {
			switch {
			case err == nil:
				counts.ImportedCount++
			case errors.Is(err, client.ErrPreconditionFailed):
				counts.ExistingCount++
			default:
				return importCounts{}, err
			}
		}
		return counts, nil
	}
}

func (load *importer) finishChunk() {
	if load.waitForChunk == nil {
		return
	}
	counts, err := load.waitForChunk()
	load.waitForChunk, load.failure = nil, cmp.Or(load.failure, err)
	load.counts.ImportedCount += counts.ImportedCount
	load.counts.ExistingCount += counts.ExistingCount
	load.counts.PurgedCount += counts.PurgedCount
	if time.Since(load.printTime) >= progressInterval {
		load.printTime = time.Now()
		load.app.printProgress("The first %d rows are done, %d of them imported.", load.counts.getTotal(), load.counts.ImportedCount)
	}
}

// purgeFilter applies the rule to exported rows, with the receipts as its tombstones.
type purgeFilter struct {
	app    *app
	purges pb.PurgesClient
	span   keyspan.Span
	// exportTimestamp is zero if it is unknown.
	exportTimestamp hlc.Timestamp

	index *tombstone.Index
	// listedThrough is the highest commit timestamp in index.
	listedThrough, expiredThrough hlc.Timestamp
	refreshTime                   time.Time
}

// isPurged reports whether a purge after the export covers row. A row without a timestamp counts as
// older than every cutoff. If the export has none either, no purge is known to be later.
func (filter *purgeFilter) isPurged(ctx context.Context, row client.Row) (bool, error) {
	visibleAt := cmp.Or(filter.exportTimestamp, row.Timestamp)
	if visibleAt == 0 {
		return false, nil
	}
	if time.Since(filter.refreshTime) >= receiptRefreshInterval {
		if err := filter.refreshReceipts(ctx); err != nil {
			return false, fmt.Errorf("list the purges since the export: %w", err)
		}
	}
	if visibleAt < filter.expiredThrough {
		return false, newInputError("the rows date from %s, but receipts have expired through %s, so purged rows cannot be recognized; "+
			"--restore-purged loads all rows", formatTime(uint64(visibleAt)), formatTime(uint64(filter.expiredThrough)))
	}
	cursor := filter.index.NewCursor(hlc.MaxTimestamp)
	return cursor.IsHidden(row.Key, max(row.Timestamp, 1)), nil
}

func (filter *purgeFilter) refreshReceipts(ctx context.Context) (err error) {
	if filter.purges == nil {
		if filter.purges, err = filter.app.connectPurges(); err != nil {
			return err
		}
	}
	request := &pb.ListPurgesRequest{
		Span: pb.NewSpan(filter.span), Limit: purgePageLength, WaitForReceipts: filter.refreshTime.IsZero(),
		CommittedAfter: uint64(max(filter.exportTimestamp, filter.listedThrough.Add(-receiptRefreshOverlap))),
	}
	var tombstones []tombstone.Tombstone
	for page, err := range filter.app.listPurgePages(ctx, filter.purges, request) {
		if err != nil {
			return err
		}
		if filter.refreshTime.IsZero() { // Receipts that expire later are in the index by then.
			filter.expiredThrough = hlc.Timestamp(page.ExpiredThrough)
		}
		for _, purge := range page.Purges {
			filter.listedThrough = max(filter.listedThrough, hlc.Timestamp(purge.CommitTimestamp))
			for _, span := range purge.Spans {
				tombstones = append(tombstones, tombstone.Tombstone{
					Span: span.GetKeySpan(), Cutoff: hlc.Timestamp(purge.Cutoff), Commit: hlc.Timestamp(purge.CommitTimestamp),
				})
			}
		}
	}
	filter.index, filter.refreshTime = filter.index.Insert(tombstones), time.Now()
	return nil
}
