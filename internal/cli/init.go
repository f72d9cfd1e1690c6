package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bootstrap"
	"github.com/wilvane/tidemark/internal/identity"
)

func init() { registerCommand(groupRun, newInitCommand) }

func newInitCommand(app *app) *cobra.Command {
	var replicationFactor int
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a new, empty cluster from nodes that have started",
		Long: `Create a new, empty cluster from the nodes in the --join of a node at --endpoints.
The command waits for up to --timeout until the first five run, and then until the cluster serves. It refuses
if one belongs to a cluster.

--replicas is the number of voters of every shard, and never changes. A shard tolerates the loss of two nodes
with 5, of one with 3, and of none with 1. A cluster with --replicas 1 admits no second node.

Run it once, and never from a script that runs again. Nodes that have lost their disks look like new
ones, and join their cluster without this command.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := pb.ValidateReplicationFactor("--replicas", replicationFactor); err != nil {
				return err
			}
			channels, err := app.openChannels()
			if err != nil {
				return err
			}
			var endpoints []grpc.ClientConnInterface
			for _, channel := range channels {
				endpoints = append(endpoints, channel)
			}
			ctx, cancel := app.newRequestContext(command.Context())
			defer cancel()
			reported := map[string]bool{}
			clusterID, err := bootstrap.CreateCluster(ctx, endpoints, replicationFactor, func(cause error) error {
				if reason := describeError(cause); !reported[reason] {
					reported[reason] = true
					app.printProgress("Not created yet: %s", reason)
				}
				return nil
			})
			if code := status.Code(err); code == codes.AlreadyExists || code == codes.FailedPrecondition {
				return exitError{err, exitPreconditionFailed}
			} else if err != nil {
				return err
			}
			if err := app.waitUntilReplicated(ctx); err != nil {
				return exitError{fmt.Errorf("cluster %d was created, but does not tolerate a failure yet; check 'tidemark status': %w", clusterID, err),
					exitOutcomeUnknown}
			}
			record := struct {
				ClusterID identity.ClusterID `json:"cluster_id,string"`
			}{clusterID}
			return app.printResult(record, func(writer io.Writer) { fmt.Fprintf(writer, "Created cluster %d.\n", clusterID) })
		},
	}
	command.Flags().IntVar(&replicationFactor, "replicas", pb.DefaultReplicationFactor, "the replication factor: 1, 3 or 5")
	return command
}

// waitUntilReplicated waits until every voter of every shard is verified. Until then, one crash can stop a new cluster.
func (app *app) waitUntilReplicated(ctx context.Context) error {
	const pollInterval = 50 * time.Millisecond
	admin, err := app.connectAdmin()
	if err != nil {
		return err
	}
	isIncomplete := func(shard *pb.ShardStatus) bool {
		return !shard.IsAvailable || len(shard.MissingNodeIds)+len(shard.UnverifiedNodeIds) > 0
	}
	for {
		cluster, err := app.getClusterStatus(ctx, admin)
		if cluster.GetIsAvailable() && !slices.ContainsFunc(append(cluster.Shards, cluster.Directory), isIncomplete) {
			return nil
		} else if err == nil {
			err = errors.New("a shard has a voter that is missing or not verified")
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}
