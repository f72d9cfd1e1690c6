package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
)

// minRowTimestamp is in 1973. A lower value is a time in microseconds or a larger unit.
const minRowTimestamp = 1e17

func init() { registerCommand(groupData, newImportCommand) }

type importFlags struct {
	exportTimestamp                             timestampFlag
	skipCount                                   uint64
	overwritesRows, restoresPurged, skipsPurged bool
	restoresDeleted                             bool
}

// importCounts says what became of the file's rows.
type importCounts struct {
	ImportedCount uint64 `json:"imported_count"`
	ExistingCount uint64 `json:"existing_count"`
	PurgedCount   uint64 `json:"purged_count"`
	SkippedCount  uint64 `json:"skipped_count"`
	// sealedCount counts the rows that a seal has refused. They fail the import at its end.
	sealedCount uint64
}

func (counts *importCounts) getTotal() uint64 {
	return counts.ImportedCount + counts.ExistingCount + counts.PurgedCount + counts.SkippedCount
}

// getDoneCount returns the number of leading rows that a later run may skip. It ends before a row that a seal has refused.
func (load *importer) getDoneCount() uint64 {
	if load.counts.sealedCount > 0 {
		return load.countBeforeSeal
	}
	return load.counts.getTotal()
}

// importer reads one file and writes its rows.
type importer struct {
	app       *app
	ctx       context.Context
	flags     *importFlags
	cluster   *client.Client
	clusterID uint64
	purges    purgeFilter
	// journal is nil with --restore-purged.
	journal *importJournal
	// existingJournal, if not nil, has the existing rows that an import has written, each with the lowest cutoff that undoes it as its source.
	existingJournal *importJournal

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
	// undoneKey is that of the first imported row that was removed again, although its order against the purge is unknown.
	undoneKey []byte
	// restoreError describes the first overwritten row that could not be restored, or undo that could not be recorded.
	restoreError error
	// hasUnknownWrites is set if a write that the journal lacks may have been applied.
	hasUnknownWrites bool
	// sealedKey is that of the first row that a seal has refused.
	sealedKey []byte
	// countBeforeSeal is the number of rows before the chunk of sealedKey.
	countBeforeSeal uint64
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

Each row is written by itself, with a new timestamp. Rows that exist, and rows that a purge or point
delete of this cluster removed after the export, are left out. If nothing says whether a row's key was
removed before or after the export, the import stops and names the flags that decide it.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return app.importFile(command.Context(), arguments[0], &flags)
		},
	}
	set := command.Flags()
	set.BoolVar(&flags.overwritesRows, "overwrite", false, "replace the rows that exist")
	set.BoolVar(&flags.restoresPurged, "restore-purged", false, "also load the rows that a purge or point delete removed after the export")
	set.BoolVar(&flags.restoresDeleted, "restore-deleted", false, "also load the rows that a point delete removed, but no purged ones")
	set.BoolVar(&flags.skipsPurged, "skip-purged", false, "also leave out the rows that may have been purged or deleted")
	command.MarkFlagsMutuallyExclusive("restore-purged", "skip-purged")
	set.Var(&flags.exportTimestamp, "exported-at", "when the file was made, by this cluster's clocks; it overrides the file's header")
	set.Uint64Var(&flags.skipCount, "skip-rows", 0, "resume an interrupted import after this many rows")
	return command
}

func (app *app) importFile(ctx context.Context, path string, flags *importFlags) error {
	input, err := app.openInput(path)
	if err != nil {
		return err
	}
	load := &importer{app: app, ctx: ctx, flags: flags, chunkKeys: map[string]bool{}, printTime: time.Now()}
	load.purges = purgeFilter{app: app, exportTimestamp: hlc.Timestamp(flags.exportTimestamp), knownPurgeIDs: map[string]bool{}}
	if !flags.restoresPurged {
		if load.journal, err = app.createImportJournal(); err != nil {
			return err
		}
	}
	if load.cluster, err = app.dialClient(ctx); err != nil {
		return err
	}
	routes, err := app.getRoutesAndTime(ctx, load.cluster)
	if err != nil {
		return err
	}
	// A future time would exempt every purge. One second allows for this machine's clock.
	if load.purges.exportTimestamp > hlc.Timestamp(routes.ClockTimestamp).Add(time.Second) {
		return newInputError("--exported-at is %s, expected at most the cluster's time of %s",
			formatTime(uint64(flags.exportTimestamp)), formatTime(routes.ClockTimestamp))
	}
	load.clusterID, load.purges.startTimestamp = routes.ClusterId, hlc.Timestamp(routes.ClockTimestamp)
	load.purges.checkedThrough = load.purges.startTimestamp
	app.addEndpoints(routes)
	inputError := readLines(input, load.readLine)
	if inputError == nil && load.header != nil && load.footer == nil {
		inputError = errors.New("the export has no footer, so it is incomplete; finish it with 'tidemark export --resume'")
	}
	if inputError == nil && load.footer != nil && load.rowCount < load.footer.RowCount {
		inputError = fmt.Errorf("the export has %s, but its footer counts %d; if you removed rows, correct row_count",
			formatCount(load.rowCount, "row"), load.footer.RowCount)
	}
	if inputError == nil && load.header == nil && load.rowCount == 0 {
		inputError = errors.New("the file has no rows")
	}
	if load.sendChunk(); load.failure == nil {
		load.finishChunk()
	}
	isChecked := load.journal == nil || len(load.journal.chunks) == 0 || load.checkImportedRows(ctx)
	if load.purges.hasEarlyCutoff && len(load.journal.chunks) > 0 {
		app.printProgress("A purge with a cutoff before the export, as retention has, committed during the import. The rows that were imported before "+
			"its commit remain. 'tidemark purge list --since %d' shows it.", load.purges.startTimestamp)
	}
	uncertainError := load.findUncertainRows(context.WithoutCancel(ctx))
	if err := load.getExitError(path, isChecked, inputError); err != nil {
		return errors.Join(err, uncertainError)
	}
	if load.footer != nil && load.footer.RowCount != load.rowCount {
		app.printProgress("%s has %s, but was exported with %d.", path, formatCount(load.rowCount, "row"), load.footer.RowCount)
	}
	err = app.printResult(load.counts, func(writer io.Writer) {
		printRow(writer, "Imported:", formatCount(load.counts.ImportedCount, "row"))
		if count := load.counts.ExistingCount; count > 0 {
			printRow(writer, "Already present:", formatCount(count, "row")+" (--overwrite replaces them)")
		}
		if count := load.counts.PurgedCount; count > 0 {
			printRow(writer, "Removed since:", formatCount(count, "row")+" (--restore-deleted loads those of point deletes, --restore-purged all)")
		}
	})
	if uncertainError != nil {
		return exitError{fmt.Errorf("all rows are done, but %w", uncertainError), exitFailure}
	}
	return err
}

