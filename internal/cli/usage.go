package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func init() {
	registerCommand(groupData, newCountCommand)
	registerCommand(groupData, newUsageCommand)
}

// countHoldSeconds is how long a hold outlasts a killed count.
const countHoldSeconds = 300

type countRecord struct {
	RowCount      uint64           `json:"row_count"`
	ReadTimestamp client.Timestamp `json:"read_timestamp,string"`
}

type usageRecord struct {
	RowCount  uint64 `json:"row_count"`
	ByteCount uint64 `json:"byte_count"`
}

func newCountCommand(app *app) *cobra.Command {
	var spans spanFlags
	var read readFlags
	command := &cobra.Command{
		Use:     "count SPAN",
		Short:   "Count the rows of a span exactly, at one timestamp",
		Long:    "Count the rows of a span exactly, at one timestamp. The nodes read every row; usage estimates instead.\n\n" + spanHelp,
		Example: "  tidemark count --prefix acme/general/",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			result, err := app.countRows(command.Context(), cluster, span,
				client.ReadOptions{Timestamp: client.Timestamp(read.timestamp), ReplicaNodeID: read.replicaNodeID})
			if err != nil {
				return err
			}
			return app.printResult(countRecord(result), func(writer io.Writer) {
				fmt.Fprintf(writer, "%s at %s\n", formatCount(result.RowCount, "row"), formatTimestamp(result.ReadTimestamp))
			})
		},
	}
	spans.addTo(command)
	read.addTo(command)
	return command
}

// countRows keeps the timestamp of a count that outlasts progressInterval readable with a hold.
func (app *app) countRows(ctx context.Context, cluster *client.Client, span keyspan.Span, options client.ReadOptions) (client.CountResult, error) {
	ctx = cluster.BindContext(ctx)
	page, err := cluster.ScanPage(ctx, toClientSpan(span),
		client.ScanOptions{Timestamp: options.Timestamp, ReplicaNodeID: options.ReplicaNodeID, Limit: 1, KeysOnly: true})
	if err != nil {
		return client.CountResult{}, err
	}
	options.Timestamp = page.ReadTimestamp
	holds := make(chan *renewedHold, 1)
	timer := time.AfterFunc(progressInterval, func() {
		hold, err := app.keepHold(ctx, &pb.CreateHoldRequest{
			Name: makeHoldName("count"), Span: pb.NewSpan(span), Timestamp: uint64(options.Timestamp), DurationSeconds: countHoldSeconds,
		})
		if err != nil {
			app.printProgress("The count has no hold, and fails if its timestamp leaves the history: %v", err)
		}
		holds <- hold
	})
	result, err := cluster.CountRows(ctx, toClientSpan(span), options)
	if !timer.Stop() {
		_ = (<-holds).stopRenewals(false) // A failed renewal matters only if it has failed the count.
	}
	return result, err
}

func newUsageCommand(app *app) *cobra.Command {
	var spans spanFlags
	command := &cobra.Command{
		Use:     "usage SPAN",
		Short:   "Estimate the rows and bytes of a span",
		Long:    "Estimate the current rows of a span, and the size of their keys and values before compression and replication.\n\n" + spanHelp,
		Example: "  tidemark usage --prefix acme/",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			usage, err := cluster.GetUsage(command.Context(), toClientSpan(span))
			if err != nil {
				return err
			}
			return app.printResult(usageRecord(usage), func(writer io.Writer) {
				fmt.Fprintf(writer, "about %s, %s\n", formatCount(usage.RowCount, "row"), formatByteCount(usage.ByteCount))
			})
		},
	}
	spans.addTo(command)
	return command
}
