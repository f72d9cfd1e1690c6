package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/importer"
)

func init() { registerCommand(groupData, newImportCommand) }

// removedImportFlags could restore deleted rows or replace later writes. Each is refused with its replacement.
var removedImportFlags = []struct{ name, replacement string }{
	{"overwrite", "pass --exported-at now to replace rows with those of a file without timestamps; " +
		"to return to a backup, purge the span and pass --undo with that purge"},
	{"restore-purged", "pass --undo PURGE for each purge to exempt, or --exported-at now if the file's rows are current"},
	{"restore-deleted", "pass --allow-lost-deletes to accept forgotten point deletes, --undo for a named batch, " +
		"or --exported-at now if the file's rows are current"},
}

// timestampOrNowFlag is a timestampFlag that also accepts "now", as importer.Now.
type timestampOrNowFlag struct{ timestampFlag }

func (flag *timestampOrNowFlag) Set(text string) error {
	if text == "now" {
		flag.timestampFlag = timestampFlag(importer.Now)
		return nil
	}
	return flag.timestampFlag.Set(text)
}

type importFlags struct {
	options                   importer.Options
	exportedAt, defaultOrigin timestampOrNowFlag
	undonePurges              []string
	rate                      sizeFlag
}

func newImportCommand(app *app) *cobra.Command {
	var flags importFlags
	command := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load rows from exports or other JSON Lines files",
		Long: `Load rows from each FILE, or from standard input for -. A file is an export, or has lines such as

  {"key": "acme/general/001", "value": "hello"}
  {"tuple": [12, "general", 7], "value": "hello", "timestamp": "2024-05-01T09:30:00Z"}

Rows keep their timestamps, and the highest one of a key wins. Every purge and point delete after the file's
as-of time applies to them. This cluster's exports contain that time; --exported-at or --job gives it for other
files. A file without one fills only absent keys, and stops at a key that a deletion may have covered.

` + importDetails,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			err := flags.validateFlags(command, paths)
			if err != nil {
				return err
			}
			return app.importFiles(command.Context(), paths, &flags)
		},
	}
	set := command.Flags()
	set.StringVar(&flags.options.JobName, "job", "", "the `name` of an import job that was created before the files")
	set.Var(&flags.exportedAt, "exported-at", "when the files were made, by this cluster's clocks, or now; it overrides their headers")
	command.MarkFlagsMutuallyExclusive("job", "exported-at")
	set.Var(&flags.defaultOrigin, "timestamp", "the timestamp of the rows that have none, or now (default: the as-of time)")
	set.StringArrayVar(&flags.undonePurges, "undo", nil, "mark this `purge`, an ID, a name or a policy ID, as undone, and load the rows that it removed")
	set.BoolVar(&flags.options.AllowsLostDeletes, "allow-lost-deletes", false,
		"load rows although the cluster may have forgotten their point deletes")
	set.Var(&flags.rate, "rate", "the most bytes of keys and values per second, such as 20MiB")
	set.BoolVar(&flags.options.OmitsCoveredRows, "skip-purged", false,
		"without an as-of time, leave out the rows that a known deletion covers")
	set.Uint64Var(&flags.options.SkipCount, "skip-rows", 0, "resume an interrupted import of one file after this many rows")
	for _, removed := range removedImportFlags {
		set.Bool(removed.name, false, "")
		set.Lookup(removed.name).Hidden = true
	}
	return command
}

func (flags *importFlags) validateFlags(command *cobra.Command, paths []string) error {
	set := command.Flags()
	for _, removed := range removedImportFlags {
		if isSet, _ := set.GetBool(removed.name); isSet {
			return newInputError("--%s no longer exists, because it could restore deleted rows; %s", removed.name, removed.replacement)
		}
	}
	switch {
	case set.Changed("job") && flags.options.JobName == "":
		return newInputError("--job is empty, expected the name of an import job")
	case slices.Contains(flags.undonePurges, ""):
		return newInputError("--undo is empty, expected the ID or name of a purge")
	case len(flags.undonePurges) > pb.MaxUndonePurgeCount:
		return newInputError("--undo is given %d times, above the limit of %d", len(flags.undonePurges), pb.MaxUndonePurgeCount)
	case set.Changed("rate") && flags.rate == 0:
		return errZeroRate
	case flags.options.SkipCount > 0 && len(paths) > 1:
		return newInputError("--skip-rows needs a single FILE, but %d are given", len(paths))
	case slices.Contains(paths[slices.Index(paths, "-")+1:], "-"):
		return newInputError("standard input is given more than once")
	}
	return nil
}

