package cli

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// sealRemovalRecord is the JSON form of a removal. Remaining are the other seals that its span had.
type sealRemovalRecord struct {
	sealRecord
	Remaining []sealRecord `json:"remaining"`
}

func newSealRemoveCommand(app *app) *cobra.Command {
	spans := spanFlags{requiresSeparator: true}
	command := &cobra.Command{
		Use: "remove (NAME | --all) [SPAN]", Short: "End one seal, or all seals of a span", Args: cobra.MaximumNArgs(1),
		Long: "End the seal NAME. Keys that have another seal stay sealed. With SPAN, it ends only there; without, every shard is searched.\n" +
			"--all ends every seal instead, including those that earlier releases stored without a name.\n\n" + spanHelp,
		RunE: func(command *cobra.Command, names []string) error {
			removesAll := spans.isAll
			if removesAll == (len(names) == 1) || slices.Contains(names, "") {
				return newInputError("expected either the NAME of a seal, which 'seal list' shows, or --all to end every seal in the span")
			}
			spans.isAll = false
			span, err := getOptionalSpan(app, &spans)
			if err != nil {
				return err
			}
			cluster, err := app.dialClient(command.Context())
			if err != nil {
				return err
			}
			if !removesAll {
				return app.removeSeal(command.Context(), cluster, names[0], span, !spans.isEmpty())
			}
			err = cluster.RemoveAllSeals(command.Context(), toClientSpan(span))
			if err != nil {
				return err
			}
			return app.printSealRemoval("", span, nil)
		},
	}
	spans.addTo(command)
	command.Flags().Lookup("all").Usage = "end every seal in SPAN, or without SPAN in the whole cluster"
	return command
}

// removeSeal makes one atomic removal if hasSpan is set, and otherwise one for each span of the seal.
func (app *app) removeSeal(ctx context.Context, cluster *client.Client, name string, span keyspan.Span, hasSpan bool) error {
	seals, err := cluster.ListNamedSeals(ctx, toClientSpan(span))
	if err != nil {
		return err
	}
	var removed []keyspan.Span
	for _, seal := range seals {
		if seal.Name == name {
			removed = append(removed, getSealSpan(seal))
		}
	}
	isFound := len(removed) > 0
	if hasSpan { // Even without a seal, the removal stops a creation whose outcome is unknown.
		removed = []keyspan.Span{span}
	}
	for index, part := range removed {
		err = cluster.RemoveSeal(ctx, name, toClientSpan(part))
		if err != nil && index > 0 {
			return newExitError(exitOutcomeUnknown, "%d of the seal's %d spans were removed; repeat the command: %v", index, len(removed), err)
		} else if err != nil {
			return err
		}
	}
	if !isFound {
		return newInputError("no seal in %s has the name %.200q", app.formatSpan(span), name)
	}
	hull := keyspan.Span{Start: removed[0].Start, End: removed[len(removed)-1].End}
	return app.printSealRemoval(name, hull, slices.DeleteFunc(seals, func(seal client.Seal) bool {
		return seal.Name == name || !hull.Overlaps(getSealSpan(seal))
	}))
}

func (app *app) printSealRemoval(name string, span keyspan.Span, remaining []client.Seal) error {
	record := sealRecord{Name: name, Span: app.makeSpanRecord(pb.NewSpan(span)), State: "removed"}
	return app.printResult(sealRemovalRecord{record, app.makeSealRecords(remaining)}, func(writer io.Writer) {
		if name == "" {
			printRow(writer, "Unsealed:", app.formatSpan(span))
		} else {
			printRow(writer, "Removed:", app.formatSpan(span), formatLabel(name))
		}
		for _, seal := range remaining {
			printRow(writer, "Still sealed:", app.formatSpan(getSealSpan(seal)), formatLabel(seal.Name))
		}
	})
}
