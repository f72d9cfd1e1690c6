package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// fixedFleet lists one node.
type fixedFleet struct {
	pb.FleetClient
	node *pb.NodeInfo
}

func (fleet fixedFleet) ListNodes(context.Context, *pb.ListNodesRequest, ...grpc.CallOption) (*pb.ListNodesResponse, error) {
	return &pb.ListNodesResponse{Nodes: []*pb.NodeInfo{fleet.node}}, nil
}

func TestDecommissionWaitsForAnUnreachableNodeThatIsNotErased(t *testing.T) {
	fleet := fixedFleet{node: &pb.NodeInfo{Id: 3, State: pb.NodeState_NODE_STATE_DECOMMISSIONED}}
	progress, err := new(app).checkDecommission(t.Context(), fleet, []uint32{3})
	require.NoError(t, err)
	require.Contains(t, progress, "node 3 is unreachable")

	fleet.node.IsErased = true
	progress, err = new(app).checkDecommission(t.Context(), fleet, []uint32{3})
	require.NoError(t, err)
	require.Empty(t, progress)
}
