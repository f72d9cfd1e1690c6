package data

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/security"
)

// routeCursor is the content of GetRoutesResponse.Cursor. A node ignores a cursor of another size.
type routeCursor struct {
	ClusterID   uint64
	Scope       security.RouteScope
	Position    directory.FeedPosition
	NodesDigest uint64
}

// decodeRouteCursor returns the zero cursor if encoded has the wrong size.
func decodeRouteCursor(encoded []byte) (cursor routeCursor) {
	if len(encoded) == binary.Size(cursor) {
		_, _ = binary.Decode(encoded, binary.LittleEndian, &cursor) // It cannot fail.
	}
	return cursor
}

// addRoutes sets the routes, nodes and cursor of the response to a request of user. It runs on the loop.
func (server *Server) addRoutes(response *pb.GetRoutesResponse, request *pb.GetRoutesRequest, user string) {
	agent, span := server.Node.Directory, request.Span.GetKeySpan()
	previous := decodeRouteCursor(request.Cursor)
	next := routeCursor{ClusterID: response.ClusterId, Scope: security.UnlimitedScope, Position: agent.GetFeedPosition()}
	if server.Authorizer != nil {
		next.Scope = server.Node.Access.GetRouteScope(user)
	}
	// At sequence zero the caller may lack the founding records. A user without any span is told of no other node.
	isIncremental := request.Span == nil && previous.ClusterID == next.ClusterID && previous.Scope == next.Scope &&
		previous.Position.RecordSequence > 0 && next.Scope != security.EmptyScope
	var otherNodes []identity.NodeID
	if isIncremental {
		response.Routes, next.Position = agent.ListRouteChanges(previous.Position)
		otherNodes = agent.ListReplicaNodes()
	} else {
		response.Routes = server.Node.Routes.List(span)
	}
	if server.Authorizer != nil {
		// Whether span overlaps the hidden part of a shard would reveal that shard's bounds.
		response.Routes = slices.DeleteFunc(server.Node.Access.ClipRoutes(user, response.Routes),
			func(route *pb.Route) bool { return !route.Shard.GetKeySpan().Overlaps(span) })
	}
	server.addNodes(response, otherNodes)
	if request.Span != nil {
		return
	}
	next.NodesDigest = hashNodes(response.Nodes)
	if isIncremental && next.NodesDigest == previous.NodesDigest {
		response.Nodes = nil
	}
	response.Cursor, _ = binary.Append(nil, binary.LittleEndian, next) // It cannot fail.
}

// addNodes sets response.Nodes to the known addresses of this node, the replicas in response.Routes, and otherNodes.
func (server *Server) addNodes(response *pb.GetRoutesResponse, otherNodes []identity.NodeID) {
	isListed := make(map[identity.NodeID]bool, len(otherNodes))
	isListed[identity.NodeID(response.NodeId)] = true
	response.Nodes = []*pb.NodeAddress{{NodeId: response.NodeId, Address: server.AdvertiseAddress}}
	addNode := func(node identity.NodeID) {
		if isListed[node] {
			return
		}
		isListed[node] = true
		if address := server.Node.Directory.GetAddress(node); address != "" {
			response.Nodes = append(response.Nodes, &pb.NodeAddress{NodeId: uint32(node), Address: address})
		}
	}
	for _, route := range response.Routes {
		for _, replica := range route.Shard.Replicas {
			addNode(replica.GetNode())
		}
	}
	for _, node := range otherNodes {
		addNode(node)
	}
}

// hashNodes returns a digest that does not depend on the order of nodes.
func hashNodes(nodes []*pb.NodeAddress) (digest uint64) {
	var buffer []byte
	for _, node := range nodes {
		buffer = append(binary.LittleEndian.AppendUint32(buffer[:0], node.NodeId), node.Address...)
		digest += xxhash.Sum64(buffer)
	}
	return digest
}
