package data

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/server/backend"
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

// routeQuery is one call of GetRoutes. The loop takes snapshots for it, and the call's goroutine lists the routes.
type routeQuery struct {
	request        *pb.GetRoutesRequest
	user           string
	previous, next routeCursor
	routes         *routing.Cache
	// changes is nil unless the request has a usable cursor.
	changes *directory.RouteChanges
	// clipRoutes is Policy.ClipRoutes for user. It is nil without authorization.
	clipRoutes func([]*pb.Route) []*pb.Route
}

// snapshotRoutes runs on the loop.
func (server *Server) snapshotRoutes(query *routeQuery, clusterID uint64) {
	agent, previous := server.Node.Directory, decodeRouteCursor(query.request.Cursor)
	next := routeCursor{ClusterID: clusterID, Scope: security.UnlimitedScope, Position: agent.GetFeedPosition()}
	if server.Authorizer != nil {
		next.Scope = server.Node.Access.GetRouteScope(query.user)
		query.clipRoutes = func(routes []*pb.Route) []*pb.Route { return server.Node.Access.ClipRoutes(query.user, routes) }
	}
	// At sequence zero the caller may lack the founding records. A user without any span is told of no other node.
	if query.request.Span == nil && previous.ClusterID == next.ClusterID && previous.Scope == next.Scope &&
		previous.Position.RecordSequence > 0 && next.Scope != security.EmptyScope {
		query.changes = agent.SnapshotRouteChanges(previous.Position)
		next.Position = query.changes.NextPosition
	}
	query.previous, query.next, query.routes = previous, next, server.Node.Routes.Clone()
}

// addRoutes sets the routes, nodes and cursor of response.
func (server *Server) addRoutes(ctx context.Context, response *pb.GetRoutesResponse, query *routeQuery) (err error) {
	response.Routes, response.IsPartial = query.listRoutes()
	nodes, isListed := []identity.NodeID{}, map[identity.NodeID]bool{identity.NodeID(response.NodeId): true}
	addNode := func(node identity.NodeID) {
		if !isListed[node] {
			isListed[node], nodes = true, append(nodes, node)
		}
	}
	for _, route := range response.Routes {
		for _, replica := range route.Shard.Replicas {
			addNode(replica.GetNode())
		}
	}
	response.Nodes, err = backend.ReadOnLoop(ctx, server.Loop, func() []*pb.NodeAddress {
		if query.changes != nil || response.IsPartial {
			for _, node := range server.Node.Directory.ListReplicaNodes() {
				addNode(node)
			}
		}
		return server.listAddresses(response.NodeId, nodes)
	})
	if err != nil || query.request.Span != nil {
		return err
	}
	query.next.NodesDigest = hashNodes(response.Nodes)
	if query.changes != nil && query.next.NodesDigest == query.previous.NodesDigest {
		response.Nodes = nil
	}
	response.Cursor, _ = binary.Append(nil, binary.LittleEndian, query.next) // It cannot fail.
	return nil
}

// listAddresses returns the address of this node, and those of otherNodes that are known. It runs on the loop.
func (server *Server) listAddresses(ownID uint32, otherNodes []identity.NodeID) []*pb.NodeAddress {
	getZone := func(node identity.NodeID) string { return server.Node.Directory.GetNode(node).GetZone() }
	addresses := []*pb.NodeAddress{{NodeId: ownID, Address: server.AdvertiseAddress, Zone: getZone(identity.NodeID(ownID))}}
	for _, node := range otherNodes {
		if address := server.Node.Directory.GetAddress(node); address != "" {
			addresses = append(addresses, &pb.NodeAddress{NodeId: uint32(node), Address: address, Zone: getZone(node)})
		}
	}
	return addresses
}

// listRoutes counts only the routes that the user sees. Otherwise the limit would reveal the bounds of the other shards.
func (query *routeQuery) listRoutes() (routes []*pb.Route, isPartial bool) {
	request, span, maxCount := query.request, query.request.Span.GetKeySpan(), int(query.request.MaxRouteCount)
	if query.changes != nil {
		if changed, isComplete := query.changes.ListRoutes(query.routes); isComplete {
			return query.keepVisible(changed), false
		}
	}
	switch {
	case maxCount == 0:
		return query.keepVisible(query.routes.List(span)), false
	case request.Span != nil:
		return query.listRoutesNear(request.NearKey, maxCount), false
	}
	if routes = query.takeVisible(query.routes.IterateSegments(span), maxCount+1); len(routes) > maxCount {
		return nil, true
	}
	return routes, false
}

// listRoutesNear returns at most maxCount routes of the request's span, half of them before key if there are so many.
func (query *routeQuery) listRoutesNear(key []byte, maxCount int) (routes []*pb.Route) {
	span, middle := query.request.Span.GetKeySpan(), query.routes.FindSegment(key).Span.Start
	if before := span.Intersect(keyspan.Span{End: middle}); len(middle) > 0 && !before.IsEmpty() {
		routes = query.takeVisible(query.routes.IterateSegmentsBackward(before), maxCount)
		slices.Reverse(routes)
	}
	if after := span.Intersect(keyspan.Span{Start: middle}); !after.IsEmpty() {
		routes = append(routes, query.takeVisible(query.routes.IterateSegments(after), maxCount+1)...)
	}
	index := sort.Search(len(routes), func(index int) bool { return routes[index].Shard.GetKeySpan().EndsAfter(key) })
	first := max(min(index-maxCount/2, len(routes)-maxCount), 0)
	return routes[first:min(first+maxCount, len(routes))]
}

// takeVisible returns the first count visible routes of segments.
func (query *routeQuery) takeVisible(segments iter.Seq[routing.Segment], count int) (routes []*pb.Route) {
	for segment := range segments {
		if segment.Route == nil {
			continue
		}
		if routes = append(routes, query.keepVisible([]*pb.Route{segment.Route})...); len(routes) >= count {
			break
		}
	}
	return routes
}

func (query *routeQuery) keepVisible(routes []*pb.Route) []*pb.Route {
	if query.clipRoutes == nil {
		return routes
	}
	// Whether the span overlaps the hidden part of a shard would reveal that shard's bounds.
	span := query.request.Span.GetKeySpan()
	return slices.DeleteFunc(query.clipRoutes(routes), func(route *pb.Route) bool { return !route.Shard.GetKeySpan().Overlaps(span) })
}

// hashNodes returns a digest that does not depend on the order of nodes.
func hashNodes(nodes []*pb.NodeAddress) (digest uint64) {
	var buffer []byte
	for _, node := range nodes {
		buffer = append(binary.LittleEndian.AppendUint32(buffer[:0], node.NodeId), node.Address...)
		digest += xxhash.Sum64(append(buffer, node.Zone...))
	}
	return digest
}
