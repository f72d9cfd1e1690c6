package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func init() { registerCommand(groupData, newDeleteRangeCommand) }

type deleteRangeFlags struct {
	spans                                     spanFlags
	cutoff                                    timestampFlag
	writtenBefore                             durationFlag
	name                                      purgeNameFlag
	isDryRun, isConfirmed, allowsLarge, seals bool
	// startTime is when the command started.
	startTime time.Time
}

// purgeNameFlag is empty only if the flag is absent.
type purgeNameFlag string

func (name *purgeNameFlag) String() string { return string(*name) }
func (*purgeNameFlag) Type() string        { return "string" }

func (name *purgeNameFlag) Set(text string) error {
	if text == "" {
		return errors.New("--name is empty")
	}
	if failure := pb.ValidateText("--name", text); failure != nil {
		return errors.New(failure.Message)
	}
	*name = purgeNameFlag(text)
	return nil
}

// describeCutoff returns the arguments that a rerun of a named purge must repeat. Zero means an absent flag.
func describeCutoff(cutoff timestampFlag, writtenBefore durationFlag) string {
	switch {
	case cutoff != 0:
		return fmt.Sprintf("--cutoff %d", uint64(cutoff))
	case writtenBefore != 0:
		return fmt.Sprintf("--written-before %s", time.Duration(writtenBefore))
	}
	return pb.DefaultCutoffArgument
}

func newDeleteRangeCommand(app *app) *cobra.Command {
	flags := deleteRangeFlags{spans: spanFlags{requiresSeparator: true}, startTime: time.Now()}
	command := &cobra.Command{
		Use:   "delete-range SPAN...",
		Short: "Remove the rows of one or more spans that were written at or before a cutoff",
		Long: "Remove the rows of one or more spans that were written at or before a cutoff, atomically.\n" +
			"The cutoff is fixed within --cutoff-timeout of the command's start: rows written after it survive, except with --seal.\n\n" + spanHelp,
		Example: "  tidemark delete-range --prefix acme/general/ --dry-run\n  tidemark delete-range --tuple 12 --written-before 90d --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("written-before") && (flags.cutoff != 0 || flags.writtenBefore == 0) {
				return newInputError("--written-before needs a positive duration, and cannot be combined with --cutoff")
			}
			if flags.seals && (flags.cutoff != 0 || flags.writtenBefore != 0) {
				return newInputError("--seal removes every row of the spans, and cannot be combined with --cutoff or --written-before")
			}
			return addCutoffHint(app.deleteRange(command.Context(), &flags))
		},
	}
	flags.spans.addTo(command)
	set := command.Flags()
	set.Var(&flags.cutoff, "cutoff", "remove the versions at or below this timestamp (default: now)")
	set.Var(retentionFlag{&flags.writtenBefore}, "written-before", "remove the rows last written at least this long ago, such as 30min, 90d or 1y")
	set.Var(&flags.name, "name", "name the purge, so that running it again has no effect")
	set.BoolVar(&flags.seals, "seal", false, "seal the spans and remove all of their rows at once, so that they stay empty")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "show what would be removed, and change nothing")
	set.BoolVar(&flags.isConfirmed, "yes", false, "do not ask for confirmation")
	set.BoolVar(&flags.allowsLarge, "allow-large", false, "permit a purge of all keys, or above the cluster's size and shard count limits")
	return command
}

func (app *app) deleteRange(ctx context.Context, flags *deleteRangeFlags) error {
	spans, err := flags.spans.getSpans(app)
	if err == nil && !flags.allowsLarge && !flags.isDryRun {
		err = refuseAllKeys(spans...)
	}
	if err != nil {
		return err
	}
	cutoff, err := app.choosePurgeCutoff(ctx, spans, flags)
	// A rerun of a named purge has the cutoff of its first run.
	if err != nil && (flags.name == "" || !isCutoffTimeout(err)) {
		return err
	}
	var batch client.Batch
	clientSpans := make([]client.Span, len(spans))
	for index, span := range spans {
		clientSpans[index] = toClientSpan(span)
		batch.DeleteRange(clientSpans[index])
	}
	if flags.isDryRun || !flags.isConfirmed {
		preview, err := app.previewPurge(ctx, spans, cutoff, flags)
		if err != nil {
			return err
		}
		cutoff = preview.Cutoff
		if flags.isDryRun {
			return app.printResult(preview, preview.print)
		}
		table := newTableWriter(app.stderr)
		preview.print(table)
		_ = table.Flush()
		if preview.EarlierPurgeID == "" {
			if err := app.confirmAction("Remove these rows?"); err != nil {
				return err
			}
		}
	}
	if flags.name != "" {
		batch.SetPurgeName(string(flags.name))
		batch.DescribeCutoff(describeCutoff(flags.cutoff, flags.writtenBefore))
	}
	if flags.allowsLarge {
		batch.AllowLargePurge()
	}
	if flags.seals {
		batch.SealSpans()
		return app.writeBatch(ctx, &batch, clientSpans...)
	}
	if flags.name != "" && (cutoff == 0 || !flags.isConfirmed) {
		checked, err := app.checkPurge(ctx, spans, cutoff, flags, true)
		if err != nil {
			return err
		}
		if cutoff != 0 && checked.IsInterrupted && client.Timestamp(checked.Cutoff) != cutoff {
			return newInputError("another run has claimed --name %q since the preview; run the command again", flags.name)
		}
		cutoff = client.Timestamp(checked.Cutoff)
	}
	batch.SetCutoff(cutoff)
	return app.writeBatch(ctx, &batch, clientSpans...)
}

