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
	// maxWaitCount limits the consecutive empty pages from a source that is catching up. Leaving it at once would move its
	// descendants towards the root, where they would stay ahead of it.
	maxWaitCount = 5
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
	waitCount    int
	isInFlight   bool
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
	isBehind := !fetcher.hasSequence(fetcher.lastSequence) || fetcher.leaderLog.GetPosition().IsBefore(fetcher.lastHints)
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
	position := fetcher.leaderLog.GetPosition()
	request := &directorypb.PageRequest{
		RecordSequence: fetcher.catalog.GetSequence(), SettingSequence: fetcher.catalog.GetSettingSequence(),
		ServiceId: position.ServiceID, HintSequence: position.Sequence,
	}
	pageMethod.Call(options.Endpoint, node, request, pageTimeout, func(page *directorypb.Feed, err error) {
		if err == nil && isEmptyPage(page) && page.HasMore && fetcher.waitCount < maxWaitCount {
			fetcher.waitCount++
		} else if fetcher.waitCount = 0; err != nil || isEmptyPage(page) || !fetcher.feed.readPage(page) {
			fetcher.retryTimes[node] = options.Loop.GetMonotonicTime() + sourceRetryDelay
		}
		fetcher.isInFlight = false
		fetcher.fetchPage()
	})
}

func isEmptyPage(page *directorypb.Feed) bool {
	return len(page.Settings)+len(page.Records) == 0 && page.ServiceId == 0
}
