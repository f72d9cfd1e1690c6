package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

// fleetPollInterval separates the checks of a command that waits for the cluster.
const fleetPollInterval = 250 * time.Millisecond

const unconfirmedListWarning = "Warning: the directory shard does not answer, so this list may lack recent changes."

func init() { registerCommand(groupOps, newNodeCommand) }

// fleetRunner is the body of a command that uses the Fleet service.
type fleetRunner func(ctx context.Context, fleet pb.FleetClient, arguments []string) error

func (app *app) runWithFleet(run fleetRunner) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		connection, err := app.connect()
		if err != nil {
			return err
		}
		return run(command.Context(), pb.NewFleetClient(connection), arguments)
	}
}

// callFleet makes one call within --timeout.
func callFleet[Request, Response any](ctx context.Context, app *app,
	call func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (Response, error) {
	ctx, cancel := app.newRequestContext(ctx)
	defer cancel()
	response, err := call(ctx, request)
	if err == nil {
		return response, nil
	}
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure {
			return response, failure
		}
	}
	return response, newExitError(getExitCode(err), "%s", status.Convert(err).Message())
}

// pollUntilDone calls check until it returns an empty progress text, and prints that text when it
// changes, at most once a second. It outlasts unavailability of up to --timeout.
func (app *app) pollUntilDone(ctx context.Context, check func() (progress string, err error)) error {
	var printed string
	printTime, successTime := time.Time{}, time.Now()
	for {
		progress, err := check()
		switch {
		case err == nil && progress == "":
			return nil
		case err == nil:
			successTime = time.Now()
		case getExitCode(err) == exitUnavailable && time.Since(successTime) < app.timeout:
			progress = "Waiting: " + err.Error()
		default:
			return err
		}
		if progress != printed && time.Since(printTime) >= time.Second {
			app.printProgress("%s", progress)
			printed, printTime = progress, time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(fleetPollInterval):
		}
	}
}

// parseID parses the ID of a node or shard; name identifies it in errors.
func parseID[T uint32 | uint64](name, text string) (T, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 || uint64(T(id)) != id {
		return 0, newInputError("%s is %q, expected a positive ID", name, text)
	}
	return T(id), nil
}

func newNodeCommand(app *app) *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "List, drain and remove nodes"}
	command.AddCommand(newNodeListCommand(app), newNodeDrainCommand(app), newNodeDecommissionCommand(app), newNodeDestroyedCommand(app),
		newLeaderZonesCommand(app))
	return command
}

func newNodeListCommand(app *app) *cobra.Command {
	var includesErased bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the nodes with their state and load",
		Args:  cobra.NoArgs,
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, _ []string) error {
			return app.printNodeList(ctx, fleet, func(node *pb.NodeInfo) bool { return includesErased || !node.IsErased })
		}),
	}
	command.Flags().BoolVar(&includesErased, "all", false, "include the nodes that are removed and erased")
	return command
}

