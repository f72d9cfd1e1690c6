package directory

import (
	"maps"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/directory/erasure"
	"github.com/wilvane/tidemark/internal/directory/service"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/store/snapshot"
	"github.com/wilvane/tidemark/internal/watermark"
)

const (
	// minReportGap separates the reports that announce a new descriptor or leader.
	minReportGap          = 50 * time.Millisecond
	maxReportedShardCount = 256
	// replicasPerTick is how many replicas a node lists per tick on average. A node with more lists them less often.
	replicasPerTick = 1024
)

// reporter exchanges one Report for one Feed at a time.
type reporter struct {
	*Directory
	erasure   erasure.Tracker
	announced announcements

	isInFlight, isScheduled, isRequested bool
	nextReportTime                       time.Duration
	// lastListing is the last report that described the replicas. skippedTickCount ticks have followed without measuring them.
	lastListing      *directorypb.Report
	skippedTickCount uint32
	// measuredLeaders holds the leaderships of the last measurement, until the balancer has run on them.
	measuredLeaders []store.ReplicaInfo
	hasFailed       bool
	// addressFailure is why the service cannot connect to this node, or empty.
	addressFailure     string
	isAddressUnchecked bool
	// snapshotWriteTimes holds when each write in progress was first seen.
	snapshotWriteTimes map[snapshot.ChunkWrite]time.Duration
	// restoreCount is added to the boot ID, so that the service takes a process that was restored from a snapshot for a new one.
	restoreCount uint64
	// waiters take their sequence from the feed of the next report.
	waiters []syncWaiter
}

func newReporter(directory *Directory) *reporter {
	return &reporter{Directory: directory, erasure: erasure.NewTracker()}
}

func (reporter *reporter) runTick() {
	interval := service.GetReportInterval(len(reporter.catalog.GetNodeIDs()))
	jitter := time.Duration(reporter.options.Random.Int64N(int64(interval / 10)))
	reporter.options.Loop.Schedule(interval-jitter, reporter.runTick)
	if reporter.skippedTickCount+1 < reporter.getListingPeriod() {
		reporter.skippedTickCount++
		if !reporter.isInFlight {
			reporter.sendReport(reporter.makeNodeReport(reporter.lastListing.Summary))
		}
		return
	}
	reporter.skippedTickCount = 0
	reporter.bounds.updateLimits()

	for _, id := range reporter.options.Store.Repair.ListCorruptShards() { // They may know no peer that could remove them.
		reporter.options.Store.RemoveIfReplaced(id)
		if newest := reporter.catalog.GetShard(id); newest != nil {
			reporter.options.Store.ObserveDescriptor(newest)
		}
	}
	replicas := reporter.options.Store.ListReplicas()
	reporter.balancer.Measure(replicas)
	reporter.measuredLeaders = nil
	for _, replica := range replicas {
		// A replica can outlive its removal: through a restart, or as the child of a late split.
		if newest := reporter.catalog.GetShard(replica.Descriptor.GetShardID()); newest.GetGeneration() > replica.Descriptor.GetGeneration() {
			reporter.options.Store.ObserveDescriptor(newest)
			reporter.options.Store.ObserveMembership(newest)
		}
		if replica.IsLeader {
			reporter.cancelObsoleteMove(replica)
			reporter.measuredLeaders = append(reporter.measuredLeaders, replica)
		}
	}
	if !reporter.isInFlight {
		reporter.sendReport(reporter.makeReport(replicas))
	}
}

// getListingPeriod returns the number of ticks from one measurement of the replicas to the next.
func (reporter *reporter) getListingPeriod() uint32 {
	return 1 + reporter.lastListing.GetSummary().GetReplicaCount()/replicasPerTick
}

// requestReport sends a report before the next tick.
func (reporter *reporter) requestReport() {
	reporter.isRequested = true
	if reporter.isInFlight || reporter.isScheduled {
		return
	}
	reporter.isScheduled = true
	loop := reporter.options.Loop
	loop.Schedule(max(0, reporter.nextReportTime-loop.GetMonotonicTime()), func() {
		reporter.isScheduled = false
		if reporter.isRequested && !reporter.isInFlight {
			reporter.sendReport(reporter.makeReport(reporter.options.Store.ListReplicas()))
		}
	})
}

// Sync calls done once the node has every record that was written before the call.
func (directory *Directory) Sync(done func(*pb.Error)) {
	directory.reporter.addWaiter(syncWaiter{done: done})
}

func (reporter *reporter) addWaiter(waiter syncWaiter) {
	reporter.waiters = append(reporter.waiters, waiter)
	reporter.requestReport()
}

