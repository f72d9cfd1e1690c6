package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wilvane/tidemark/internal/bootstrap"
	"github.com/wilvane/tidemark/internal/identity"
)

func init() { registerCommand(groupRun, newInitCommand) }

func newInitCommand(app *app) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create a new, empty cluster from nodes that have started",
		Long: `Create a new, empty cluster from the first five nodes in the --join of a node at --endpoints.
The command waits for up to --timeout until all of those run, and refuses if one belongs to a cluster.

Run it once, and never from a script that runs again. Nodes that have lost their disks look like new
ones, and join their cluster without this command.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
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
			clusterID, err := bootstrap.CreateCluster(ctx, endpoints, func(cause error) error {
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
			record := struct {
				ClusterID identity.ClusterID `json:"cluster_id,string"`
			}{clusterID}
			return app.printResult(record, func(writer io.Writer) { fmt.Fprintf(writer, "Created cluster %d.\n", clusterID) })
		},
	}
}