func (app *app) printNodeList(ctx context.Context, fleet pb.FleetClient, isSelected func(*pb.NodeInfo) bool) error {
	list, err := callFleet(ctx, app, fleet.ListNodes, &pb.ListNodesRequest{})
	if err != nil {
		return err
	}
	if list.IsUnconfirmed {
		app.printProgress(unconfirmedListWarning)
	}
	list.Nodes = slices.DeleteFunc(list.Nodes, func(node *pb.NodeInfo) bool { return !isSelected(node) })
	return app.printResult(list, func(writer io.Writer) {
		printRow(writer, "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "DATA", "REQUESTS/S", "DISK FREE")
		for _, node := range list.Nodes {
			cells := []any{node.Id, node.Address, node.Zone, describeNodeInfo(node), node.ReplicaCount, "-", "-", "-", "-"}
			if node.Zone == "" {
				cells[2] = "-"
			}
			if node.IsReachable {
				cells = append(cells[:5], node.LeaderCount, formatByteCount(node.StoredBytes), int(node.RequestRate), formatByteCount(node.DiskAvailableBytes))
			}
			printRow(writer, cells...)
		}
	})
}

func describeNodeInfo(node *pb.NodeInfo) string {
	states := []string{strings.ToLower(strings.TrimPrefix(node.State.String(), "NODE_STATE_"))}
	if node.IsDraining {
		states = append(states, "draining")
	}
	if !node.IsReachable && !node.IsErased {
		states = append(states, "unreachable")
	}
	if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED && !node.IsErased {
		states = append(states, "not erased")
	}
	return strings.Join(states, ", ")
}

func newNodeDrainCommand(app *app) *cobra.Command {
	request := &pb.DrainNodeRequest{}
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move a node's leaderships away before it is stopped",
		Long: "Move a node's leaderships away before it is stopped. The drain lasts until the node restarts.\n" +
			"It is refused, with exit code 5, if a shard would have no quorum without the node.",
		Args: cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) (err error) {
			if request.NodeId, err = parseID[uint32]("NODE", arguments[0]); err != nil {
				return err
			}
			if _, err := callFleet(ctx, app, fleet.DrainNode, request); err != nil {
				return err
			}
			return app.printResult(request, func(writer io.Writer) {
				if request.Cancel {
					fmt.Fprintf(writer, "Node %d may lead shards again.\n", request.NodeId)
				} else {
					fmt.Fprintf(writer, "Node %d is drained and can be stopped.\n", request.NodeId)
				}
			})
		}),
	}
	command.Flags().BoolVar(&request.Force, "force", false, "drain even if stopping the node would cost a quorum")
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "end the drain")
	command.MarkFlagsMutuallyExclusive("force", "cancel")
	return command
}

func newNodeDecommissionCommand(app *app) *cobra.Command {
	var isCancel, isNoWait bool
	command := &cobra.Command{
		Use:   "decommission NODE...",
		Short: "Move all replicas off nodes, and remove the nodes for good",
		Long: "Move all replicas off nodes, and remove the nodes for good. A node is refused if the others\n" +
			"are too few or lack the space. The moves continue if this command is interrupted.",
		Args: cobra.MinimumNArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) (err error) {
			nodeIDs := make([]uint32, len(arguments))
			for index, argument := range arguments {
				if nodeIDs[index], err = parseID[uint32]("NODE", argument); err != nil {
					return err
				}
			}
			state := pb.NodeState_NODE_STATE_DECOMMISSIONING
			if isCancel {
				state = pb.NodeState_NODE_STATE_ACTIVE
			}
			for index, nodeID := range nodeIDs {
				if err := app.setNodeState(ctx, fleet, nodeID, state); err != nil && index > 0 {
					return fmt.Errorf("%w (the request for nodes %v stands)", err, nodeIDs[:index])
				} else if err != nil {
					return err
				}
			}
			if !isCancel && !isNoWait {
				if err := app.pollUntilDone(ctx, func() (string, error) { return app.checkDecommission(ctx, fleet, nodeIDs) }); err != nil {
					return err
				}
			}
			return app.printNodeList(ctx, fleet, func(node *pb.NodeInfo) bool { return slices.Contains(nodeIDs, node.Id) })
		}),
	}
	command.Flags().BoolVar(&isCancel, "cancel", false, "keep nodes whose decommission has not finished")
	command.Flags().BoolVar(&isNoWait, "no-wait", false, "return once the decommission has begun")
	return command
}

func (app *app) setNodeState(ctx context.Context, fleet pb.FleetClient, nodeID uint32, state pb.NodeState) error {
	return app.pollUntilDone(ctx, func() (string, error) {
		_, err := callFleet(ctx, app, fleet.SetNodeState, &pb.SetNodeStateRequest{NodeId: nodeID, State: state})
		return "", err
	})
}

