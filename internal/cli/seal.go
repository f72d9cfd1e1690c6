package cli

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"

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
		Long: "Refuse every batch that puts a key of a span, until all of its seals are removed. Reads and deletes still work.\n" +
			"To seal a span and remove its rows, use \"delete-range --seal\".\n\n" + sealDetails,
		Example: "  tidemark seal create --prefix acme/ --name freeze-acme\n  tidemark seal list\n  tidemark seal remove freeze-acme",
	}
	command.AddCommand(newSealCreateCommand(app), newSpanListCommand(app, "List the seals", app.listSeals), newSealRemoveCommand(app))
	return command
}

// sealRecord is the JSON form of a seal. Only "seal create" sets Timestamp.
type sealRecord struct {
	Name      string           `json:"name"`
	Span      spanRecord       `json:"span"`
	State     string           `json:"state"`
	Timestamp client.Timestamp `json:"timestamp,string,omitzero"`
}

func newSealCreateCommand(app *app) *cobra.Command {
	const summary = "Seal a span, and wait for the puts that are in progress there"
	spans, name := spanFlags{requiresSeparator: true}, ""
	command := &cobra.Command{
		Use: "create SPAN", Short: summary, Long: summary + ".\n\n" + spanHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("name") {
				name = fmt.Sprintf("seal-%016x", rand.Uint64())
			}
			return app.createSeal(command.Context(), name, span)
		},
	}
	spans.addTo(command)
	command.Flags().StringVar(&name, "name", "", "the name by which the seal is removed (default: a unique one)")
	return command
}

func (app *app) createSeal(ctx context.Context, name string, span keyspan.Span) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	timestamp, err := cluster.CreateNamedSeal(ctx, name, toClientSpan(span))
	if err != nil {
		return fmt.Errorf("create the seal %.200q: %w", name, err)
	}
	return app.printResult(sealRecord{name, app.makeSpanRecord(pb.NewSpan(span)), "sealed", timestamp}, func(writer io.Writer) {
		printRow(writer, "Sealed:", app.formatSpan(span))
		printRow(writer, "Name:", formatLabel(name))
		printRow(writer, "No put after:", formatTimestamp(timestamp))
	})
}

// getOptionalSpan returns every key if flags select no span.
func getOptionalSpan(app *app, flags *spanFlags) (keyspan.Span, error) {
	if flags.isEmpty() {
		return keyspan.Span{}, nil
	}
	return flags.getSpan(app)
}

func getSealSpan(seal client.Seal) keyspan.Span {
	return keyspan.Span{Start: seal.Span.Start, End: seal.Span.End}
}

func newSpanListCommand(app *app, summary string, listSpan func(context.Context, keyspan.Span) error) *cobra.Command {
	var spans spanFlags
	command := &cobra.Command{
		Use: "list [SPAN]", Short: summary, Long: summary + ".\n\n" + spanHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := getOptionalSpan(app, &spans)
			if err != nil {
				return err
			}
			return listSpan(command.Context(), span)
		},
	}
	spans.addTo(command)
	return command
}

func (app *app) listSeals(ctx context.Context, span keyspan.Span) error {
	cluster, err := app.dialClient(ctx)
	if err != nil {
		return err
	}
	seals, err := cluster.ListNamedSeals(ctx, toClientSpan(span))
	if err != nil {
		return err
	}
	return app.printResult(map[string]any{"seals": app.makeSealRecords(seals)}, func(writer io.Writer) {
		printRow(writer, "SEALED SPAN", "NAME")
		for _, seal := range seals {
			printRow(writer, app.formatSpan(getSealSpan(seal)), formatLabel(seal.Name))
		}
	})
}

func (app *app) makeSealRecords(seals []client.Seal) []sealRecord {
	records := make([]sealRecord, len(seals))
	for index, seal := range seals {
		records[index] = sealRecord{Name: seal.Name, Span: app.makeSpanRecord(pb.NewSpan(getSealSpan(seal))), State: "sealed"}
	}
	return records
}
