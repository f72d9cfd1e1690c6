package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli/rowfile"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func init() { registerCommand(groupData, newWatchCommand) }

func newWatchCommand(app *app) *cobra.Command {
	var spans spanFlags
	var options client.WatchOptions
	command := &cobra.Command{
		Use:   "watch SPAN",
		Short: "Stream the changes of a span as JSON Lines",
		Long: "Stream the puts, deletes and range deletes of a span as JSON Lines. To resume, pass the timestamp and the cluster_id\n" +
			"of the last \"resolved\" line as --from and --cluster-id.\n\n" + spanHelp,
		Example: "  tidemark watch --prefix acme/",
		Args:    cobra.NoArgs,
		RunE: app.runWithSpan(&spans, func(ctx context.Context, cluster *client.Client, span client.Span) error {
			return app.printEvents(ctx, cluster, span, options)
		}),
	}
	spans.addTo(command)
	command.Flags().Var((*timestampFlag)(&options.From), "from", "stream the changes above this timestamp (default: now)")
	command.Flags().Var((*timestampFlag)(&options.Until), "until", "end once this timestamp is resolved")
	command.Flags().Uint64Var(&options.ClusterID, "cluster-id", 0, "fail on any other cluster, such as a restored or recovered one")
	command.AddCommand(newWatchPartitionsCommand(app))
	return command
}

// runWithSpan returns a command's function that calls run with a client and the span of the flags.
func (app *app) runWithSpan(spans *spanFlags, run func(context.Context, *client.Client, client.Span) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, _ []string) error {
		span, err := spans.getSpan(app)
		if err != nil {
			return err
		}
		cluster, err := app.dialClient(command.Context())
		if err != nil {
			return err
		}
		return run(command.Context(), cluster, toClientSpan(span))
	}
}

func (app *app) printEvents(ctx context.Context, cluster *client.Client, span client.Span, options client.WatchOptions) error {
	output := &delayedWriter{buffer: bufio.NewWriterSize(app.stdout, 64<<10)}
	var line []byte
	for event, err := range cluster.Watch(ctx, span, options) {
		if err == nil {
			line = rowfile.AppendEvent(line[:0], &event, app.isHex)
			_, err = output.Write(line)
		}
		if errors.Is(err, client.ErrBelowGCThreshold) || errors.Is(err, client.ErrClusterReplaced) {
			err = newInputError("%v; discard the copy and scan the span again", err.Error())
		}
		if err != nil {
			return cmp.Or(output.flushBuffer(), err)
		}
	}
	return output.flushBuffer()
}

func newWatchPartitionsCommand(app *app) *cobra.Command {
	var spans spanFlags
	var count int
	command := &cobra.Command{
		Use:   "partitions SPAN --count N",
		Short: "Divide a span into subspans of similar load, one for each consumer",
		Long: "Divide a span into subspans of similar load, one for each consumer. No shard is divided, so there may be fewer than N.\n\n" +
			spanHelp,
		Example: "  tidemark watch partitions --all --count 8 --hex --output json",
		Args:    cobra.NoArgs,
		RunE: app.runWithSpan(&spans, func(ctx context.Context, cluster *client.Client, span client.Span) error {
			partitions, err := cluster.ListPartitions(ctx, span, count)
			if err != nil {
				return err
			}
			var records []spanRecord
			for _, partition := range partitions {
				records = append(records, app.makeSpanRecord(&pb.Span{Start: partition.Start, End: partition.End}))
			}
			return app.printResult(map[string]any{"partitions": records}, func(writer io.Writer) {
				for _, partition := range partitions {
					printRow(writer, app.formatSpan(keyspan.Span{Start: partition.Start, End: partition.End}))
				}
			})
		}),
	}
	spans.addTo(command)
	command.Flags().IntVar(&count, "count", 0, "the number of consumers")
	return command
}

// delayedWriter joins the writes of a millisecond.
type delayedWriter struct {
	mutex  sync.Mutex
	buffer *bufio.Writer
}

func (writer *delayedWriter) Write(data []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.buffer.Buffered() == 0 {
		time.AfterFunc(time.Millisecond, func() { _ = writer.flushBuffer() }) // The buffer returns its error again.
	}
	return writer.buffer.Write(data)
}

func (writer *delayedWriter) flushBuffer() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.buffer.Flush()
}
