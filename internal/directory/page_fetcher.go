package directory

import (
	"maps"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/rpc"
)

const (
	pageTimeout = 2 * maxPageWait
	// sourceRetryDelay is how long a source is skipped after it has failed, or has had nothing new.
	sourceRetryDelay = 5 * time.Second
)

var pageMethod = rpc.NewMethod[directorypb.PageRequest, directorypb.Feed](35)

// pageFetcher gets the records and hints that the service's feed has omitted from the node's ancestors in the feed's tree,
// one page at a time. See journal/route-tree.md.
type pageFetcher struct {
	*Directory
	// sources is empty unless the last feed has named some.
	sources []*pb.NodeAddress
	// lastSequence and lastHints were the service's at that feed.
	lastSequence uint64
	lastHints    catalog.HintPosition
	retryTimes   map[identity.NodeID]time.Duration
	// lastPage came from lastSource.
	lastPage   *directorypb.Feed
	lastSource identity.NodeID
	isInFlight bool
}

func (fetcher *pageFetcher) followFeed(feed *directorypb.Feed) {
	if feed.HasMore { // The service sends the pages, until a source may be tried again.
		return
	}
	fetcher.sources, fetcher.lastSequence = feed.Sources, feed.LastSequence
	fetcher.lastHints = catalog.HintPosition{ServiceID: feed.ServiceId, Sequence: feed.LastHintSequence}
	fetcher.fetchPage()
}

// selectSource returns the first source that has not failed lately, or nil.
func (fetcher *pageFetcher) selectSource() *pb.NodeAddress {
	now := fetcher.options.Loop.GetMonotonicTime()
	maps.DeleteFunc(fetcher.retryTimes, func(_ identity.NodeID, retryTime time.Duration) bool { return retryTime <= now })
	for _, source := range fetcher.sources {
		if _, hasFailed := fetcher.retryTimes[identity.NodeID(source.NodeId)]; !hasFailed {
			return source
		}
	}
	return nil
}

func (fetcher *pageFetcher) hasLostSources() bool {
	return len(fetcher.sources) > 0 && fetcher.selectSource() == nil
}

func (fetcher *pageFetcher) fetchPage() {
	isBehind := !fetcher.hasSequence(fetcher.lastSequence) || fetcher.feed.completeHints.IsBefore(fetcher.lastHints)
	if fetcher.isInFlight || len(fetcher.sources) == 0 || !isBehind {
		return
	}
	source := fetcher.selectSource()
	if source == nil {
		fetcher.reporter.requestReport()
		return
	}
	options, node := &fetcher.options, identity.NodeID(source.NodeId)
	fetcher.publishAddress(&directorypb.NodeRecord{Id: source.NodeId, Address: source.Address})
	fetcher.isInFlight = true
	pageMethod.Call(options.Endpoint, node, fetcher.makeRequest(node), pageTimeout, func(page *directorypb.Feed, err error) {
		if err != nil || isEmptyPage(page) || !fetcher.feed.readPage(page) {
			fetcher.retryTimes[node] = options.Loop.GetMonotonicTime() + sourceRetryDelay
		}
		fetcher.isInFlight, fetcher.lastPage, fetcher.lastSource = false, page, node
		fetcher.fetchPage()
	})
}

func (fetcher *pageFetcher) makeRequest(source identity.NodeID) *directorypb.PageRequest {
	request := &directorypb.PageRequest{
		RecordSequence: fetcher.catalog.GetSequence(), SettingSequence: fetcher.catalog.GetSettingSequence(),
		ServiceId: fetcher.leaderLog.GetPosition().ServiceID,
	}
	if reader := fetcher.feed; reader.hasEarlierHints {
		request.HintServiceId, request.HintSequence = reader.completeHints.ServiceID, reader.completeHints.Sequence
	}
	if source == fetcher.lastSource && fetcher.lastPage.GetServiceId() == request.ServiceId {
		request.HintCursor = fetcher.lastPage.GetHintCursor()
	}
	return request
}

func isEmptyPage(page *directorypb.Feed) bool {
	return len(page.Settings)+len(page.Records) == 0 && page.ServiceId == 0
}
