package cli

import (
	"context"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func init() { registerCommand(groupOps, newUpgradeCommand) }

// upgradeStatus compares the cluster version with what the nodes' binaries support.
type upgradeStatus struct {
	ClusterVersion uint32 `json:"cluster_version"`
	// SupportedVersion is the highest version that every node supports.
	SupportedVersion uint32 `json:"supported_version"`
	// LaggingNodeIDs are the nodes that support a lower version than some other node.
	LaggingNodeIDs []uint32 `json:"lagging_node_ids"`
}

func newUpgradeCommand(app *app) *cobra.Command {
	var isConfirmed bool
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version once every node runs the new release; this cannot be undone",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.finalizeUpgrade(command.Context(), isConfirmed)
		},
	}
	finalize.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	command := &cobra.Command{Use: "upgrade", Short: "Inspect and finalize a rolling upgrade"}
	command.AddCommand(finalize, &cobra.Command{
		Use:   "status",
		Short: "Show the cluster version, and the nodes that hold it back",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := app.getUpgradeStatus(command.Context())
			if err != nil {
				return err
			}
			return app.printResult(status, status.print)
		},
	})
	return command
}

func (app *app) getUpgradeStatus(ctx context.Context) (*upgradeStatus, error) {
	connection, err := app.connect()
	if err != nil {
		return nil, err
	}
	ctx, cancel := app.newRequestContext(ctx)
	defer cancel()
	response, err := pb.NewFleetClient(connection).ListNodes(ctx, &pb.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	status := &upgradeStatus{ClusterVersion: response.ClusterVersion, SupportedVersion: math.MaxUint32, LaggingNodeIDs: []uint32{}}
	var members []*pb.NodeInfo
	var highestVersion uint32
	for _, node := range response.Nodes {
		if node.State == pb.NodeState_NODE_STATE_ACTIVE || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
			members = append(members, node)
			highestVersion = max(highestVersion, node.MaxVersion)
			status.SupportedVersion = min(status.SupportedVersion, max(node.MaxVersion, status.ClusterVersion))
		}
	}
	for _, node := range members {
		if node.MaxVersion < highestVersion {
			status.LaggingNodeIDs = append(status.LaggingNodeIDs, node.Id)
		}
	}
	status.SupportedVersion = min(status.SupportedVersion, max(highestVersion, status.ClusterVersion))
	return status, nil
}

func (status *upgradeStatus) print(writer io.Writer) {
	printRow(writer, "Cluster version:", status.ClusterVersion)
	printRow(writer, "Every node supports:", status.SupportedVersion)
	if len(status.LaggingNodeIDs) > 0 {
		printRow(writer, "Nodes to upgrade:", status.LaggingNodeIDs)
	}
}

func (app *app) finalizeUpgrade(ctx context.Context, isConfirmed bool) error {
	status, err := app.getUpgradeStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.LaggingNodeIDs) > 0 {
		return fmt.Errorf("nodes %v still run an older release, so nothing was changed", status.LaggingNodeIDs)
	}
	if status.SupportedVersion > status.ClusterVersion {
		if !isConfirmed {
			question := fmt.Sprintf("At cluster version %d, no node can return to an older release. Finalize?", status.SupportedVersion)
			if err := app.confirmAction(question); err != nil {
				return err
			}
		}
		admin, err := app.connectAdmin()
		if err != nil {
			return err
		}
		ctx, cancel := app.newRequestContext(ctx)
		defer cancel()
		if _, err := admin.FinalizeVersion(ctx, &pb.FinalizeVersionRequest{Version: status.SupportedVersion}); err != nil {
			return err
		}
		status.ClusterVersion = status.SupportedVersion
	}
	return app.printResult(status, status.print)
}
