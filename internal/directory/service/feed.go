package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/version"
)

// The costs of a feed, in the unit of a Pacer.
const (
	skippedHintsPerCost = 32
	// FeedCost is that of a feed or page without records and hints.
	FeedCost = 400
	// Pages shrink so that the queue's wait stays below maxFeedWait, down to minPageCost.
	maxFeedWait = time.Second
	minPageCost = FeedCost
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
	if node == service.options.NodeID && service.isServing() { // The root of the tree.
		feed, _ := service.makeFeed(report, service.options.MaxPageCost)
		respond(&directorypb.ServiceResponse{Feed: feed})
		return
	}
	_, isQueued := queue.reports[node]
	if queue.reports[node] = (waitingReport{report, respond}); isQueued {
		return
	}
	queue.pacer.Submit(func() int {
		pageCost := min(max(int(maxFeedWait.Seconds()*costPerSecond)/len(queue.reports), minPageCost), service.options.MaxPageCost)
		waiting := queue.reports[node]
		delete(queue.reports, node)
		if !service.isServing() {
			waiting.respond(&directorypb.ServiceResponse{Redirect: service.options.GetSeed()})
			return 0
		}
		feed, cost := service.makeFeed(waiting.report, pageCost)
		waiting.respond(&directorypb.ServiceResponse{Feed: feed})
		return FeedCost + cost
	})
}

// makeFeed returns the changes that the report's node lacks, until they cost pageCost: the settings, the other records, and then
// the leader hints. A member of the tree gets each of the last two whole, or else its sources.
func (service *Service) makeFeed(report *directorypb.Report, pageCost int) (feed *directorypb.Feed, cost int) {
	node := identity.NodeID(report.Summary.NodeId)
	feed = &directorypb.Feed{
		ServiceId: service.id, ErasureEpoch: service.erasureRound, ClusterLoad: service.clusterLoad,
		LastSequence: service.catalog.GetLastSequence(), LastHintSequence: service.hints.GetLastSequence(),
	}
	if clock := service.options.Clock; clock.HasReference() {
		feed.ClockTimestamp = uint64(clock.GetReferenceTime())
	}
	check := service.nodes[node].addressCheck
	feed.AddressFailure, feed.IsCheckingAddress = check.failure, check.isRunning
	if report.ServiceId == service.id {
		feed.HintSequence = report.HintSequence
	}
	hasTree := version.RouteTree.IsEnabled(min(service.catalog.GetCluster().GetVersion(), report.MaxVersion))
	makePage := service.catalog.MakeMixedPage
	if hasTree {
		settings := service.catalog.MakeSettingPage(report.SettingSequence, pageCost)
		if feed.Settings, feed.HasAllSettings, cost = settings.Records, !settings.HasMore, settings.Cost; settings.HasMore {
			feed.HasMore, feed.Horizon = true, feed.LastSequence
			return feed, cost
		}
		makePage = service.catalog.MakeRecordPage
	}
	isReferable := hasTree && !report.NeedsPages && node != service.options.NodeID
	if isReferable {
		pageCost = min(pageCost, service.getAffordableCost())
	}
	records := makePage(report.RecordSequence, pageCost)
	if cost += records.Cost; !records.HasMore || !isReferable {
		if feed.Records, feed.HasMore = records.Records, records.HasMore; hasTree {
			feed.Horizon = feed.LastSequence
		}
		service.options.Stats.SentRecordCount += uint64(len(feed.Records))
	}
	if !records.HasMore {
		service.nodes[node].sentSequence = feed.LastSequence
	}
	if feed.HasMore {
		return feed, cost
	}
	hints, hintSequence, hintCost := service.listHints(report, feed.HintSequence, pageCost)
	hasMoreHints := hintSequence < feed.LastHintSequence
	if !hasMoreHints || !isReferable {
		feed.Hints, feed.HintSequence, feed.HasMore = hints, hintSequence, hasMoreHints
		for _, hint := range hints {
			feed.HintSequences = append(feed.HintSequences, service.hints.GetSequence(identity.ShardID(hint.ShardId)))
		}
	}
	if isReferable && (records.HasMore || hasMoreHints) {
		feed.Sources = service.listSources(node)
	}
	return feed, cost + hintCost
}

// listHints returns the hints that the report's node lacks, from afterSequence through lastSequence, until they cost maxCost.
func (service *Service) listHints(report *directorypb.Report, afterSequence uint64, maxCost int) (
	hints []*directorypb.LeaderHint, lastSequence uint64, cost int,
) {
	var skippedCount int
	for hint := range service.hints.ListFrom(afterSequence + 1) {
		if cost >= maxCost {
			return hints, service.hints.GetSequence(identity.ShardID(hint.ShardId)) - 1, cost
		}
		if needsHint(report, hint) {
			hints = append(hints, hint)
		} else {
			skippedCount++
		}
		cost = len(hints)*catalog.HintCost + skippedCount/skippedHintsPerCost
	}
	return hints, service.hints.GetLastSequence(), cost
}

// addHint logs hint if its term is new. In a tree it drops the earlier announcement, so that no feed skips the hint: a node relays
// only the hints of the present service.
func (service *Service) addHint(hint *directorypb.LeaderHint) {
	shardID := identity.ShardID(hint.ShardId)
	if hint.Term <= service.hints.Get(shardID).GetTerm() {
		return
	}
	if version.RouteTree.IsEnabled(service.catalog.GetCluster().GetVersion()) {
		hint = &directorypb.LeaderHint{ShardId: hint.ShardId, NodeId: hint.NodeId, Term: hint.Term}
	}
	service.hints.Put(shardID, service.hints.GetLastSequence()+1, hint)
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

// countLaggingNodes returns the number of reachable nodes that have neither reported nor been sent the record with sequence.
func (service *Service) countLaggingNodes(sequence uint64) (count uint32) {
	for node, state := range service.nodes {
		if max(state.sentSequence, state.recordSequence) < sequence && service.getSummary(node) != nil {
			count++
		}
	}
	return count
}