// newImporter connects to the cluster.
func (app *app) newImporter(ctx context.Context) (*importer.Importer, error) {
	// An as-of time removes nothing, so it may be fixed late.
	app.cutoffTimeout = min(app.timeout, pb.MaxCutoffTimeout)
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return nil, err
	}
	routes, err := app.getRoutesAndTime(ctx, cluster)
	if err != nil {
		return nil, err
	}
	app.addEndpoints(routes)
	adjustUndoVersion(routes)
	return &importer.Importer{
		Cluster: cluster, Routes: routes, CallTimeout: app.timeout, FailureTimeout: app.timeout, PrintNotice: app.printProgress, OnProgress: app.makeProgressPrinter(false),
		HoldHistory: undoHolder{app, sync.OnceValues(app.connectPurges)}.holdHistory,
	}, nil
}

// makeProgressPrinter returns an Importer.OnProgress. With isResumable, it prints the count for --skip-rows.
func (app *app) makeProgressPrinter(isResumable bool) func(importer.Progress) {
	printTime := time.Now()
	return func(progress importer.Progress) {
		if time.Since(printTime) < progressInterval {
			return
		}
		printTime = time.Now()
		if isResumable {
			app.printProgress("The first %d rows are done. In all, %d are loaded.", progress.DoneCount, progress.Loaded)
		} else {
			app.printProgress("Loaded %d of %s so far.", progress.Loaded, formatCount(progress.GetTotal(), "row"))
		}
	}
}

func (app *app) importFiles(ctx context.Context, paths []string, flags *importFlags) error {
	files := make([]importer.File, len(paths))
	for index, path := range paths {
		source, err := app.openInput(path)
		if err != nil {
			return err
		}
		files[index] = importer.File{Name: path, Source: source}
		if path == "-" {
			files[index].Name = "standard input"
		}
	}
	runner, err := app.newImporter(ctx)
	if err != nil {
		return err
	}
	runner.BytesPerSecond, runner.OnProgress = int64(flags.rate), app.makeProgressPrinter(len(files) == 1)
	options := flags.options
	options.ExportedAt = client.Timestamp(flags.exportedAt.timestampFlag)
	options.DefaultOrigin = client.Timestamp(flags.defaultOrigin.timestampFlag)
	options.IsHex = app.isHex
	for _, reference := range flags.undonePurges {
		target, err := app.findUndoTarget(ctx, runner, reference)
		if err != nil {
			return fmt.Errorf("--undo: %w", err)
		}
		options.UndoTargets = append(options.UndoTargets, target)
	}
	progress, err := runner.ImportFiles(ctx, files, options)
	rerun := "a rerun"
	if runner.ResolvedExportedAt != 0 {
		rerun = fmt.Sprintf("a rerun with --exported-at %d", runner.ResolvedExportedAt)
	}
	switch {
	case err == nil:
		return app.printLoadResult(progress, options.SkipCount)
	case progress.GetTotal() == 0:
		return err
	case len(files) == 1 && progress.Sealed == 0:
		return fmt.Errorf("%w (%s before that are done, %d of them loaded; %s may pass --skip-rows %d)",
			err, formatCount(progress.DoneCount, "row"), progress.Loaded, rerun, progress.DoneCount)
	}
	return fmt.Errorf("%w (at least %d rows are loaded, and seals have refused %d; %s is safe)", err, progress.Loaded, progress.Sealed, rerun)
}

// loadRecord is the JSON form of a load's result. The fields beside Counts keep the names of earlier releases.
type loadRecord struct {
	importer.Counts
	ImportedCount uint64 `json:"imported_count"`
	ExistingCount uint64 `json:"existing_count"`
	PurgedCount   uint64 `json:"purged_count"`
	SkippedCount  uint64 `json:"skipped_count"`
}

// printLoadResult prints the counts of a complete load, and then fails if a seal has refused a row.
func (app *app) printLoadResult(progress importer.Progress, skippedCount uint64) error {
	record := loadRecord{progress.Counts, progress.Loaded, progress.Superseded, progress.Deleted + progress.Purged, skippedCount}
	err := app.printResult(record, func(writer io.Writer) {
		printRow(writer, "Loaded:", formatCount(progress.Loaded, "row"))
		printCount := func(label string, count uint64, meaning string) {
			if count > 0 {
				printRow(writer, label, formatCount(count, "row")+" ("+meaning+")")
			}
		}
		printCount("Superseded:", progress.Superseded, "the key keeps its row")
		printCount("Deleted:", progress.Deleted, "left out for a point delete")
		printCount("Purged:", progress.Purged, "left out for a purge")
		printCount("Sealed:", progress.Sealed, "left out for a seal")
		printCount("Lowered:", progress.Lowered, "the timestamp was after the as-of time, which replaces it")
	})
	if err == nil && progress.Sealed > 0 {
		refused := formatCount(progress.Sealed, "row")
		if progress.SealedKey != nil {
			refused += fmt.Sprintf(", the first with the key %.80s", app.describeKey(progress.SealedKey))
		}
		return newExitError(exitSealed, "seals have refused %s; the other rows are done", refused)
	}
	return err
}
