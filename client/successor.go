package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/routing"
)

// maxQueuedMismatchCount bounds Client.mismatchedAddresses. A dropped address is reported again by its next refusal.
const maxQueuedMismatchCount = 16

// reportMismatch has the client look for a successor at address, if err says that another cluster is there.
func (client *Client) reportMismatch(address string, err error) {
	if !recipient.IsClusterMismatch(err) {
		return
	}
	select {
	case client.mismatchedAddresses <- address:
	default:
	}
}

// watchSuccessors is the only goroutine that replaces the binding. It returns once the last binding has ended.
func (client *Client) watchSuccessors() {
	for current := client.binding.Load(); current.lifetime.Err() == nil; current = client.binding.Load() {
		select {
		case <-current.lifetime.Done():
		case address := <-client.mismatchedAddresses:
			client.followSuccessor(current, address)
		}
	}
}

// followSuccessor ends current if the cluster at address is its successor, or another successor of one of its predecessors.
func (client *Client) followSuccessor(current *binding, address string) {
	ctx, cancel := context.WithTimeout(client.lifetime, routing.AttemptTimeout)
	defer cancel()
	own, addresses := client.getAncestry(current), []string{address}
	ancestries := client.fetchAncestries(ctx, addresses)
	latest, conflict := own.SelectLatest(ancestries...)
	if latest.GetClusterID() == own.GetClusterID() {
		return
	}
	if conflict == nil { // Another address may have a second successor.
		addresses = append(addresses, client.listRouteAddresses()...)
		ancestries = append(ancestries, client.fetchAncestries(ctx, addresses[1:])...)
		latest, conflict = own.SelectLatest(ancestries...)
	}
	if conflict != nil {
		current.cancel(fmt.Errorf("%w: %s", ErrTwoSuccessors, conflict.Message))
		return
	}
	cause := fmt.Errorf("%w: cluster %d is the successor of cluster %d", ErrClusterReplaced, latest.GetClusterID(), own.GetClusterID())
	if client.options.StopsAtSuccessor {
		current.cancel(cause)
		return
	}
	replacedConnections := client.replaceBinding(latest)
	current.cancel(cause)
	for _, connection := range replacedConnections {
		connection.close()
	}
	index := slices.IndexFunc(ancestries, func(ancestry recipient.Ancestry) bool { return ancestry.Continues(latest) })
	_, _ = client.fetchRoutes(ctx, addresses[index], client.makeRefreshQuery()) // After a failure, nodes forward the calls until the next refresh.
}

// replaceBinding makes successor the cluster of new calls, and returns the previous connections. Nodes keep their IDs,
// but a successor's terms and generations can be lower than those of the cached routes.
func (client *Client) replaceBinding(successor recipient.Ancestry) map[identity.NodeID]*connection {
	client.routeMutex.Lock()
	defer client.routeMutex.Unlock()
	replaced := client.connections
	client.binding.Store(client.newBinding(successor))
	client.routes, client.connections = routing.NewCache(), map[identity.NodeID]*connection{}
	for node, connection := range replaced {
		client.connections[node] = newConnection(client, node, connection.address)
	}
	client.routeVersion.Add(1)
	client.monitor.needsRoutes.Store(true)
	return replaced
}

// fetchAncestries asks whichever cluster is at each of addresses.
func (client *Client) fetchAncestries(ctx context.Context, addresses []string) []recipient.Ancestry {
	return recipient.FetchAncestries(ctx, len(addresses), func(ctx context.Context, index int) (recipient.Ancestry, error) {
		channel, err := client.newChannel(addresses[index])
		if err != nil {
			return nil, err
		}
		defer channel.Close()
		return recipient.FetchAncestry(ctx, channel)
	})
}
