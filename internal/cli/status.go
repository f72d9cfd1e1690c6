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
	"github.com/wilvane/tidemark/internal/identity"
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
			if isCheck && !cluster.IsAvailable {
				return newExitError(exitUnavailable, "%d of %s are unavailable", cluster.UnavailableShardCount, formatCount(cluster.ShardCount, "shard"))
			} else if isCheck && !cluster.Directory.IsAvailable {
				return newExitError(exitUnavailable, "the directory is unavailable")
			}
			return nil
		},
	}
	command.Flags().BoolVar(&isCheck, "check", false, "exit with code 3 if a shard or the directory is unavailable")
	return command
}

func (app *app) printClusterStatus(writer io.Writer, cluster *pb.ClusterStatus) {
	switch {
	case cluster.IsAvailable && !cluster.Directory.IsAvailable:
		fmt.Fprint(writer, "DEGRADED: the directory cannot serve, so no repair, named purge, hold or export starts.\n\n")
	case cluster.IsAvailable && cluster.PutRefusingShardCount == 0:
		fmt.Fprintf(writer, "AVAILABLE: every shard serves reads and writes. Tolerates %s.\n\n",
			formatCount(cluster.ToleratedFailureCount, "more node failure"))
	case cluster.IsAvailable:
		fmt.Fprintf(writer, "DEGRADED: %d of %s refuse puts.\n\n", cluster.PutRefusingShardCount, formatCount(cluster.ShardCount, "shard"))
	default:
		fmt.Fprintf(writer, "UNAVAILABLE: %d of %s cannot serve.\n", cluster.UnavailableShardCount, formatCount(cluster.ShardCount, "shard"))
		if cluster.UnavailableShardCount < cluster.ShardCount {
			fmt.Fprintln(writer, "On the other shards, only keys of an unfinished write or purge that also covers one of these wait.")
		}
		fmt.Fprintln(writer)
	}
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

const recoveryRisk = `RISK: recovery can lose acknowledged writes and undo acknowledged purges.
It elects leaders without the missing nodes. That is safe only if no node that answers had its disk
restored from a backup or snapshot, or otherwise lost synced data. A reboot or power loss is safe.
If a missing node can return, start it instead: the shards then recover by themselves, without risk.`

const dataLossRisk = `RISK: nodes %v are known to have lost data, or may be on disks from before the cluster grew.
The writes and purges that only they and the missing nodes had logged are lost for good:
rows can disappear, and purged rows can return.
If a file of theirs was only absent, put it back first: until this recovery they keep the log that depends on it.`

const discardedShardsRisk = `RISK: the nodes that answer have lost the splits that created shards %v. Those shards are
discarded with everything written to them since. If one of them still serves, export its rows first.`

func newRecoverCommand(app *app) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let restarted shards elect leaders without the nodes that are missing or have lost data",
		Long:  recoveryRisk + "\n\nUse it when 'tidemark status' says that a shard needs it. It cannot replace a lost majority.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.recoverShards(command.Context(), isConfirmed)
		},
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "accept the risk without being asked")
	return command
}

// listWaitingShards returns the shards, the directory included, that need recovery.
func listWaitingShards(cluster *pb.ClusterStatus) []*pb.ShardStatus {
	return slices.DeleteFunc(append([]*pb.ShardStatus{cluster.Directory}, cluster.Shards...),
		func(shard *pb.ShardStatus) bool { return !shard.NeedsRecovery })
}

func (app *app) recoverShards(ctx context.Context, isConfirmed bool) error {
	admin, err := app.connectAdmin()
	if err != nil {
		return err
	}
	cluster, err := app.getClusterStatus(ctx, admin)
	if err != nil {
		return err
	}
	waitingShards := listWaitingShards(cluster)
	if len(waitingShards) == 0 {
		app.printProgress("No shard waits for recovery, so nothing was changed.")
	} else {
		var missingNodeIDs, dataLossNodeIDs []uint32
		var discardedShardIDs []uint64
		request := &pb.RecoverRequest{}
		for _, shard := range waitingShards {
			request.Permits = append(request.Permits, shard.RecoveryPermit)
			missingNodeIDs = append(missingNodeIDs, shard.MissingNodeIds...)
			for _, listed := range shard.RecoveryPermit.GetReplicas() { // It also has the learners, which may have become voters.
				if listed.Incarnation == 0 {
					missingNodeIDs = append(missingNodeIDs, uint32(identity.ReplicaID(listed.ReplicaId).GetNode()))
				}
			}
			discardedShardIDs = append(discardedShardIDs, shard.DiscardedShardIds...)
			dataLossNodeIDs = append(dataLossNodeIDs, shard.DataLossNodeIds...)
		}
		slices.Sort(missingNodeIDs)
		slices.Sort(dataLossNodeIDs)
		app.printProgress("%s\n\nWaiting: %s. Missing nodes: %v.", recoveryRisk, formatCount(len(waitingShards), "shard"), slices.Compact(missingNodeIDs))
		if len(dataLossNodeIDs) > 0 {
			app.printProgress(dataLossRisk, slices.Compact(dataLossNodeIDs))
		}
		if len(discardedShardIDs) > 0 {
			app.printProgress(discardedShardsRisk, discardedShardIDs)
		}
		if !isConfirmed {
			if err := app.confirmAction("Recover without them?"); err != nil {
				return err
			}
		}
		if cluster, err = app.runRecovery(ctx, admin, request); err != nil {
			return err
		}
		if count := len(listWaitingShards(cluster)); count > 0 {
			app.printProgress("Still waiting: %s. The permit covers only the replicas as they were shown; run 'tidemark recover' again.",
				formatCount(count, "shard"))
		}
	}
	if err := app.printResult(cluster, func(writer io.Writer) { app.printClusterStatus(writer, cluster) }); err != nil {
		return err
	}
	return checkRecovered(cluster)
}

// checkRecovered tolerates a directory that is only electing its leader.
func checkRecovered(cluster *pb.ClusterStatus) error {
	if !cluster.IsAvailable {
		return newExitError(exitUnavailable, "%s still cannot serve", formatCount(cluster.UnavailableShardCount, "shard"))
	}
	directory := cluster.Directory
	if !directory.IsAvailable && (directory.NeedsRecovery || len(directory.MissingNodeIds) > 0 || len(directory.Route.GetShard().GetReplicas()) == 0) {
		return newExitError(exitUnavailable, "the directory still cannot serve")
	}
	return nil
}

// runRecovery sends the permits, and waits up to --timeout until no shard needs recovery.
func (app *app) runRecovery(ctx context.Context, admin pb.AdminClient, request *pb.RecoverRequest) (*pb.ClusterStatus, error) {
	requestContext, cancel := app.newRequestContext(ctx)
	defer cancel()
	if _, err := admin.Recover(requestContext, request); err != nil {
		return nil, err
	}
	for {
		time.Sleep(200 * time.Millisecond)
		cluster, err := app.getClusterStatus(ctx, admin)
		if err != nil || len(listWaitingShards(cluster)) == 0 || requestContext.Err() != nil {
			return cluster, err
		}
	}
}
