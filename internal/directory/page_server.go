package directory

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/service"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// maxPageWait is how long a request waits for the node to have something new.
const maxPageWait = time.Second

// pageServer relays the node's records and hints to its descendants in the feed's tree. Each has one request in flight.
type pageServer struct {
	*Directory
	pacer   service.Pacer
	waiting []*pageCall
}

type pageCall struct {
	request  *directorypb.PageRequest
	respond  func(*directorypb.Feed)
	deadline time.Duration
}

func (server *pageServer) handleRequest(_ identity.NodeID, request *directorypb.PageRequest, respond func(*directorypb.Feed)) {
	loop := server.options.Loop
	call := &pageCall{request: request, respond: respond, deadline: loop.GetMonotonicTime() + maxPageWait}
	server.serveCall(call, func() {
		loop.Schedule(maxPageWait, func() {
			if index := slices.Index(server.waiting, call); index >= 0 {
				server.waiting = slices.Delete(server.waiting, index, index+1)
				respond(&directorypb.Feed{})
			}
		})
		if !server.fetcher.isInFlight {
			server.reporter.requestReport()
		}
	})
}

// serveCall answers call in its turn, or makes it wait and runs onWait.
func (server *pageServer) serveCall(call *pageCall, onWait func()) {
	server.pacer.Submit(func() int {
		page, cost := server.makePage(call.request)
		if isEmptyPage(page) && server.options.Loop.GetMonotonicTime() < call.deadline {
			server.waiting = append(server.waiting, call)
			onWait()
			return 0
		}
		server.stats.ServedPageCount++
		call.respond(page)
		return service.FeedCost + cost
	})
}

// makePage gives the hints up to half of a page, so that neither they nor the records wait for the other.
func (server *pageServer) makePage(request *directorypb.PageRequest) (page *directorypb.Feed, cost int) {
	page = &directorypb.Feed{}
	// The feeds before that version have no horizon, so an earlier cluster record could complete a copy that lacks records.
	if cluster := server.catalog.GetCluster(); cluster != nil && !version.RouteTree.IsEnabled(cluster.Version) {
		return page, 0
	}
	maxCost := server.options.Tuning.FeedPageCost
	cost = server.leaderLog.FillPage(page, request, server.feed.completeHints, max(maxCost/2, 1))
	return page, cost + server.catalog.FillPage(page, request, max(maxCost-cost, 1))
}

func (server *pageServer) serveWaitingRequests() {
	calls := server.waiting
	server.waiting = nil
	for _, call := range calls {
		server.serveCall(call, func() {})
	}
}