func (directory *Directory) observeLocalRoute(route *pb.Route) {
	if identity.NodeID(route.LeaderNodeId) != directory.options.NodeID {
		delete(directory.reporter.announced.terms, route.Shard.GetShardID())
	}
	directory.publishRoute(route)
	directory.bounds.isOutdated = directory.bounds.isOutdated || route.Shard.GetMergeGeneration() != 0
	directory.balancer.ObserveLeadership(route.Shard.GetShardID(), identity.NodeID(route.LeaderNodeId) == directory.options.NodeID)
	if identity.NodeID(route.LeaderNodeId) == directory.options.NodeID && !placement.IsChanging(route.Shard) {
		directory.reporter.requestReport()
	}
}

func (reporter *reporter) sendReport(report *directorypb.Report) {
	reporter.isInFlight, reporter.isRequested = true, false
	sendTime := reporter.options.Loop.GetMonotonicTime()
	reporter.nextReportTime = sendTime + time.Duration(reporter.getListingPeriod())*minReportGap
	reporter.stats.ReportCount++
	waiters := reporter.waiters
	reporter.waiters = nil
	request := &directorypb.ServiceRequest{Report: report}
	reporter.callService(request, callTimeout/2, func(response *directorypb.ServiceResponse) {
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED {
			// The service has a later report of this process, which has sent none: its machine was restored with its memory.
			reporter.erasure.DiscardReport()
			reporter.isRequested = true
			reporter.restoreCount++
			response = &directorypb.ServiceResponse{Error: newUnavailableError("%s", response.Error.Message)}
		}
		reporter.hasFailed = response.Error != nil
		if reporter.hasFailed {
			reporter.stats.FailedReportCount++
			reporter.meter.ForgetReports()
		} else {
			reporter.estimateTime(hlc.Timestamp(response.Feed.GetClockTimestamp()), reporter.options.Loop.GetMonotonicTime()-sendTime)
			reporter.announced.acknowledge(report, response.Feed)
			reporter.applyFeed(response.Feed)
		}
		reporter.isInFlight = false
		if response.Feed.GetHasMore() {
			reporter.nextReportTime, reporter.isRequested = 0, true
		}
		if reporter.isRequested {
			reporter.requestReport()
		}
		reporter.feed.updateWaiters(waiters, response)
	})
}

// estimateTime serves a node without replicas, which has no peers to check its clock against. serviceTime may be zero.
func (reporter *reporter) estimateTime(serviceTime hlc.Timestamp, roundTrip time.Duration) {
	if clock := reporter.options.Clock; serviceTime != 0 {
		// The service read its clock during the round trip, so that bounds the present time.
		clock.SetEstimate(min(max(clock.GetReferenceTime(), serviceTime), serviceTime.Add(roundTrip)))
	}
}

// makeNodeReport returns a report without the parts about single shards.
func (reporter *reporter) makeNodeReport(totals *directorypb.NodeSummary) *directorypb.Report {
	options, position, previous := &reporter.options, reporter.leaderLog.GetPosition(), reporter.feed.previousHints
	lowest, current := options.Store.Watermarks.TakeWatermarks()
	reporter.erasure.Observe(lowest)
	report := &directorypb.Report{
		Summary: reporter.makeNodeSummary(totals), Address: options.Address, Zone: options.Zone, MaxVersion: options.Tuning.MaxVersion,
		ServiceId: position.ServiceID, HintSequence: position.Sequence, PreviousServiceId: previous.ServiceID, PreviousHintSequence: previous.Sequence,
		RecordSequence: reporter.catalog.GetSequence(), SettingSequence: reporter.catalog.GetSettingSequence(), NeedsPages: reporter.fetcher.hasLostSources(),
		Erasure:    reporter.erasure.GetReport(),
		Watermarks: directorypb.NewWatermarks(reporter.refineWatermarks(current)), Retention: options.Retention,
	}
	if evident, differs := options.Store.Watermarks.GetEvidentWatermarks(hlc.MaxTimestamp); differs {
		report.EvidentWatermarks = directorypb.NewWatermarks(evident)
	}
	report.Summary.BootId += reporter.restoreCount
	report.Summary.HasStalledCopy = reporter.hasStalledCopy()
	report.BoundsErasedThrough, report.RequestedBoundErasure = reporter.bounds.erasedThrough, reporter.bounds.requestedTimestamp
	return report
}

// refineWatermarks returns current, or more precise watermarks in which no file with a span lowers the base below the cluster's.
// The service would take that for a regression. The erasure target cannot ensure this, because it follows the node's flags and clock.
func (reporter *reporter) refineWatermarks(current watermark.Map) watermark.Map {
	maxClusterBase := hlc.MaxTimestamp
	if reporter.IsSynced() {
		maxClusterBase = max(reporter.catalog.GetCluster().GetWatermarkMap().Base, reporter.erasure.GetReportedBase())
	}
	if current.Base >= maxClusterBase {
		return current
	}
	return reporter.options.Store.Watermarks.GetWatermarksWithBound(maxClusterBase)
}

