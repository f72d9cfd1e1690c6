package server

import (
	"context"
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
)

func (server *Server) makeAddressChecker(ctx context.Context) directory.AddressChecker {
	return func(node identity.NodeID, address string, done func(error)) {
		go func() {
			result := server.probeAddresses(ctx, []string{address}, &pb.ProbeRequest{})[0]
			actualNode, actualCluster, err := identity.NodeID(result.response.GetNodeId()), result.response.GetClusterId(), result.err
			if err == nil && (actualNode != node || identity.ClusterID(actualCluster) != server.identity.Load().ClusterID) {
				err = fmt.Errorf("node %d of cluster %016x answers there", actualNode, actualCluster)
			}
			server.loop.Post(func() { done(err) })
		}()
	}
}
