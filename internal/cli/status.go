package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func init() {
	registerCommand(groupOps, newStatusCommand)
	registerCommand(groupOps, newRecoverCommand)
}

// connectAdmin returns a client of the Admin service on one of --endpoints.
func (app *app) connectAdmin() (pb.AdminClient, error) {
	connection, err := app.connect()
	return pb.NewAdminClient(connection), err
}

func (app *app) getClusterStatus(ctx context.Context, admin pb.AdminClient) (*pb.ClusterStatus, error) {
	ctx, cancel := app.newRequestContext(ctx)
	defer cancel()
	cluster, err := admin.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("no status from %s: %w", strings.Join(app.endpoints, ","), err)
	}
	return cluster, nil
}

func newStatusCommand(app *app) *cobra.Command {
	var isCheck bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether the cluster serves, and how many more failures it tolerates",
		Long:  "Show whether the cluster serves, and how many more failures it tolerates.\nOne running node is enough to answer.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			connection, err := app.connect()
			if err != nil {
				return err
			}
			cluster, err := app.getClusterStatus(command.Context(), pb.NewAdminClient(connection))
			if err != nil {
				return err
			}
			ctx, cancel := app.newRequestContext(command.Context())
			defer cancel()
			cluster = connection.findWidestView(ctx, cluster)
			if err := app.printResult(cluster, func(writer io.Writer) { app.printClusterStatus(writer, cluster) }); err != nil {
				return err
			}
			if _, reason := cluster.GetVerdict(); isCheck && !cluster.IsFullyAvailable() {
				return newExitError(exitUnavailable, "%s", reason)
			}
			return nil
		},
	}
	command.Flags().BoolVar(&isCheck, "check", false, "exit with code 3 if a shard or the directory is unavailable")
	return command
}

func (app *app) printClusterStatus(writer io.Writer, cluster *pb.ClusterStatus) {
	verdict, reason := cluster.GetVerdict()
	fmt.Fprintf(writer, "%s: %s.\n", verdict, reason)
	if !cluster.IsAvailable && cluster.UnavailableShardCount < cluster.ShardCount {
		fmt.Fprintln(writer, "On the other shards, only keys of an unfinished write or purge that also covers one of these wait.")
	}
	fmt.Fprintln(writer)
	problemNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *pb.NodeStatus) bool { return node.DescribeState() == "up" })
	directoryState := "available"
	if !cluster.Directory.IsAvailable {
		directoryState = "unavailable, so no node joins and no shard splits or moves"
	}
	if cluster.Directory.Explanation != "" {
		directoryState += " (" + cluster.Directory.Explanation + ")"
	}
	printRow(writer, "Cluster:", fmt.Sprintf("%d, as seen from node %d", cluster.ClusterId, cluster.NodeId))
	printRow(writer, "Nodes:", fmt.Sprintf("%d of %d answer", countAnsweringNodes(cluster), len(cluster.Nodes)))
	printRow(writer, "Shards:", fmt.Sprintf("%d (%d unavailable, %d under-replicated)",
		cluster.ShardCount, cluster.UnavailableShardCount, cluster.UnderReplicatedShardCount))
	printRow(writer, "Directory:", directoryState)
	if age := cluster.DescribeBackupAge(); age != "" {
		printRow(writer, "Backups:", age+", in "+cluster.Backup.Repository.Url)
	}
	if feeds := cluster.DescribeFeeds(); feeds != "" {
		printRow(writer, "Feeds:", feeds)
	}
	if cluster.RateLimitCount > 0 {
		printRow(writer, "Rate limits:", fmt.Sprintf("%d (see 'tidemark limit list')", cluster.RateLimitCount))
	}
	for _, warning := range cluster.Warnings {
		printRow(writer, "Warning:", warning)
	}

	const maxListedNodeCount = 20
	if len(cluster.Nodes) <= maxListedNodeCount {
		printNodes(writer, cluster.Nodes)
	} else if len(problemNodes) > 0 {
		printNodes(writer, problemNodes)
	}
	app.printShardProblems(writer, cluster.GroupProblemShards())
	app.printPutRefusals(writer, cluster.Shards)
}

func (app *app) printPutRefusals(writer io.Writer, shards []*pb.ShardStatus) {
	const maxShardCount = 10
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard *pb.ShardStatus) bool { return shard.PutRefusal == "" })
	if len(shards) > 0 {
		fmt.Fprintf(writer, "\nPuts are refused by %s:\n", formatCount(len(shards), "shard"))
	}
	for _, shard := range shards[:min(len(shards), maxShardCount)] {
		printRow(writer, fmt.Sprint("  shard ", shard.Route.Shard.Id), app.formatSpan(shard.Route.Shard.GetKeySpan()), shard.PutRefusal)
	}
	if len(shards) > maxShardCount {
		fmt.Fprintf(writer, "  and %d more\n", len(shards)-maxShardCount)
	}
}

func printNodes(writer io.Writer, nodes []*pb.NodeStatus) {
	fmt.Fprintln(writer)
	printRow(writer, "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "DATA", "DISK FREE", "MEMORY", "UPTIME")
	for _, node := range nodes {
		zone := node.Zone
		if zone == "" {
			zone = "-"
		}
		if node.Error != "" {
			printRow(writer, node.NodeId, node.Address, zone, node.DescribeState(), "-", "-", "-", "-", "-", "-")
			continue
		}
		printRow(writer, node.NodeId, node.Address, zone, node.DescribeState(), node.ReplicaCount, node.LeaderCount,
			formatByteCount(node.StoredBytes), formatByteCount(node.DiskAvailableBytes), formatByteCount(node.ResidentBytes),
			time.Duration(node.UptimeNanoseconds).Round(time.Second))
	}
}

func (app *app) printShardProblems(writer io.Writer, groups [][]*pb.ShardStatus) {
	const maxGroupCount, maxSpanCount = 10, 3
	for _, shards := range groups[:min(len(groups), maxGroupCount)] {
		state := "unavailable"
		if shards[0].IsAvailable {
			state = "under-replicated"
		}
		fmt.Fprintf(writer, "\n%s %s: %s\n", formatCount(len(shards), "shard"), state, shards[0].Explanation)
		for _, shard := range shards[:min(len(shards), maxSpanCount)] {
			printRow(writer, fmt.Sprint("  shard ", shard.Route.Shard.Id), app.formatSpan(shard.Route.Shard.GetKeySpan()))
		}
		if len(shards) > maxSpanCount {
			fmt.Fprintf(writer, "  and %d more\n", len(shards)-maxSpanCount)
		}
	}
	if len(groups) > maxGroupCount {
		fmt.Fprintf(writer, "\nThere are %d more groups of shards; --output json lists every shard with a problem.\n", len(groups)-maxGroupCount)
	}
}
