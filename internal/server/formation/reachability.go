package formation

import (
	"context"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
)

// MakeAddressChecker returns a checker that probes an address, and compares the node and cluster IDs in the response.
func (server *Server) MakeAddressChecker(ctx context.Context) directory.AddressChecker {
	return func(node identity.NodeID, address string, done func(error)) {
		go func() {
			result := server.probeAddresses(ctx, []string{address}, &pb.ProbeRequest{})[0]
			actualNode, actualCluster, err := identity.NodeID(result.response.GetNodeId()), result.response.GetClusterId(), result.err
			if err == nil && (actualNode != node || identity.ClusterID(actualCluster) != server.identity.Load().ClusterID) {
				err = fmt.Errorf("node %d of cluster %016x answers there", actualNode, actualCluster)
			}
			server.Loop.Post(func() { done(err) })
		}()
	}
}
