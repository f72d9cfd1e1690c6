package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func init() { registerCommand(groupOps, newLimitCommand) }

func newLimitCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "limit",
		Short: "Limit the rows per second that are read and written in a span",
		Long: "Limit the rows per second that all callers together read and write in a span.\n" +
			"Clients retry the calls above it, and so slow down. Purges are never limited.",
		Example: "  tidemark limit set --prefix acme/ --rows-per-second 5000\n  tidemark limit remove --prefix acme/",
	}
	command.AddCommand(newLimitSetCommand(app), newLimitRemoveCommand(app), &cobra.Command{
		Use: "list", Short: "List the rate limits", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return callRateLimits(app, command, pb.RateLimitsClient.ListRateLimits, &pb.ListRateLimitsRequest{})
		},
	})
	return command
}

func newLimitSetCommand(app *app) *cobra.Command {
	var spans spanFlags
	var rowsPerSecond uint64
	command := &cobra.Command{
		Use: "set SPAN --rows-per-second N", Short: "Add or replace the rate limit of a span", Args: cobra.NoArgs,
		Long: "Add or replace the rate limit of a span, and list all limits. The spans of two limits must not overlap.\n\n" + spanHelp,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			if rowsPerSecond == 0 {
				return newInputError("--rows-per-second is 0 or missing, expected at least 1")
			}
			request := &pb.SetRateLimitRequest{Limit: &pb.RateLimit{Span: pb.NewSpan(span), RowsPerSecond: rowsPerSecond}}
			return callRateLimits(app, command, pb.RateLimitsClient.SetRateLimit, request)
		},
	}
	spans.addTo(command)
	command.Flags().Uint64Var(&rowsPerSecond, "rows-per-second", 0, "the rows that may be read and written per second, in the whole cluster")
	return command
}

func newLimitRemoveCommand(app *app) *cobra.Command {
	var spans spanFlags
	command := &cobra.Command{
		Use: "remove SPAN", Short: "Remove the rate limit of a span", Args: cobra.NoArgs,
		Long: "Remove the rate limit of exactly this span, if it has one, and list the other limits.\n\n" + spanHelp,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			return callRateLimits(app, command, pb.RateLimitsClient.RemoveRateLimit, &pb.RemoveRateLimitRequest{Span: pb.NewSpan(span)})
		},
	}
	spans.addTo(command)
	return command
}

// rateLimitRecord is the JSON form of a rate limit.
type rateLimitRecord struct {
	Span          spanRecord `json:"span"`
	RowsPerSecond uint64     `json:"rows_per_second"`
}

// callRateLimits calls method, and prints the limits that it returns.
func callRateLimits[Request any](app *app, command *cobra.Command,
	method func(pb.RateLimitsClient, context.Context, Request, ...grpc.CallOption) (*pb.RateLimitList, error), request Request,
) error {
	connection, err := app.connect()
	if err != nil {
		return err
	}
	ctx, cancel := app.newRequestContext(command.Context())
	defer cancel()
	list, err := method(pb.NewRateLimitsClient(connection), ctx, request)
	if err != nil {
		return err
	}
	if list.IsUnconfirmed {
		app.printProgress(unconfirmedListWarning)
	}
	records := make([]rateLimitRecord, len(list.Limits))
	for index, limit := range list.Limits {
		records[index] = rateLimitRecord{Span: app.makeSpanRecord(limit.Span), RowsPerSecond: limit.RowsPerSecond}
	}
	return app.printResult(map[string]any{"limits": records}, func(writer io.Writer) {
		printRow(writer, "ROWS/S", "SPAN")
		for _, limit := range list.Limits {
			printRow(writer, limit.RowsPerSecond, app.formatSpan(limit.Span.GetKeySpan()))
		}
	})
}
