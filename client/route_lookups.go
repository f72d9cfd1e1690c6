package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// defaultMaxRouteCount is the most routes of one lookup, about 100 KB.
	defaultMaxRouteCount = 1024
	// A client starts with all routes if they would take at most listingFactor lookups. Those would compete with its first calls.
	listingFactor = 4
	// The first lookup asks for firstRouteCount routes, which is enough for a brief client. Each quadruples that.
	firstRouteCount = 64
	// After serialLookupCount lookups, lookupWorkerCount run at once. In a cluster that needs fewer, they would fetch the same routes.
	serialLookupCount, lookupWorkerCount = 8, 4
	// backgroundLookupDelay replaces endpointDelay, because no call waits. A busy process would otherwise open ever more connections.
	backgroundLookupDelay = time.Second
	// maxQueuedLookupCount bounds the queue. The next call for its key repeats a lookup that was dropped.
	maxQueuedLookupCount = 64
)

// routeLookups fetches the routes of a large cluster as calls need them. No call waits for that:
// any node forwards a call without a route.
type routeLookups struct {
	// isEnabled is set once a node has omitted the routes because they are too many.
	isEnabled atomic.Bool
	queue     chan routeLookup
	// fetchCount is the number of lookups that were sent.
	fetchCount atomic.Uint64
	// gateway is the node that last forwarded a call without a route. A new one for each call would connect all pairs of nodes.
	gateway atomic.Uint32
}

// routeLookup is obsolete once key no longer has staleRoute, which is nil for a key without a route.
type routeLookup struct {
	key        []byte
	staleRoute *pb.Route
}

// addLookup never blocks, and does not retain key.
func (lookups *routeLookups) addLookup(key []byte, staleRoute *pb.Route) {
	if lookups.isEnabled.Load() && len(lookups.queue) < cap(lookups.queue) {
		select {
		case lookups.queue <- routeLookup{slices.Clone(key), staleRoute}:
		default:
		}
	}
}

// runLookups pauses after each lookup that has not helped, as for a key that the user may not see.
// It starts extraWorkerCount further workers once they pay.
func (client *Client) runLookups(extraWorkerCount int) {
	for {
		for ; extraWorkerCount > 0 && client.lookups.fetchCount.Load() >= serialLookupCount; extraWorkerCount-- {
			client.goroutines.Go(func() { client.runLookups(0) })
		}
		select {
		case <-client.lifetime.Done():
			return
		case lookup := <-client.lookups.queue:
			if client.lookUpRoutes(client.lifetime, lookup, backgroundLookupDelay) {
				continue
			}
		}
		select {
		case <-client.lifetime.Done():
		case <-time.After(routing.AddJitter(routing.MaxBackoff, rand.Float64())):
		}
	}
}

// lookUpRoutes fetches the routes around the key of lookup, unless that is obsolete. It reports whether it is obsolete afterwards.
// It asks a further node after each delay.
func (client *Client) lookUpRoutes(ctx context.Context, lookup routeLookup, delay time.Duration) bool {
	segment := client.findKeySegment(lookup.key)
	if segment.Route != lookup.staleRoute {
		return true
	}
	if segment.Route != nil { // Its neighbors are likely to be stale too.
		segment.Span = keyspan.Span{}
	}
	ctx, cancel := context.WithTimeout(ctx, routing.AttemptTimeout)
	defer cancel()
	const maxDoublingCount = 16
	routeCount := min(firstRouteCount<<min(2*(client.lookups.fetchCount.Add(1)-1), maxDoublingCount), client.options.maxRouteCount)
	query := routeQuery{span: pb.NewSpan(segment.Span), nearKey: lookup.key, maxRouteCount: routeCount}
	_, err := client.fetchRoutesFromAnyNode(ctx, query, delay)
	return err == nil && client.findKeySegment(lookup.key).Route != lookup.staleRoute
}

func (client *Client) findKeySegment(key []byte) routing.Segment {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	return client.routes.FindSegment(key)
}

// newSegmentFinder returns findKeySegment for an operation that divides its work by shard. That waits for a missing route, until one lookup has failed.
func (client *Client) newSegmentFinder(ctx context.Context) func(key []byte) routing.Segment {
	looksUp := client.lookups.isEnabled.Load()
	return func(key []byte) routing.Segment {
		looksUp = looksUp && client.lookUpRoutes(ctx, routeLookup{key: key}, endpointDelay)
		return client.findKeySegment(key)
	}
}
