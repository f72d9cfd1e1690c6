package directory

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
)

const (
	// maxQueuedLookupCount bounds the queue. The retry of a request repeats a lookup that was dropped.
	maxQueuedLookupCount = 64
	// futileLookupDelay is how long a lookup that has not changed its key's route prevents another for that route.
	futileLookupDelay = 200 * time.Millisecond
)

// routeFinder asks the service for the routes that requests have shown to be stale, so that they do not wait for the feed.
// It makes one lookup at a time.
type routeFinder struct {
	*Directory
	// queue starts with the lookup in progress.
	queue []routeLookup
	// futileRoutes holds the routes that the service has confirmed within futileLookupDelay.
	futileRoutes map[*pb.Route]bool
}

// routeLookup is obsolete once key no longer has staleRoute, which may be nil.
type routeLookup struct {
	key        []byte
	staleRoute *pb.Route
}

// LookUpRoute starts to replace the node's route of a data key, which a request has shown to be stale or missing.
func (directory *Directory) LookUpRoute(key []byte) {
	finder, route := directory.finder, directory.options.Routes.Find(key)
	isQueued := func(lookup routeLookup) bool { return bytes.Equal(lookup.key, key) }
	if finder.futileRoutes[route] || len(finder.queue) >= maxQueuedLookupCount || slices.ContainsFunc(finder.queue, isQueued) {
		return
	}
	if finder.queue = append(finder.queue, routeLookup{slices.Clone(key), route}); len(finder.queue) == 1 {
		finder.sendLookup()
	}
}

func (finder *routeFinder) sendLookup() {
	options, lookup := &finder.options, finder.queue[0]
	finder.stats.RouteLookupCount++
	request := &directorypb.ServiceRequest{LookUpRoutes: &directorypb.RouteLookup{Key: lookup.key}}
	finder.callService(request, summaryTimeout, func(response *directorypb.ServiceResponse) {
		options.Routes.UpdateAll(response.Routes)
		if options.Routes.Find(lookup.key) == lookup.staleRoute {
			finder.futileRoutes[lookup.staleRoute] = true
			options.Loop.Schedule(futileLookupDelay, func() { delete(finder.futileRoutes, lookup.staleRoute) })
		}
		finder.queue = slices.DeleteFunc(finder.queue, func(queued routeLookup) bool {
			return finder.futileRoutes[queued.staleRoute] || options.Routes.Find(queued.key) != queued.staleRoute
		})
		if len(finder.queue) > 0 {
			finder.sendLookup()
		}
	})
}
