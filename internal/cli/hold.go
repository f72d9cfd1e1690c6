package cli

import (
	"io"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

func init() { registerCommand(groupData, newHoldCommand) }

func newHoldCommand(app *app) *cobra.Command {
	command := &cobra.Command{
		Use:   "hold",
		Short: "Keep the deleted and overwritten rows of a span readable",
		Long: "Keep the deleted and overwritten rows of a span readable at earlier timestamps, until the hold is released.\n" +
			"Deletes still apply. Only their erasure waits.\n\n" + holdDetails,
		Example: "  tidemark hold create --prefix acme/ --name case-17\n  tidemark hold release case-17",
	}
	command.AddCommand(newHoldCreateCommand(app), newHoldListCommand(app), newHoldReleaseCommand(app))
	return command
}

// holdRecord is the JSON form of a hold.
type holdRecord struct {
	Name                string     `json:"name"`
	Span                spanRecord `json:"span"`
	Timestamp           uint64     `json:"timestamp,string"`
	ExpirationTimestamp uint64     `json:"expiration_timestamp,string,omitzero"`
	Principal           string     `json:"principal"`
	State               string     `json:"state"`
}

func (app *app) makeHoldRecord(hold *pb.Hold) holdRecord {
	record := holdRecord{
		Name: hold.Name, Span: app.makeSpanRecord(hold.Span), Timestamp: hold.Timestamp, ExpirationTimestamp: hold.ExpirationTimestamp,
		Principal: hold.Principal, State: "active",
	}
	if hold.IsPending {
		record.State = "pending"
	}
	return record
}

func newHoldCreateCommand(app *app) *cobra.Command {
	var spans spanFlags
	var name string
	command := &cobra.Command{
		Use:   "create SPAN --name NAME",
		Short: "Hold a span from its earliest readable timestamp on",
		Long:  "Hold a span from its earliest readable timestamp on. Repeating the command changes nothing.\n\n" + spanHelp,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			span, err := spans.getSpan(app)
			if err != nil {
				return err
			}
			request := &pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(span)}
			if failure := hold.ValidateRequest(request); failure != nil {
				return newInputError("--name: %s", failure.Message)
			}
			purges, err := app.connectPurges()
			if err != nil {
				return err
			}
			hold, err := callFleet(command.Context(), app, purges.CreateHold, request)
			if err != nil {
				return err
			}
			return app.printResult(app.makeHoldRecord(hold), func(writer io.Writer) {
				printRow(writer, "Hold:", formatLabel(hold.Name))
				printRow(writer, "Span:", app.formatSpan(span))
				printRow(writer, "Readable from:", formatTimestamp(hold.Timestamp))
			})
		},
	}
	spans.addTo(command)
	command.Flags().StringVar(&name, "name", "", "the hold's name, which receipts show")
	return command
}

func newHoldListCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the holds, those of running exports included",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			purges, err := app.connectPurges()
			if err != nil {
				return err
			}
			response, err := callFleet(command.Context(), app, purges.ListHolds, &pb.ListHoldsRequest{})
			if err != nil {
				return err
			}
			records := make([]holdRecord, len(response.Holds))
			for index, hold := range response.Holds {
				records[index] = app.makeHoldRecord(hold)
			}
			return app.printResult(map[string]any{"holds": records}, func(writer io.Writer) {
				printRow(writer, "NAME", "READABLE FROM", "EXPIRES", "BY", "SPAN")
				for _, hold := range response.Holds {
					start, expiration := formatTime(hold.Timestamp), "never"
					if hold.IsPending {
						start = "pending"
					}
					if hold.UndoId != "" {
						expiration = "see 'undo list'"
					} else if hold.ExpirationTimestamp != 0 {
						expiration = formatTime(hold.ExpirationTimestamp)
					}
					printRow(writer, formatLabel(hold.Name), start, expiration, formatLabel(hold.Principal), app.formatSpan(hold.Span.GetKeySpan()))
				}
			})
		},
	}
}

func newHoldReleaseCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "release NAME",
		Short: "End a hold, so that the rows that it kept are erased",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if failure := hold.ValidateRequest(&pb.CreateHoldRequest{Name: arguments[0], Span: pb.NewSpan(keyspan.Span{})}); failure != nil {
				return failure
			}
			purges, err := app.connectPurges()
			if err != nil {
				return err
			}
			hold, err := callFleet(command.Context(), app, purges.ReleaseHold, &pb.ReleaseHoldRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			record := app.makeHoldRecord(hold)
			record.State = "released"
			return app.printResult(record, func(writer io.Writer) {
				printRow(writer, "Released the hold "+formatLabel(hold.Name)+" of "+app.formatSpan(hold.Span.GetKeySpan())+".")
			})
		},
	}
}
