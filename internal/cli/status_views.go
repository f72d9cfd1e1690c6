package cli

import (
	"context"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func countAnsweringNodes(cluster *pb.ClusterStatus) (count int) {
	for _, node := range cluster.GetNodes() {
		if node.Error == "" {
			count++
		}
	}
	return count
}

// findWidestView returns the status from the endpoint that reaches the most nodes, if first shows an outage that a
// partition of its own node can explain. Endpoints that fail are ignored.
func (connection *failoverConnection) findWidestView(ctx context.Context, first *pb.ClusterStatus) *pb.ClusterStatus {
	if len(connection.endpoints) == 1 || first.IsFullyAvailable() || countAnsweringNodes(first) == len(first.Nodes) {
		return first
	}
	ctx, err := connection.attachCluster(ctx)
	if err != nil {
		return first
	}
	views := make([]*pb.ClusterStatus, len(connection.endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range connection.endpoints {
		calls.Go(func() {
			probeContext, cancel := context.WithTimeout(ctx, directoryProbeTimeout)
			defer cancel()
			if probeNode(probeContext, endpoint) == nil {
				views[index], _ = pb.NewAdminClient(endpoint).GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
			}
		})
	}
	calls.Wait()
	widest := first
	for _, view := range views {
		if countAnsweringNodes(view) > countAnsweringNodes(widest) {
			widest = view
		}
	}
	return widest
}