func (reporter *reporter) makeReport(replicas []store.ReplicaInfo) *directorypb.Report {
	options, report := &reporter.options, reporter.makeNodeReport(reporter.sumReplicas(replicas))
	report.Usages, reporter.lastListing = reporter.balancer.TakeChanges(replicas), report
	for _, replica := range replicas {
		descriptor := replica.Descriptor
		if !replica.IsLeader && replica.Leader != 0 {
			continue
		}
		shardID := descriptor.GetShardID()
		record := reporter.catalog.Get(catalog.GetShardKey(shardID))
		isNew := record.GetSequence() == 0 || record.Shard.Generation < descriptor.Generation
		if isNew && reporter.announced.generations[shardID] < descriptor.Generation {
			if len(report.Descriptors) < maxReportedShardCount {
				report.Descriptors = append(report.Descriptors, descriptor)
			} else {
				reporter.isRequested = true
			}
		}
		switch known := reporter.hints[shardID]; {
		case !replica.IsLeader, reporter.announced.terms[shardID] >= replica.Term:
		case known.GetTerm() < replica.Term:
			report.Hints = append(report.Hints, &directorypb.LeaderHint{ShardId: uint64(shardID), NodeId: uint32(options.NodeID), Term: replica.Term})
		case known.GetAnnouncedServiceId() != report.ServiceId:
			report.Hints = append(report.Hints, known)
		}
	}
	return report
}

// listPeers returns the sorted nodes that share a shard with own.
func listPeers(replicas []store.ReplicaInfo, own identity.NodeID) []identity.NodeID {
	peers := map[identity.NodeID]bool{}
	for _, replica := range replicas {
		for _, member := range replica.Descriptor.GetReplicas() {
			peers[member.GetNode()] = true
		}
	}
	delete(peers, own)
	return slices.Sorted(maps.Keys(peers))
}

func (directory *Directory) makeSummary(replicas []store.ReplicaInfo) *directorypb.NodeSummary {
	return directory.makeNodeSummary(directory.sumReplicas(replicas))
}

// makeNodeSummary returns the node's present state with totals, a result of sumReplicas.
func (directory *Directory) makeNodeSummary(totals *directorypb.NodeSummary) *directorypb.NodeSummary {
	options := &directory.options
	usage := options.Store.Disk.GetUsage()
	return &directorypb.NodeSummary{
		NodeId:       uint32(options.NodeID),
		ReplicaCount: totals.ReplicaCount, Bytes: totals.Bytes, LeaderCount: totals.LeaderCount, RequestRate: totals.RequestRate,
		DiskTotalBytes: usage.TotalBytes, DiskAvailableBytes: usage.AvailableBytes, IsDiskFull: options.Store.Disk.IsFull(),
		DiskSpareBytes: options.Store.Disk.GetUnreservedBytes(),
		CanLead:        options.Liveness.CanLead(options.NodeID), IsDraining: directory.isDraining,
		IsDegraded: options.Liveness.IsDegraded(options.NodeID), BootId: uint64(options.Transport.GetBootID(options.NodeID)),
		Capacity: float32(options.Tuning.Capacity), LeaderCapacity: float32(directory.balancer.GetLeaderCapacity()),
		MachineBootId: directory.GetMachineBootHint(),
	}
}

// sumReplicas returns the fields of a summary that depend on the node's replicas.
func (directory *Directory) sumReplicas(replicas []store.ReplicaInfo) *directorypb.NodeSummary {
	summary := &directorypb.NodeSummary{ReplicaCount: uint32(len(replicas) + len(directory.options.Store.Repair.ListCorruptShards()))}
	for _, replica := range replicas {
		summary.Bytes += uint64(replica.Bytes)
		if replica.IsLeader {
			summary.LeaderCount++
			summary.RequestRate += directory.meter.GetRequestRate(replica.Descriptor.GetShardID())
		}
	}
	return summary
}

func (reporter *reporter) applyFeed(feed *directorypb.Feed) {
	if feed.ServiceId != reporter.leaderLog.GetPosition().ServiceID { // A new service knows no leaders or usages.
		reporter.isRequested = true
		reporter.meter.ForgetReports()
	}
	if !reporter.feed.readFeed(feed) {
		return
	}
	lowest, current := reporter.options.Store.Watermarks.TakeWatermarks()
	boundLimits := reporter.bounds.refreshLimits()
	reporter.erasure.Observe(watermark.ComputeMin(lowest, boundLimits))
	reporter.erasure.LearnRound(feed.ServiceId, feed.ErasureEpoch, watermark.ComputeMin(current, boundLimits))
	if len(feed.Records) > 0 {
		reporter.applyClusterState()
	}
	reporter.observeAddressCheck(feed.AddressFailure, feed.IsCheckingAddress)
	reporter.fetcher.followFeed(feed)
	reporter.balancer.ObserveLoads(feed)
	if leaders := reporter.measuredLeaders; leaders != nil {
		reporter.measuredLeaders = nil
		reporter.balancer.Run(leaders)
	}
}
