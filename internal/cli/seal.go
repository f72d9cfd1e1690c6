package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func init() { registerCommand(groupData, newSealCommand) }

func newSealCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "seal",
		Short: "Refuse every put in a span",
		Long: "Refuse every batch that puts a key of a span, until the seal is removed. Reads and deletes still work.\n" +
			"To seal a span and remove its rows, use \"delete-range --seal\".",
		Example: "  tidemark seal create --prefix acme/\n  tidemark seal list\n  tidemark seal remove --prefix acme/",
	}
	command.AddCommand(
		newSealSubcommand(app, "create SPAN", "Seal a span, and wait for the puts that are in progress there", true, app.createSeal),
		newSealSubcommand(app, "list [SPAN]", "List the sealed keys", false, app.listSeals),
		newSealSubcommand(app, "remove SPAN", "Unseal every key of a span", true, app.removeSeal))
	return command
}

func newSealSubcommand(app *app, usage, summary string, isChange bool, run func(context.Context, *client.Client, keyspan.Span) error,
) *cobra.Command {
	spans := spanFlags{requiresSeparator: isChange}
	command := &cobra.Command{
		Use: usage, Short: summary, Long: summary + ".\n\n" + spanHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var span keyspan.Span
			if isChange || !spans.isEmpty() {
				if span, err = spans.getSpan(app); err != nil {
					return err
				}
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			return run(command.Context(), cluster, span)
		},
	}
	spans.addTo(command)
	return command
}

// sealRecord is the JSON form of a seal. Only "seal create" sets Timestamp.
type sealRecord struct {
	Span      spanRecord       `json:"span"`
	State     string           `json:"state"`
	Timestamp client.Timestamp `json:"timestamp,string,omitzero"`
}

func (app *app) createSeal(ctx context.Context, cluster *client.Client, span keyspan.Span) error {
	timestamp, err := cluster.CreateSeal(ctx, toClientSpan(span))
	if err != nil {
		return err
	}
	return app.printResult(sealRecord{app.makeSpanRecord(pb.NewSpan(span)), "sealed", timestamp}, func(writer io.Writer) {
		printRow(writer, "Sealed:", app.formatSpan(span))
		printRow(writer, "No put after:", formatTimestamp(timestamp))
	})
}

func (app *app) removeSeal(ctx context.Context, cluster *client.Client, span keyspan.Span) error {
	if err := cluster.RemoveSeal(ctx, toClientSpan(span)); err != nil {
		return err
	}
	return app.printResult(sealRecord{Span: app.makeSpanRecord(pb.NewSpan(span)), State: "removed"}, func(writer io.Writer) {
		printRow(writer, "Unsealed:", app.formatSpan(span))
	})
}

func (app *app) listSeals(ctx context.Context, cluster *client.Client, span keyspan.Span) error {
	seals, err := cluster.ListSeals(ctx, toClientSpan(span))
	if err != nil {
		return err
	}
	records := make([]sealRecord, len(seals))
	for index, seal := range seals {
		records[index] = sealRecord{Span: app.makeSpanRecord(pb.NewSpan(keyspan.Span{Start: seal.Start, End: seal.End})), State: "sealed"}
	}
	return app.printResult(map[string]any{"seals": records}, func(writer io.Writer) {
		printRow(writer, "SEALED SPAN")
		for _, seal := range seals {
			printRow(writer, app.formatSpan(keyspan.Span{Start: seal.Start, End: seal.End}))
		}
	})
}
