package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/version"
)

const (
	// endpointDelay is how long GetRoutes waits for one address before it also tries the next.
	endpointDelay = 100 * time.Millisecond
	// listingDelay replaces it for a listing of all routes of a large cluster, which takes long at any address.
	listingDelay = 2 * time.Second
	// maxRouteAddresses limits the addresses that GetRoutes tries, besides Options.Endpoints.
	maxRouteAddresses = 8
)

// routeCursor describes a response that the client has merged. A request with it gets only the changes since, from any node.
type routeCursor struct {
	encoded []byte
	nodes   []*pb.NodeAddress
}

// GetRoutes returns one node's view of all shards and nodes, and updates the client's own view.
// The client does so by itself when it needs to.
func (client *Client) GetRoutes(ctx context.Context) (*pb.GetRoutesResponse, error) {
	delay := endpointDelay
	if client.lookups.isEnabled.Load() {
		delay = listingDelay
	}
	return client.fetchRoutesFromAnyNode(ctx, routeQuery{}, delay)
}

// routeQuery has the fields of a GetRoutesRequest. The zero value asks for all routes.
type routeQuery struct {
	cursor        *routeCursor
	maxRouteCount int
	span          *pb.Span
	nearKey       []byte
}

// makeRefreshQuery asks for what the client's view lacks, unless that is all routes of a large cluster.
func (client *Client) makeRefreshQuery() routeQuery {
	return routeQuery{cursor: client.binding.Load().routeCursor.Load(), maxRouteCount: listingFactor * client.options.maxRouteCount}
}

// fetchRouteChanges updates the client's view. After a failure the view stays as it is.
func (client *Client) fetchRouteChanges(ctx context.Context) error {
	_, err := client.fetchRoutesFromAnyNode(ctx, client.makeRefreshQuery(), endpointDelay)
	return err
}

// fetchClusterVersion returns the version that one node knows.
func (client *Client) fetchClusterVersion(ctx context.Context) (uint32, error) {
	response, err := client.fetchRoutesFromAnyNode(ctx, routeQuery{span: pb.NewSpan(keyspan.FromKey([]byte{0}))}, endpointDelay)
	return response.GetClusterVersion(), err
}

// fetchRoutesFromAnyNode returns the first result of fetchRoutes that is not an error. It adds an address after each delay.
func (client *Client) fetchRoutesFromAnyNode(ctx context.Context, query routeQuery, delay time.Duration) (*pb.GetRoutesResponse, error) {
	ctx, cancel := client.limitContext(ctx)
	defer cancel()
	type reply struct {
		response *pb.GetRoutesResponse
		err      error
	}
	addresses := client.listRouteAddresses()
	replies := make(chan reply, len(addresses))
	var failures []error
	for startedCount := 0; len(failures) < len(addresses); {
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			go func() {
				response, err := client.fetchRoutes(ctx, address, query)
				replies <- reply{response, err}
			}()
		}
		select {
		case reply := <-replies:
			if reply.err == nil {
				return reply.response, nil
			}
			failures = append(failures, reply.err)
		case <-time.After(delay):
		}
	}
	failure := newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no endpoint returned routes: %v", errors.Join(failures...))
	if slices.ContainsFunc(failures, isDenied) {
		failure.Code = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	} else if slices.ContainsFunc(failures, func(err error) bool { return pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT }) {
		failure.Code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT // A node has an earlier API version.
	}
	failure.cause = client.getEndCause(ctx)
	return nil, failure
}

// listRouteAddresses returns the endpoints and some known nodes, in random order. In a large cluster one of the latter comes first,
// because all clients have the same endpoints.
func (client *Client) listRouteAddresses() []string {
	addresses := slices.Clone(client.options.Endpoints)
	var upConnections, downConnections []*connection
	for _, connection := range client.listNodeConnections() {
		if connection.isUp() {
			upConnections = append(upConnections, connection)
		} else {
			downConnections = append(downConnections, connection)
		}
	}
	connections := slices.Concat(upConnections, downConnections)
	for _, connection := range connections[:min(len(connections), maxRouteAddresses)] {
		if !slices.Contains(addresses, connection.address) {
			addresses = append(addresses, connection.address)
		}
	}
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	if client.lookups.isEnabled.Load() && len(upConnections) > 0 {
		first := upConnections[rand.IntN(len(upConnections))].address
		addresses = slices.Insert(slices.DeleteFunc(addresses, func(address string) bool { return address == first }), 0, first)
	}
	return addresses
}