// refuseAllKeys fails for a purge without --allow-large that has a span without bounds, whatever the cluster's limits.
func refuseAllKeys(spans ...keyspan.Span) error {
	if slices.ContainsFunc(spans, keyspan.Span{}.Equal) {
		return newInputError("the purge covers every key; check the spans, or pass --allow-large")
	}
	return nil
}

// choosePurgeCutoff returns the cutoff that flags select, or zero for a purge with a seal.
func (app *app) choosePurgeCutoff(ctx context.Context, spans []keyspan.Span, flags *deleteRangeFlags) (client.Timestamp, error) {
	if flags.writtenBefore != 0 {
		return app.getAgeCutoff(ctx, flags.startTime, time.Duration(flags.writtenBefore))
	}
	if flags.cutoff != 0 || flags.seals {
		return client.Timestamp(flags.cutoff), nil
	}
	var converted []*pb.Span
	for _, span := range spans {
		converted = append(converted, pb.NewSpan(span))
	}
	if flags.isDryRun { // It removes nothing, so the time to connect does not count.
		return app.fixDefaultCutoff(ctx, converted, time.Time{})
	}
	return app.fixDefaultCutoff(ctx, converted, flags.startTime)
}

// emptySpansNote follows a purge of spans without rows, which may be the wrong ones.
const emptySpansNote = `the spans held no row, at any age; check the keys (--tuple 51 and --tuple '"51"' differ)`

// wereSpansEmpty reports whether spans held no row at timestamp. It is false if they cannot be read.
func (app *app) wereSpansEmpty(ctx context.Context, cluster *client.Client, spans []client.Span, timestamp client.Timestamp) bool {
	ctx, cancel := app.newRequestContext(ctx)
	defer cancel()
	for _, span := range spans {
		for row, err := range cluster.Scan(ctx, span, client.ScanOptions{Timestamp: timestamp, Limit: 1}).All() {
			if err != nil || len(row.Key) > 0 {
				return false
			}
		}
	}
	return len(spans) > 0
}

// getAgeCutoff returns the timestamp that was age old at startTime. Of this machine's clock and a node's it takes
// the earlier, so that one clock that is ahead cannot remove younger rows.
func (app *app) getAgeCutoff(ctx context.Context, startTime time.Time, age time.Duration) (client.Timestamp, error) {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return 0, err
	}
	routes, err := app.getRoutesAndTime(ctx, cluster)
	if err != nil {
		return 0, err
	}
	// No row is older than the lowest valid timestamp.
	return max(min(client.NewTimestamp(startTime), client.Timestamp(routes.ClockTimestamp)).Add(-age), hlc.MinOrigin), nil
}

// purgePreview describes the visible rows that a range delete would remove.
type purgePreview struct {
	Spans     []string         `json:"spans"`
	Cutoff    client.Timestamp `json:"cutoff,string"`
	RowCount  uint64           `json:"row_count"`
	ByteCount uint64           `json:"byte_count"`
	FirstKey  string           `json:"first_key"`
	LastKey   string           `json:"last_key"`
	// Refusal says why the cluster's limits refuse the purge.
	Refusal string `json:"refusal,omitempty"`
	// EarlierPurgeID is set if a purge with the same name has run, so that nothing would be removed.
	EarlierPurgeID string `json:"earlier_purge_id,omitempty"`
	// IsInterrupted is set if a run with the same name is unfinished. Without Seals, Cutoff is that run's.
	IsInterrupted bool `json:"is_interrupted,omitempty"`
	HadNoRows     bool `json:"had_no_rows,omitempty"`
	// Seals is set if the purge also removes the rows that are written between Cutoff and its seal.
	Seals bool `json:"seals,omitempty"`

	// Unlike the JSON fields, these show tuple keys as tuples.
	printedSpans                    []string
	printedFirstKey, printedLastKey string
}

