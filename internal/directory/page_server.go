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
	request *directorypb.PageRequest
	respond func(*directorypb.Feed)
	// hasWaited is set once a timer will set isExpired.
	hasWaited, isExpired bool
	// hasAdvanced is set if the node is fetching pages itself, and has received some during the wait.
	hasAdvanced bool
}

func (server *pageServer) handleRequest(_ identity.NodeID, request *directorypb.PageRequest, respond func(*directorypb.Feed)) {
	server.serveCall(&pageCall{request: request, respond: respond})
}

// serveCall answers call in its turn, unless it must wait.
func (server *pageServer) serveCall(call *pageCall) {
	server.pacer.Submit(func() int {
		page, cost := server.makePage(call.request)
		if isEmptyPage(page) && !call.isExpired {
			server.holdCall(call)
			return 0
		}
		page.HasMore = isEmptyPage(page) && call.hasAdvanced
		server.stats.ServedPageCount++
		call.respond(page)
		return service.FeedCost + cost
	})
}

func (server *pageServer) holdCall(call *pageCall) {
	if server.waiting = append(server.waiting, call); call.hasWaited {
		return
	}
	call.hasWaited = true
	startCount := server.stats.ReceivedRecordCount + server.stats.ReceivedHintCount
	server.options.Loop.Schedule(maxPageWait, func() {
		call.isExpired = true
		call.hasAdvanced = server.fetcher.isInFlight && server.stats.ReceivedRecordCount+server.stats.ReceivedHintCount > startCount
		if index := slices.Index(server.waiting, call); index >= 0 {
			server.waiting = slices.Delete(server.waiting, index, index+1)
			server.serveCall(call)
		}
	})
	if !server.fetcher.isInFlight {
		server.reporter.requestReport()
	}
}

// makePage gives the hints up to half of a page, so that neither they nor the records wait for the other.
func (server *pageServer) makePage(request *directorypb.PageRequest) (page *directorypb.Feed, cost int) {
	page = &directorypb.Feed{}
	// The feeds before that version have no horizon, so an earlier cluster record could complete a copy that lacks records.
	if cluster := server.catalog.GetCluster(); cluster != nil && !version.RouteTree.IsEnabled(cluster.Version) {
		return page, 0
	}
	maxCost := server.options.Tuning.FeedPageCost
	cost = server.leaderLog.FillPage(page, request, max(maxCost/2, 1))
	return page, cost + server.catalog.FillPage(page, request, max(maxCost-cost, 1))
}

func (server *pageServer) serveWaitingRequests() {
	calls := server.waiting
	server.waiting = nil
	for _, call := range calls {
		server.serveCall(call)
	}
}