// checkDecommission describes what remains of the decommission of nodeIDs, and what blocks it.
func (app *app) checkDecommission(ctx context.Context, fleet pb.FleetClient, nodeIDs []uint32) (string, error) {
	list, err := callFleet(ctx, app, fleet.ListNodes, &pb.ListNodesRequest{})
	if err != nil {
		return "", err
	}
	var replicaCount, pendingCount, unerasedCount int
	var receivers []*pb.NodeInfo
	var blocker string
	isReachable := map[uint32]bool{}
	for _, node := range list.Nodes {
		isReachable[node.Id] = node.IsReachable
		isActive := node.State == pb.NodeState_NODE_STATE_ACTIVE
		switch {
		case !slices.Contains(nodeIDs, node.Id):
			if isActive && node.IsReachable {
				receivers = append(receivers, node)
			}
		case isActive:
			return "", fmt.Errorf("the decommission of node %d was cancelled", node.Id)
		case node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING:
			replicaCount, pendingCount = replicaCount+int(node.ReplicaCount), pendingCount+1
		case !node.IsErased:
			if unerasedCount++; !node.IsReachable {
				blocker = fmt.Sprintf(" Blocked: node %d is unreachable; restart it, or destroy its disk and run 'tidemark node declare-destroyed'.", node.Id)
			}
		}
	}
	if pendingCount == 0 && unerasedCount == 0 {
		return "", nil
	} else if pendingCount == 0 {
		return fmt.Sprintf("Erasing the files of %s.%s", formatCount(unerasedCount, "node"), blocker), nil
	}
	shards, err := callFleet(ctx, app, fleet.ListShards, &pb.ListShardsRequest{})
	progress := fmt.Sprintf("%s left on %s.", formatCount(replicaCount, "replica"), formatCount(pendingCount, "node"))
	return progress + describeBlockedShard(shards.GetShards(), nodeIDs, isReachable, receivers), err
}

// describeBlockedShard names a shard that cannot leave nodeIDs, if there is one.
func describeBlockedShard(shards []*pb.ShardInfo, nodeIDs []uint32, isReachable map[uint32]bool, receivers []*pb.NodeInfo) string {
	for _, shard := range shards {
		descriptor := shard.Route.Shard
		voterIDs := listVoterIDs(descriptor)
		switch {
		case !slices.ContainsFunc(voterIDs, func(id uint32) bool { return slices.Contains(nodeIDs, id) }):
		case !descriptor.HasQuorum(func(id identity.ReplicaID) bool { return isReachable[uint32(id.GetNode())] }):
			return fmt.Sprintf(" Blocked: shard %d has no reachable majority among nodes %v.", descriptor.Id, voterIDs)
		case len(receivers) < len(voterIDs):
			return fmt.Sprintf(" Blocked: shard %d needs %d active nodes, and %d are reachable.", descriptor.Id, len(voterIDs), len(receivers))
		case !placement.IsChanging(descriptor):
			if fullIDs := listFullReceivers(shard, receivers); len(fullIDs) > 0 {
				return fmt.Sprintf(" Blocked: shard %d does not fit on nodes %v; free space or add a node.", descriptor.Id, fullIDs)
			}
		}
	}
	return ""
}

// listFullReceivers returns the receivers without a replica of shard, unless one of them has the space for it.
func listFullReceivers(shard *pb.ShardInfo, receivers []*pb.NodeInfo) (fullIDs []uint32) {
	for _, node := range receivers {
		if shard.Route.Shard.FindReplica(identity.NodeID(node.Id)) != nil {
			continue
		} else if node.DiskSpareBytes > shard.StoredBytes {
			return nil
		}
		fullIDs = append(fullIDs, node.Id)
	}
	return fullIDs
}

func newNodeDestroyedCommand(app *app) *cobra.Command {
	const warning = "Purges are then reported erased without this node, and its replicas are rebuilt at once.\n" +
		"Declare it only if the disk is wiped or physically destroyed. It cannot be undone."
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "declare-destroyed NODE",
		Short: "Declare that an unreachable node's disk no longer exists",
		Long:  "Declare that an unreachable node's disk no longer exists.\n" + warning,
		Args:  cobra.ExactArgs(1),
		RunE: app.runWithFleet(func(ctx context.Context, fleet pb.FleetClient, arguments []string) error {
			nodeID, err := parseID[uint32]("NODE", arguments[0])
			if err == nil && !isConfirmed {
				err = app.confirmAction(fmt.Sprintf("%s\nIs the disk of node %d destroyed?", warning, nodeID))
			}
			if err == nil {
				err = app.setNodeState(ctx, fleet, nodeID, pb.NodeState_NODE_STATE_DESTROYED)
			}
			if err != nil {
				return err
			}
			return app.printNodeList(ctx, fleet, func(node *pb.NodeInfo) bool { return node.Id == nodeID })
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	return command
}
