package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func newShardMergeCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "merge SHARD",
		Short: "Give a shard the keys of the next one",
		Long: `Give a shard the keys of the next one, whose rows and history are copied while it serves.
Both need the same holds and load jobs, and all of their replicas. A merge that has begun continues if the
command is interrupted. Small shards merge without this command, unless a command has split them.`,
		Args: cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) error {
			shardID, err := parseID[uint64]("SHARD", arguments[0])
			if err != nil {
				return err
			}
			source, err := app.findNextShard(ctx, fleet, shardID)
			if err != nil {
				return err
			}
			err = app.pollUntilDone(ctx, func() (string, error) {
				response, err := callFleet(ctx, app, fleet.MergeShard, &pb.MergeShardRequest{Source: source})
				return response.GetProgress(), err
			})
			if err != nil {
				return err
			}
			isMerged := func(shard *pb.ShardDescriptor) bool { return shard.HasReplaced(source) }
			if err := app.waitForShard(ctx, fleet, "Waiting for the new route.", isMerged); err != nil {
				return err
			}
			return app.printShardList(ctx, fleet, isMerged)
		}),
	}
}

func (app *app) findNextShard(ctx context.Context, fleet pb.FleetClient, shardID uint64) (*pb.ShardDescriptor, error) {
	shards, err := app.listShards(ctx, fleet, func(*pb.ShardDescriptor) bool { return true })
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(shards, func(shard *pb.ShardInfo) bool { return shard.Route.Shard.Id == shardID })
	switch {
	case index < 0:
		return nil, newInputError("shard %d does not exist", shardID)
	case index+1 == len(shards) || !shards[index].Route.Shard.IsFollowedBy(shards[index+1].Route.Shard):
		return nil, newInputError("no shard follows shard %d", shardID)
	}
	return shards[index+1].Route.Shard, nil
}