func (app *app) previewPurge(ctx context.Context, spans []keyspan.Span, cutoff client.Timestamp, flags *deleteRangeFlags) (*purgePreview, error) {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return nil, err
	}
	preview := &purgePreview{Cutoff: cutoff, Seals: flags.seals}
	for _, span := range spans {
		preview.Spans = append(preview.Spans, app.formatRawSpan(span))
		preview.printedSpans = append(preview.printedSpans, app.formatSpan(span))
	}
	if err := app.checkNameAndLimits(ctx, preview, spans, flags); err != nil || preview.EarlierPurgeID != "" {
		return preview, err
	}
	return preview, app.countCoveredRows(ctx, cluster, spans, preview)
}

// countCoveredRows adds the rows of spans at or below its cutoff to preview.
func (app *app) countCoveredRows(ctx context.Context, cluster *client.Client, spans []keyspan.Span, preview *purgePreview) error {
	preview.HadNoRows = true
	var lastKey []byte
	printTime := time.Now()
	for _, span := range keyspan.Merge(spans) {
		for row, err := range cluster.Scan(ctx, toClientSpan(span), client.ScanOptions{}).All() {
			if err != nil {
				return err
			}
			if time.Since(printTime) >= progressInterval {
				printTime = time.Now()
				app.printProgress("Counted %s so far.", formatCount(preview.RowCount, "row"))
			}
			if preview.HadNoRows = false; !tombstone.CoversVersion(preview.Cutoff, row.Timestamp) {
				continue
			}
			if preview.RowCount == 0 {
				preview.FirstKey, preview.printedFirstKey = app.formatData(row.Key), app.describeKey(row.Key)
			}
			lastKey = row.Key
			preview.RowCount++
			preview.ByteCount += uint64(len(row.Key) + len(row.Value))
		}
	}
	if lastKey != nil {
		preview.LastKey, preview.printedLastKey = app.formatData(lastKey), app.describeKey(lastKey)
	}
	return nil
}

// checkPurge asks the cluster what the purge would do. A zero cutoff stands for that of an earlier run or, with --seal, for now.
func (app *app) checkPurge(ctx context.Context, spans []keyspan.Span, cutoff client.Timestamp, flags *deleteRangeFlags, allowsLarge bool,
) (*pb.CheckPurgeResponse, error) {
	purges, err := app.connectPurges()
	if err != nil {
		return nil, err
	}
	request := &pb.CheckPurgeRequest{Cutoff: uint64(cutoff), Purge: &pb.PurgeOptions{
		Name: string(flags.name), CutoffArgument: describeCutoff(flags.cutoff, flags.writtenBefore),
		AllowLarge: allowsLarge, RequiresClaim: cutoff == 0, Seal: flags.seals,
	}}
	for _, span := range keyspan.Merge(spans) {
		request.Spans = append(request.Spans, pb.NewSpan(span))
	}
	return callFleet(ctx, app, purges.CheckPurge, request)
}

// checkNameAndLimits completes preview with what the cluster says, before the rows are counted.
func (app *app) checkNameAndLimits(ctx context.Context, preview *purgePreview, spans []keyspan.Span, flags *deleteRangeFlags) error {
	cutoff := preview.Cutoff
	if flags.name != "" || flags.seals {
		checked, err := app.checkPurge(ctx, spans, cutoff, flags, true)
		if err != nil {
			return err
		}
		preview.Cutoff, preview.EarlierPurgeID = client.Timestamp(checked.Cutoff), checked.EarlierPurgeId
		preview.IsInterrupted = checked.IsInterrupted
	}
	if flags.allowsLarge {
		return nil
	}
	if !flags.seals {
		cutoff = preview.Cutoff
	}
	_, err := app.checkPurge(ctx, spans, cutoff, flags, false)
	if err == nil {
		err = refuseAllKeys(spans...)
	}
	if err != nil && flags.isDryRun && getExitCode(err) == exitInvalidInput {
		preview.Refusal = err.Error()
		return nil
	}
	return err
}

func (preview *purgePreview) print(writer io.Writer) {
	for _, span := range preview.printedSpans {
		printRow(writer, "Span:", span)
	}
	printRow(writer, "Cutoff:", formatTimestamp(preview.Cutoff))
	printRow(writer, "Removes:", fmt.Sprintf("%s, %s", formatCount(preview.RowCount, "row"), formatByteCount(preview.ByteCount)))
	if preview.RowCount > 0 {
		printRow(writer, "First key:", preview.printedFirstKey)
		printRow(writer, "Last key:", preview.printedLastKey)
	}
	if preview.EarlierPurgeID != "" {
		printRow(writer, "Already run:", "as purge "+preview.EarlierPurgeID)
	}
	if preview.Seals && preview.EarlierPurgeID == "" {
		printRow(writer, "Seal:", "later puts are refused, and rows written until then are removed too")
	} else if preview.IsInterrupted {
		printRow(writer, "Interrupted:", "an earlier run with this name did not finish, and its cutoff applies")
	}
	if preview.HadNoRows {
		printRow(writer, "Note:", emptySpansNote)
	}
	if preview.Refusal != "" {
		printRow(writer, "Refused:", preview.Refusal)
	}
}
