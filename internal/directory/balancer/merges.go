package balancer

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/merge"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/store"
)

// Two shards merge only if the result could grow to splitMargin times its bytes and its peak request rate without a split.
// A split leaves halves whose sum is above one of those limits, so neither undoes the other.
const (
	splitMargin = 2
	// A source is copied, so it may have at most half of the bytes that the result may have.
	sourceSizeMargin = 2 * splitMargin
	// A source that needs idleRateMargin times its request rate to split joins a target of any rate.
	idleRateMargin = 20
	// loadSplitLifetime is how long a split by load lasts at least, whatever becomes of the leaders' measurements.
	loadSplitLifetime = 10 * time.Minute
	// An offer is repeated after conflictRetryInterval if it has met another change or an erasure needs it, and otherwise after offerInterval.
	conflictRetryInterval = time.Second
	offerInterval         = 10 * time.Second
	maxOfferCount         = 16
	// boundRetryStep is the mean time between a node's repeated offers for purged bounds.
	boundRetryStep = 5 * time.Millisecond
)

// Merger runs merges.
type Merger interface {
	IsMerging(id identity.ShardID) bool
	IsTarget(id identity.ShardID) bool
	PlanBoundaryRemoval(id identity.ShardID, maxCopyBytes int, done func(split merge.Split, isDue bool))
	AlignSplitKey(id identity.ShardID, key []byte, done func(split merge.Split, isAligned bool))
	SendOffer(offer *mergepb.Offer, done func(*pb.Error))
}

// isTooLarge reports whether a shard with the replicas of descriptor would split by size at byteCount.
func (balancer *Balancer) isTooLarge(byteCount uint64, descriptor *pb.ShardDescriptor) bool {
	load := balancer.clusterLoad
	return byteCount > balancer.GetSplitBytes() || !balancer.options.DisableBalancing &&
		placement.IsTooLargeToBalance(byteCount, load.GetMeanBytes(), int(load.GetNodeCount()), descriptor.CountVoters())
}

// offerMerges offers a shard to the one before it if it is small and quiet, or starts at a purged key.
func (balancer *Balancer) offerMerges(shards []store.ReplicaInfo) {
	now, offerCount, delayedBytes := balancer.options.Clock.GetMonotonicTime(), 0, balancer.sumDelayedMergeBytes(shards)
	for _, source := range shards {
		id := source.Descriptor.GetShardID()
		usage := balancer.meter.shards[id]
		if usage == nil || now < usage.nextOfferTime {
			continue
		}
		offerIfSmall := func() {
			if !balancer.isMergeCandidate(source) {
				usage.copyTime = 0
			} else if offerCount < maxOfferCount && balancer.isCopyDue(usage, source.Bytes, delayedBytes) {
				offerCount++
				balancer.sendOffer(source, usage, mergepb.Reason_REASON_SIZE)
			}
		}
		if source.Boundary.GetPurgeTimestamp() == 0 {
			offerIfSmall()
			continue
		}
		balancer.removeBound(source, usage, offerIfSmall)
	}
}

// removeBound takes the next step that removes the marked start key of source, or calls onNotDue.
func (balancer *Balancer) removeBound(source store.ReplicaInfo, usage *shardUsage, onNotDue func()) {
	id := source.Descriptor.GetShardID()
	usage.nextOfferTime = balancer.options.Clock.GetMonotonicTime() + offerInterval
	balancer.options.Merger.PlanBoundaryRemoval(id, balancer.getMaxBoundCopyBytes(), func(split merge.Split, isDue bool) {
		usage.nextOfferTime = 0
		// Continuous trims move a boundary at most once for each step of the GC threshold.
		switch {
		case !isDue:
			usage.boundRetryCount = 0
			onNotDue()
		case split.Key == nil:
			balancer.sendOffer(source, usage, mergepb.Reason_REASON_PURGED_BOUNDARY)
		case source.Boundary.IsManual:
			balancer.startSplit(id, split, SplitByCommand)
		default:
			balancer.startSplit(id, split, splitByPurge)
		}
	})
}

// scheduleBoundRetry repeats removeBound without waiting for Run, whose offers all arrive at once and so refuse each other.
// The delay grows with the node's pending retries, which limits their rate, and with the shard's past ones, because a conflict may last.
// From conflictRetryInterval on, Run repeats the offer.
func (balancer *Balancer) scheduleBoundRetry(id identity.ShardID, usage *shardUsage) {
	options := &balancer.options
	meanDelay := time.Duration(1+balancer.pendingRetryCount+usage.boundRetryCount) * boundRetryStep
	if meanDelay >= conflictRetryInterval {
		balancer.delayOffer(usage)
		return
	}
	balancer.pendingRetryCount++
	usage.boundRetryCount++
	nextOfferTime := options.Clock.GetMonotonicTime() + offerInterval
	usage.nextOfferTime = nextOfferTime
	options.Clock.Schedule(balancer.drawRetryDelay(meanDelay), func() {
		balancer.pendingRetryCount--
		if usage.nextOfferTime != nextOfferTime { // Another attempt has replaced this one.
			return
		}
		usage.nextOfferTime = 0
		if balancer.meter.shards[id] != usage || options.Store.FindReplica(id) == nil {
			return
		}
		switch source := options.Store.DescribeReplica(id); {
		case !source.IsLeader:
		case !balancer.isUnsettled(source):
			balancer.removeBound(source, usage, func() {})
		case options.Merger.IsMerging(id):
			balancer.scheduleBoundRetry(id, usage)
		}
	})
}

