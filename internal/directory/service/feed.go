package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// The costs of a feed, in the unit of a Pacer.
const (
	hintCost            = 1
	skippedHintsPerCost = 32
	recordBytesPerCost  = 32
	feedCost            = 400
	// Pages shrink so that the queue's wait stays below maxFeedWait, down to minPageCost.
	maxFeedWait = time.Second
	minPageCost = feedCost
)

type waitingReport struct {
	report  *directorypb.Report
	respond func(*directorypb.ServiceResponse)
}

// feedQueue holds the reports that wait for their feeds. A node has one report in flight, so the
// wait also slows the nodes that report early.
type feedQueue struct {
	pacer   Pacer
	reports map[identity.NodeID]waitingReport
}

// queueFeed answers report in its turn. It takes the position of an earlier report of the node,
// whose call has timed out.
func (service *Service) queueFeed(report *directorypb.Report, respond func(*directorypb.ServiceResponse)) {
	queue, node := &service.feeds, identity.NodeID(report.Summary.NodeId)
	_, isQueued := queue.reports[node]
	if queue.reports[node] = (waitingReport{report, respond}); isQueued {
		return
	}
	queue.pacer.Submit(func() int {
		pageCost := min(max(int(maxFeedWait.Seconds()*costPerSecond)/len(queue.reports), minPageCost), maxBurstCost)
		waiting := queue.reports[node]
		delete(queue.reports, node)
		if !service.isServing() {
			waiting.respond(&directorypb.ServiceResponse{Redirect: service.options.GetSeed()})
			return 0
		}
		feed, cost := service.makeFeed(waiting.report, pageCost)
		waiting.respond(&directorypb.ServiceResponse{Feed: feed})
		return feedCost + cost
	})
}

// makeFeed returns the changes that the report's node lacks, until they cost pageCost: the records
// first, and then the leader hints.
func (service *Service) makeFeed(report *directorypb.Report, pageCost int) (feed *directorypb.Feed, cost int) {
	feed = &directorypb.Feed{ServiceId: service.id, ErasureEpoch: service.erasureRound, ClusterLoad: service.clusterLoad}
	if clock := service.options.Clock; clock.HasReference() {
		feed.ClockTimestamp = uint64(clock.GetReferenceTime())
	}
	check := service.nodes[identity.NodeID(report.Summary.NodeId)].addressCheck
	feed.AddressFailure, feed.IsCheckingAddress = check.failure, check.isRunning
	for record := range service.encodedRecords.ListFrom(report.RecordSequence + 1) {
		if feed.HasMore = cost >= pageCost; feed.HasMore {
			break
		}
		feed.Records = append(feed.Records, record)
		cost += 1 + len(record)/recordBytesPerCost
	}
	service.options.Stats.SentRecordCount += uint64(len(feed.Records))
	if !feed.HasMore {
		service.nodes[identity.NodeID(report.Summary.NodeId)].sentSequence = service.catalog.GetLastSequence()
	}
	if report.ServiceId == service.id {
		feed.HintSequence = report.HintSequence
	}
	var last *directorypb.LeaderHint
	var skippedCount int
	for hint := range service.hints.ListFrom(feed.HintSequence + 1) {
		if feed.HasMore = cost+skippedCount/skippedHintsPerCost >= pageCost; feed.HasMore {
			break
		}
		last = hint
		if needsHint(report, hint) {
			feed.Hints = append(feed.Hints, hint)
			cost += hintCost
		} else {
			skippedCount++
		}
	}
	if last != nil {
		feed.HintSequence = service.hints.GetSequence(identity.ShardID(last.ShardId))
	}
	return feed, cost + skippedCount/skippedHintsPerCost
}

// needsHint is false if the report's node has hint from an earlier service. A leader gets its own hints as acknowledgements.
func needsHint(report *directorypb.Report, hint *directorypb.LeaderHint) bool {
	switch {
	case hint.AnnouncedServiceId == 0 || hint.NodeId == report.Summary.NodeId:
		return true
	case hint.AnnouncedServiceId == report.ServiceId: // The node's first report to this service.
		return hint.AnnouncedSequence > report.HintSequence
	default:
		return hint.AnnouncedServiceId != report.PreviousServiceId || hint.AnnouncedSequence > report.PreviousHintSequence
	}
}

// countLaggingNodes returns the number of reachable nodes that were not yet sent the record with sequence.
func (service *Service) countLaggingNodes(sequence uint64) (count uint32) {
	for node, state := range service.nodes {
		if state.sentSequence < sequence && service.getSummary(node) != nil {
			count++
		}
	}
	return count
}
