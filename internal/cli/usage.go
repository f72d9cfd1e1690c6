package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilvane/tidemark/client"
)

func init() {
	registerCommand(groupData, newCountCommand)
	registerCommand(groupData, newUsageCommand)
}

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
			result, err := cluster.CountRows(command.Context(), toClientSpan(span),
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