// delayOffer leaves the next offer to Run.
func (balancer *Balancer) delayOffer(usage *shardUsage) {
	usage.nextOfferTime = balancer.options.Clock.GetMonotonicTime() + balancer.drawRetryDelay(conflictRetryInterval)
}

// drawRetryDelay separates neighbors that have refused each other.
func (balancer *Balancer) drawRetryDelay(mean time.Duration) time.Duration {
	return time.Duration(balancer.options.Random.Int64N(int64(2 * mean)))
}

// examineMovingShards clears the marks of the bounds that stay. A move excludes splits and merges, and each mark delays erasure.
func (balancer *Balancer) examineMovingShards(leaders []store.ReplicaInfo) {
	now := balancer.options.Clock.GetMonotonicTime()
	for _, leader := range leaders {
		id := leader.Descriptor.GetShardID()
		usage := balancer.meter.shards[id]
		if usage != nil && now >= usage.nextOfferTime && leader.Boundary.GetPurgeTimestamp() != 0 && placement.IsChanging(leader.Descriptor) &&
			!balancer.options.DisableMerges {
			usage.nextOfferTime = now + offerInterval
			balancer.options.Merger.PlanBoundaryRemoval(id, 0, func(merge.Split, bool) {
				usage.nextOfferTime = balancer.options.Clock.GetMonotonicTime() + conflictRetryInterval
			})
		}
	}
}

func (balancer *Balancer) sendOffer(source store.ReplicaInfo, usage *shardUsage, reason mergepb.Reason) {
	options, id := &balancer.options, source.Descriptor.GetShardID()
	offer := &mergepb.Offer{Reason: reason, ShardId: uint64(id), Start: source.Descriptor.Start, Bytes: uint64(source.Bytes)}
	offer.RequestRate = usage.peakRate
	usage.nextOfferTime = options.Clock.GetMonotonicTime() + offerInterval
	options.Merger.SendOffer(offer, func(failure *pb.Error) {
		switch {
		case failure == nil && reason == mergepb.Reason_REASON_PURGED_BOUNDARY: // The target may give up the merge, and an erasure waits.
			balancer.delayOffer(usage)
		case failure.GetCode() != pb.ErrorCode_ERROR_CODE_CONFLICT:
			usage.copyTime = 0
		case reason == mergepb.Reason_REASON_PURGED_BOUNDARY:
			balancer.scheduleBoundRetry(id, usage)
		default:
			balancer.delayOffer(usage)
		}
	})
}

func (balancer *Balancer) isMergeCandidate(source store.ReplicaInfo) bool {
	id := source.Descriptor.GetShardID()
	peakRate, isKnown := balancer.meter.getPeakRate(id)
	return isKnown && len(source.Descriptor.Start) > 0 && !balancer.splitting[id] && !source.Boundary.GetIsManual() &&
		!balancer.isRecentLoadSplit(source) && !balancer.awaitsConsolidation(source) &&
		!balancer.isTooLarge(sourceSizeMargin*uint64(source.Bytes), source.Descriptor) && !balancer.isDivisible(splitMargin*peakRate)
}

func (balancer *Balancer) isRecentLoadSplit(source store.ReplicaInfo) bool {
	return hlc.Timestamp(source.Boundary.GetExpirationTimestamp()) > balancer.options.GetPhysicalTime()
}

// CheckMergeOffer reports why a source should not merge into targetID, which this node leads.
func (balancer *Balancer) CheckMergeOffer(targetID identity.ShardID, offer *mergepb.Offer) *pb.Error {
	if offer.Reason != mergepb.Reason_REASON_SIZE && offer.Reason != mergepb.Reason_REASON_CONSOLIDATION {
		return nil
	}
	target := balancer.options.Store.DescribeReplica(targetID)
	if offer.Reason == mergepb.Reason_REASON_CONSOLIDATION {
		return balancer.checkConsolidation(target, offer)
	}
	peakRate, isKnown := balancer.meter.getPeakRate(targetID)
	switch byteCount, requestRate := uint64(target.Bytes)+offer.Bytes, peakRate+offer.RequestRate; {
	// A new directory leader sends no cluster load at first, and the limits depend on it.
	case !isKnown || balancer.splitting[targetID] || balancer.clusterLoad == nil:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d is splitting, or its load is not measured yet", targetID)
	case balancer.isTooLarge(splitMargin*byteCount, target.Descriptor),
		balancer.isDivisible(splitMargin*requestRate) && balancer.isDivisible(idleRateMargin*offer.RequestRate):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"shard %d would have %d bytes and %.0f requests per second, which is too close to a split", targetID, byteCount, requestRate)
	}
	balancer.meter.expectMerge(targetID, offer.RequestRate)
	return nil
}