// findUncertainRows returns an error that names the rows which a purge or another import's undo can still leave wrong.
func (load *importer) findUncertainRows(ctx context.Context) error {
	if load.journal == nil {
		return nil
	}
	return errors.Join(load.findRenewedRows(ctx), load.findUndoableRows(ctx))
}

// getExitError returns why the import is incomplete, or nil. isChecked is the result of checkImportedRows.
func (load *importer) getExitError(path string, isChecked bool, inputError error) error {
	app, flags, doneCount := load.app, load.flags, load.getDoneCount()
	switch {
	case !isChecked || load.hasUnknownWrites:
		load.failure = cmp.Or(load.failure, errors.New("the outcome of some writes is unknown"))
		return fmt.Errorf("%w; if 'tidemark purge list --since %d' shows a purge of these keys, imported rows may have survived it, "+
			"and running the import again does not remove them", load.failure, load.purges.startTimestamp)
	case load.restoreError != nil:
		return exitError{errors.Join(load.restoreError, load.failure), exitFailure}
	case load.undoneKey != nil:
		return fmt.Errorf("%w; that purge ran during the import, and rows that were reported as done are removed, so do not skip them", load.failure)
	case load.failure != nil && doneCount == 0:
		return load.failure
	case load.failure != nil:
		return fmt.Errorf("%w; to continue, run the command again with --skip-rows %d", load.failure, doneCount)
	case inputError != nil && load.counts.sealedCount > 0:
		return newInputError("%s: %w (the first %s are done; in all, %d are imported, and seals have refused %s, the first with the key %.80s)", path, inputError,
			formatCount(doneCount, "row"), load.counts.ImportedCount, formatCount(load.counts.sealedCount, "row"), app.formatData(load.sealedKey))
	case inputError != nil && doneCount == 0:
		return newInputError("%s: %w", path, inputError)
	case inputError != nil:
		return newInputError("%s: %w (%s before that are done, %d of them imported)", path, inputError, formatCount(doneCount, "row"), load.counts.ImportedCount)
	case load.counts.sealedCount > 0:
		return newExitError(exitSealed, "seals have refused %s, the first with the key %.80s; the other rows are done, %d of them imported",
			formatCount(load.counts.sealedCount, "row"), app.formatData(load.sealedKey), load.counts.ImportedCount)
	case load.rowCount < flags.skipCount:
		return newInputError("--skip-rows is %d, but %s has %s", flags.skipCount, path, formatCount(load.rowCount, "row"))
	}
	return nil
}

func (load *importer) readLine(text []byte) (err error) {
	var line exportLine
	if err := decodeJSONLine(text, &line); err != nil {
		return err
	}
	switch {
	case line.Header != nil && line.Header.Version == versionsFormatVersion:
		return fmt.Errorf("the export has version %d, from --versions; importing it would restore deleted rows", versionsFormatVersion)
	case line.DeletedTimestamp != 0, line.OverwrittenTimestamp != 0:
		return errors.New("the row is a deleted or overwritten version from 'export --versions'")
	case load.footer != nil, line.Header != nil && (load.header != nil || load.rowCount > 0):
		return errors.New("the file holds more than one export; import each by itself")
	case line.Header != nil:
		return load.readHeader(line.Header)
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
	if row.Timestamp != 0 && row.Timestamp < minRowTimestamp {
		return fmt.Errorf("timestamp %d is before March 1973; the unit is Unix nanoseconds, and the field is optional", row.Timestamp)
	}
	load.purges.includeKey(row.Key)
	load.addRow(row)
	return load.failure
}

func (load *importer) readHeader(header *exportHeader) error {
	load.header = header
	if timestamp := hlc.Timestamp(header.ReadTimestamp); header.ClusterID == load.clusterID {
		load.purges.exportTimestamp = cmp.Or(load.purges.exportTimestamp, timestamp)
	} else {
		load.purges.foreignTimestamp = timestamp
		load.app.printProgress("The export does not name this cluster. Rows that another cluster purged after the export are not recognized.")
	}
	span, err := header.getSpan()
	load.purges.span = &span
	return err
}
