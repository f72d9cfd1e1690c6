package cli

import (
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func newPurgeSettingsCommand(app *app) *cobra.Command {
	var maxBytes sizeFlag
	var maxShardCount uint32
	var retention durationFlag
	command := &cobra.Command{
		Use:     "settings",
		Short:   "Show or change the cluster's purge limits and receipt retention, and show its history",
		Example: "  tidemark purge settings --max-size 50GiB --max-shards 200 --receipt-retention 90d",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			change := &pb.ChangePurgeSettingsRequest{
				MaxBytes: uint64(maxBytes), MaxShardCount: maxShardCount, ReceiptRetentionSeconds: uint64(time.Duration(retention) / time.Second),
			}
			flags := command.Flags()
			if flags.Changed("max-size") && change.MaxBytes == 0 || flags.Changed("max-shards") && change.MaxShardCount == 0 ||
				flags.Changed("receipt-retention") && change.ReceiptRetentionSeconds == 0 {
				return newInputError("--max-size, --max-shards and --receipt-retention must be at least 1 byte, 1 shard and 1s")
			}
			purges, err := app.connectPurges()
			if err != nil {
				return err
			}
			var settings *pb.PurgeSettings
			if change.SizeVT() == 0 {
				settings, err = callFleet(command.Context(), app, purges.GetSettings, &pb.GetPurgeSettingsRequest{})
			} else {
				settings, err = callFleet(command.Context(), app, purges.ChangeSettings, change)
			}
			if err != nil {
				return err
			}
			return app.printPurgeSettings(settings)
		},
	}
	command.Flags().Var(&maxBytes, "max-size", "a purge that removes more needs --allow-large")
	command.Flags().Uint32Var(&maxShardCount, "max-shards", 0, "a purge that overlaps more shards needs --allow-large")
	command.Flags().Var(retentionFlag{&retention}, "receipt-retention", "how long a receipt and its name are kept after erasure")
	return command
}

func (app *app) printPurgeSettings(settings *pb.PurgeSettings) error {
	return app.printResult(settings, func(writer io.Writer) {
		retention := durationFlag(time.Duration(settings.ReceiptRetentionSeconds) * time.Second)
		printRow(writer, "Size limit:", formatByteCount(settings.MaxBytes))
		printRow(writer, "Shard limit:", settings.MaxShardCount)
		printRow(writer, "Receipt retention:", retention.String())
		printRow(writer, "History:", new(durationFlag(settings.HistorySeconds*float64(time.Second))))
		printRow(writer, "Erasure deadline:", new(durationFlag(settings.ErasureDeadlineSeconds*float64(time.Second))))
		for _, hold := range settings.Holds {
			end := "until it is released"
			if hold.ExpirationTimestamp != 0 {
				end = "expires at " + formatTime(hold.ExpirationTimestamp)
			}
			printRow(writer, "GC hold:", formatLabel(hold.Id)+" at "+formatTimestamp(hold.Timestamp)+", by "+formatLabel(hold.Principal)+", "+end)
		}
	})
}

func newPurgeReleaseCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "release-hold ID",
		Short: "Release the GC hold of an export that will not be resumed",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			purges, err := app.connectPurges()
			if err != nil {
				return err
			}
			settings, err := callFleet(command.Context(), app, purges.GetSettings, &pb.GetPurgeSettingsRequest{})
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(settings.Holds, func(hold *pb.GCHold) bool { return hold.Id == arguments[0] }) {
				return newInputError("no GC hold has the ID %q; 'tidemark purge settings' lists them", arguments[0])
			}
			if settings, err = callFleet(command.Context(), app, purges.ChangeSettings, &pb.ChangePurgeSettingsRequest{HoldId: arguments[0]}); err != nil {
				return err
			}
			return app.printPurgeSettings(settings)
		},
	}
}
