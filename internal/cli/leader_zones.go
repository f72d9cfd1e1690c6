package cli

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func newLeaderZonesCommand(app *app) *cobra.Command {
	var isClearing bool
	command := &cobra.Command{
		Use:     "leader-zones [ZONE...]",
		Short:   "Show or set the zones whose nodes should lead",
		Long:    "Show or set the zones whose nodes should lead. Another node leads a shard only while none of them can.",
		Example: "  tidemark node leader-zones eu-west\n  tidemark node leader-zones --clear",
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, zones []string) (err error) {
			var result *pb.LeaderZones
			switch {
			case isClearing && len(zones) > 0:
				return newInputError("--clear takes no zone, but got %q", zones)
			case isClearing || len(zones) > 0:
				result, err = callFleet(ctx, app, fleet.SetLeaderZones, &pb.SetLeaderZonesRequest{Zones: zones})
			default:
				result, err = callFleet(ctx, app, fleet.GetLeaderZones, &pb.GetLeaderZonesRequest{})
			}
			if err != nil {
				return err
			}
			if result.IsUnconfirmed {
				app.printProgress(unconfirmedListWarning)
			}
			return app.printResult(result, func(writer io.Writer) {
				printRow(writer, "Leader zones:", cmp.Or(strings.Join(result.Zones, ", "), "all"))
			})
		}),
	}
	command.Flags().BoolVar(&isClearing, "clear", false, "let every node lead")
	return command
}