// fetchRoutes merges and returns the answer to query.
func (client *Client) fetchRoutes(ctx context.Context, address string, query routeQuery) (*pb.GetRoutesResponse, error) {
	cursor := cmp.Or(query.cursor, &routeCursor{})
	request := &pb.GetRoutesRequest{Cursor: cursor.encoded, MaxRouteCount: uint32(query.maxRouteCount), Span: query.span, NearKey: query.nearKey}
	response, _, err := callAddress(ctx, client, []string{address}, func(ctx context.Context, channel *grpc.ClientConn) (*pb.GetRoutesResponse, error) {
		return pb.NewKeyValueClient(channel).GetRoutes(ctx, request)
	})
	if err == nil {
		err = response.CheckAPIVersion()
	}
	if err == nil {
		if len(response.Nodes) == 0 {
			response.Nodes = cursor.nodes
		}
		err = client.installRoutes(response, address, query.span == nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return response, nil
}

// installRoutes merges the response that address sent. A known node keeps its address until it is
// down: a node behind a proxy is reachable only at its endpoint, and the sender's view may be old.
// isComplete tells that the response names every node with a replica, and has a cursor.
func (client *Client) installRoutes(response *pb.GetRoutesResponse, address string, isComplete bool) error {
	var removed []*connection
	defer func() {
		for _, connection := range removed {
			connection.close()
		}
	}()
	client.routeMutex.Lock()
	defer client.routeMutex.Unlock()
	current := client.binding.Load()
	expected := recipient.Identity{ClusterID: current.ancestry.GetClusterID()}
	if failure := expected.Check(recipient.Identity{ClusterID: identity.ClusterID(response.ClusterId)}); failure != nil {
		return failure
	}
	current.ancestry = recipient.ReadAncestry(response)
	if response.ClusterVersion >= version.BaselineClusterVersion {
		client.hasBaselineVersion.Store(true)
	}
	addresses := map[identity.NodeID]string{}
	cursor := &routeCursor{encoded: slices.Clone(response.Cursor)} // The caller of GetRoutes owns response.
	for _, node := range response.Nodes {
		cursor.nodes = append(cursor.nodes, &pb.NodeAddress{NodeId: node.NodeId, Address: node.Address, Zone: node.Zone})
		if client.options.Zone != "" {
			client.isInZone[identity.NodeID(node.NodeId)] = node.Zone == client.options.Zone
		}
		addresses[identity.NodeID(node.NodeId)] = node.Address
	}
	if _, isShared := current.sharedAddresses.Load(address); !isShared {
		addresses[identity.NodeID(response.NodeId)] = address
	}
	maps.DeleteFunc(client.connections, func(node identity.NodeID, connection *connection) bool {
		current, isListed := addresses[node]
		hasMoved, hasLeft := isListed && current != connection.address, !isListed && isComplete
		isRemoved := (hasMoved || hasLeft) && !connection.isUp() || hasLeft && (connection.isUnused() || connection.isBypassed.Load())
		if isRemoved {
			removed = append(removed, connection)
		}
		return isRemoved
	})
	for node, address := range addresses {
		if node != 0 && client.connections[node] == nil {
			client.connections[node] = newConnection(client, node, address)
		}
	}
	client.mergeRoutes(response.Routes)
	if isComplete {
		current.routeCursor.Store(cursor)
	}
	if response.IsPartial {
		client.lookups.isEnabled.Store(true)
	}
	return nil
}

// updateRoutes merges the routes that an error from the cluster of source carries.
func (client *Client) updateRoutes(source *binding, routes []*pb.Route) {
	if len(routes) == 0 {
		return
	}
	// The cache must not retain the response's buffer.
	for _, route := range routes {
		route.Shard = proto.CloneOf(route.Shard)
	}
	client.routeMutex.Lock()
	defer client.routeMutex.Unlock()
	if source == client.binding.Load() {
		client.mergeRoutes(routes)
	}
}

// mergeRoutes updates the cache. The caller holds routeMutex for writing.
func (client *Client) mergeRoutes(routes []*pb.Route) {
	for _, route := range routes {
		previous := client.routes.Find(route.GetShard().GetStart())
		if !client.routes.Update(route) {
			continue
		}
		client.routeVersion.Add(1)
		notifyChannel(client.monitor.wake)
		switch leader := client.connections[identity.NodeID(route.LeaderNodeId)]; {
		case leader == nil:
		case !leader.isUp(): // A restarted node leads again sooner than a backoff ends.
			notifyChannel(leader.reconnect)
		case route.Term > previous.GetTerm():
			leader.hasNewLeadership.Store(true)
		}
	}
}

// findEdge returns the part of a non-empty span in the first shard that a scan reads.
func (client *Client) findEdge(span keyspan.Span, reverse bool) keyspan.Span {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return client.routes.FindEdge(span, reverse).Span
}

func (client *Client) listNodeConnections() []*connection {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return slices.Collect(maps.Values(client.connections))
}
