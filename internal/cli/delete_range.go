package cli

import (
	"context"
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
	spans                              spanFlags
	cutoff                             timestampFlag
	writtenBefore                      durationFlag
	name                               string
	isDryRun, isConfirmed, allowsLarge bool
}

func newDeleteRangeCommand(app *app) *cobra.Command {
	flags := deleteRangeFlags{spans: spanFlags{requiresSeparator: true}}
	command := &cobra.Command{
		Use:   "delete-range SPAN...",
		Short: "Remove the rows of one or more spans that were written at or before a cutoff",
		Long: "Remove the rows of one or more spans that were written at or before a cutoff, atomically.\n" +
			"The cutoff is fixed when the command starts: rows written after it survive.\n\n" + spanHelp,
		Example: "  tidemark delete-range --prefix acme/general/ --dry-run\n  tidemark delete-range --tuple 12 --written-before 90d --yes",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("written-before") && (flags.cutoff != 0 || flags.writtenBefore == 0) {
				return newInputError("--written-before needs a positive duration, and cannot be combined with --cutoff")
			}
			if command.Flags().Changed("name") && flags.name == "" {
				return newInputError("--name is empty")
			}
			return app.deleteRange(command.Context(), &flags)
		},
	}
	flags.spans.addTo(command)
	set := command.Flags()
	set.Var(&flags.cutoff, "cutoff", "remove the versions at or below this timestamp (default: now)")
	set.Var(&flags.writtenBefore, "written-before", "remove the rows last written at least this long ago, such as 90d")
	set.StringVar(&flags.name, "name", "", "name the purge, so that running it again has no effect")
	set.BoolVar(&flags.isDryRun, "dry-run", false, "show what would be removed, and change nothing")
	set.BoolVar(&flags.isConfirmed, "yes", false, "do not ask for confirmation")
	set.BoolVar(&flags.allowsLarge, "allow-large", false, "permit a purge above the cluster's size and shard count limits")
	return command
}

func (app *app) deleteRange(ctx context.Context, flags *deleteRangeFlags) error {
	spans, err := flags.spans.getSpans(app)
	if err != nil {
		return err
	}
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	var batch client.Batch
	clientSpans := make([]client.Span, len(spans))
	for index, span := range spans {
		clientSpans[index] = toClientSpan(span)
		batch.DeleteRange(clientSpans[index])
	}
	cutoff := client.Timestamp(flags.cutoff)
	if flags.writtenBefore != 0 {
		cutoff, err = getAgeCutoff(ctx, cluster, time.Duration(flags.writtenBefore))
	} else if cutoff == 0 {
		cutoff, err = cluster.GetTimestamp(ctx, clientSpans...)
	}
	if err != nil {
		return err
	}
	if flags.isDryRun || !flags.isConfirmed {
		preview, err := app.previewPurge(ctx, cluster, spans, cutoff, flags)
		if err != nil {
			return err
		}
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
	batch.SetCutoff(cutoff)
	if flags.name != "" {
		batch.SetPurgeName(flags.name)
	}
	if flags.allowsLarge {
		batch.AllowLargePurge()
	}
	return app.writeBatch(ctx, &batch)
}

// getAgeCutoff returns the timestamp that is age old. Of this machine's clock and a node's it takes
// the earlier, so that one clock that is ahead cannot remove younger rows.
func getAgeCutoff(ctx context.Context, cluster *client.Client, age time.Duration) (client.Timestamp, error) {
	now := client.NewTimestamp(time.Now())
	routes, err := cluster.GetRoutes(ctx)
	if err != nil {
		return 0, err
	}
	// No row is older than the lowest valid timestamp.
	return max(min(now, client.Timestamp(routes.ClockTimestamp)).Add(-age), hlc.MinValidTimestamp), nil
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
}

func (app *app) previewPurge(ctx context.Context, cluster *client.Client, spans []keyspan.Span, cutoff client.Timestamp, flags *deleteRangeFlags) (*purgePreview, error) {
	preview := &purgePreview{Cutoff: cutoff}
	for _, span := range spans {
		preview.Spans = append(preview.Spans, app.formatSpan(span))
	}
	if err := app.checkPurge(ctx, preview, spans, flags); err != nil || preview.EarlierPurgeID != "" {
		return preview, err
	}
	var lastKey []byte
	printTime := time.Now()
	for _, span := range keyspan.Merge(spans) {
		for row, err := range cluster.Scan(ctx, toClientSpan(span), client.ScanOptions{}).All() {
			if err != nil {
				return nil, err
			}
			if time.Since(printTime) >= progressInterval {
				printTime = time.Now()
				app.printProgress("Counted %s so far.", formatCount(preview.RowCount, "row"))
			}
			if !tombstone.CoversVersion(cutoff, row.Timestamp) {
				continue
			}
			if preview.RowCount == 0 {
				preview.FirstKey = app.formatData(row.Key)
			}
			lastKey = row.Key
			preview.RowCount++
			preview.ByteCount += uint64(len(row.Key) + len(row.Value))
		}
	}
	if lastKey != nil {
		preview.LastKey = app.formatData(lastKey)
	}
	return preview, nil
}

// checkPurge asks the cluster about the purge's name and limits, before its rows are counted.
func (app *app) checkPurge(ctx context.Context, preview *purgePreview, spans []keyspan.Span, flags *deleteRangeFlags) error {
	purges, err := app.connectPurges()
	if err != nil {
		return err
	}
	request := &pb.CheckPurgeRequest{Cutoff: uint64(preview.Cutoff)}
	for _, span := range keyspan.Merge(spans) {
		request.Spans = append(request.Spans, pb.NewSpan(span))
	}
	if flags.name != "" {
		// A failed lookup only makes the preview too large; the write checks the name itself.
		if earlier, err := callFleet(ctx, app, purges.GetPurge, &pb.GetPurgeRequest{Name: flags.name}); err == nil {
			if !slices.EqualFunc(earlier.Spans, request.Spans, func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) }) {
				return newInputError("--name %q already belongs to the purge %s, which has other spans", flags.name, earlier.Id)
			}
			preview.EarlierPurgeID, preview.Cutoff = earlier.Id, client.Timestamp(earlier.Cutoff)
			return nil
		}
	}
	if flags.allowsLarge {
		return nil
	}
	if _, err = callFleet(ctx, app, purges.CheckPurge, request); err != nil && flags.isDryRun && getExitCode(err) == exitInvalidInput {
		preview.Refusal = err.Error()
		return nil
	}
	return err
}

func (preview *purgePreview) print(writer io.Writer) {
	for _, span := range preview.Spans {
		printRow(writer, "Span:", span)
	}
	printRow(writer, "Cutoff:", formatTimestamp(preview.Cutoff))
	printRow(writer, "Removes:", fmt.Sprintf("%s, %s", formatCount(preview.RowCount, "row"), formatByteCount(preview.ByteCount)))
	if preview.RowCount > 0 {
		printRow(writer, "First key:", preview.FirstKey)
		printRow(writer, "Last key:", preview.LastKey)
	}
	if preview.EarlierPurgeID != "" {
		printRow(writer, "Already run:", "as purge "+preview.EarlierPurgeID)
	}
	if preview.Refusal != "" {
		printRow(writer, "Refused:", preview.Refusal)
	}
}
