package balancer

import (
	"math"
	"time"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// rateSampleCount is the length of the moving average of a shard's request rate.
	rateSampleCount = 5
	// A shard's peak rate is known after peakSampleCount samples, and halves in peakHalfLife.
	peakSampleCount = 8
	peakHalfLife    = 5 * time.Minute
	// An inherited rate counts as this many samples.
	inheritedSampleCount = 2
	// arrivalTimeout is how long an accepted leadership counts as load before it arrives.
	arrivalTimeout = 3 * time.Second
	// A usage is reported again once it has changed by this fraction and this much.
	reportedChangeFraction = 0.03
	reportedByteChange     = 16 << 10
	reportedRateChange     = 1
)

// shardUsage is the measured load of one leadership.
type shardUsage struct {
	requestRate, lastSample float64
	// sampleCount is zero while requestRate is a guess.
	sampleCount int
	// peakRate is the decaying maximum of requestRate over totalSampleCount samples.
	peakRate         float64
	totalSampleCount int
	requestCount     uint64
	measuredTime     time.Duration
	// polledCount is the request count at the last countNewRequests, or zero.
	polledCount uint64
	// isExpected is true until the leadership arrives, which it should by measuredTime+arrivalTimeout.
	isExpected bool
	// nextOfferTime delays the next offer of the shard for a merge.
	nextOfferTime time.Duration
	// copyTime is zero unless isCopyDue has chosen the time of the next offer by size.
	copyTime time.Duration
	// boundRetryCount counts the retries since the removal of the shard's start key became due.
	boundRetryCount int
	// reported is what the service knows, or nil.
	reported *directorypb.ShardUsage
}

// Meter measures the weighted request rates of the shards that the node leads.
type Meter struct {
	clock  env.Clock
	shards map[identity.ShardID]*shardUsage
	// load is the sum over shards.
	load placement.LeaderLoad
	// intakeRate is the request rate of the leaderships that were accepted since the last measurement.
	intakeRate float64
	// hasLoadEnded is set if the last measurement sampled a data shard, and none had a request.
	hasLoadEnded bool
	// expected lists the shards with isExpected, so that load is summed in a repeatable order.
	expected []identity.ShardID
}

// NewMeter returns a Meter without measurements.
func NewMeter(clock env.Clock) *Meter {
	return &Meter{clock: clock, shards: map[identity.ShardID]*shardUsage{}}
}

// GetRequestRate returns the shard's requests per second, or zero if it is unknown.
func (meter *Meter) GetRequestRate(shardID identity.ShardID) float64 {
	if usage := meter.shards[shardID]; usage != nil {
		return usage.requestRate
	}
	return 0
}

// isMeasured reports whether the shard's rate was measured on this node.
func (meter *Meter) isMeasured(shardID identity.ShardID) bool {
	usage := meter.shards[shardID]
	return usage != nil && usage.sampleCount > 0 && !usage.isExpected
}

// countNewRequests returns the leaderships' requests since its last call, and their usual rate.
func (meter *Meter) countNewRequests(getRequestCount func(identity.ShardID) uint64) (newCount uint64, usualRate float64) {
	for shardID, usage := range meter.shards {
		count := getRequestCount(shardID)
		if usage.polledCount != 0 && count > usage.polledCount {
			newCount += count - usage.polledCount
		}
		// The average takes seconds to follow a load that has begun. Whole numbers have the same sum in any order.
		usage.polledCount, usualRate = count, usualRate+math.Round(max(usage.requestRate, usage.lastSample))
	}
	return newCount, usualRate
}

// getPeakRate returns the shard's highest recent request rate.
func (meter *Meter) getPeakRate(shardID identity.ShardID) (_ float64, isKnown bool) {
	if usage := meter.shards[shardID]; usage != nil {
		return usage.peakRate, usage.totalSampleCount >= peakSampleCount
	}
	return 0, false
}

// expectMerge adds the rate of a source to the peak of its measured target, before any sample shows it.
func (meter *Meter) expectMerge(targetID identity.ShardID, sourceRate float64) {
	usage := meter.shards[targetID]
	usage.peakRate = max(usage.peakRate, usage.requestRate+sourceRate)
}

// Measure samples the leaders among replicas, and forgets the other shards unless their leadership is expected.
func (meter *Meter) Measure(replicas []store.ReplicaInfo) {
	now := meter.clock.GetMonotonicTime()
	meter.load, meter.intakeRate = placement.LeaderLoad{}, 0
	previous, sampleCount, sampleSum := meter.shards, 0, 0.0
	meter.shards = make(map[identity.ShardID]*shardUsage, len(previous))
	for _, replica := range replicas {
		if !replica.IsLeader {
			continue
		}
		shardID := replica.Descriptor.GetShardID()
		usage := previous[shardID]
		if usage == nil {
			usage = &shardUsage{}
		} else if !usage.isExpected && now-usage.measuredTime < promptRunInterval { // The sample would be too short.
			meter.put(shardID, usage)
			continue
		} else if elapsed := now - usage.measuredTime; !usage.isExpected && elapsed > 0 && replica.WeightedRequestCount >= usage.requestCount {
			usage.sampleCount = min(usage.sampleCount+1, rateSampleCount)
			sample := float64(replica.WeightedRequestCount-usage.requestCount) / elapsed.Seconds()
			usage.requestRate += (sample - usage.requestRate) / float64(usage.sampleCount)
			usage.peakRate = max(usage.requestRate, usage.peakRate*math.Exp2(-elapsed.Seconds()/peakHalfLife.Seconds()))
			usage.totalSampleCount, usage.lastSample = usage.totalSampleCount+1, sample
			if !shardID.IsSystem() { // The cluster's own requests never end.
				sampleCount, sampleSum = sampleCount+1, sampleSum+sample
			}
		}
		usage.requestCount, usage.measuredTime, usage.isExpected = replica.WeightedRequestCount, now, false
		meter.put(shardID, usage)
	}
	meter.hasLoadEnded = sampleCount > 0 && sampleSum == 0
	expected := meter.expected
	meter.expected = nil
	for _, shardID := range expected {
		if usage := previous[shardID]; usage != nil && usage.isExpected && now < usage.measuredTime+arrivalTimeout {
			meter.put(shardID, usage)
		}
	}
}

// updateLeaderships forgets the lost leaderships among replicas, and gives new ones guessedRate until their first measurement.
func (meter *Meter) updateLeaderships(replicas []store.ReplicaInfo, guessedRate float64) {
	for _, replica := range replicas {
		shardID := replica.Descriptor.GetShardID()
		if usage := meter.shards[shardID]; replica.IsLeader && usage == nil {
			meter.put(shardID, &shardUsage{
				requestRate: guessedRate, requestCount: replica.WeightedRequestCount, measuredTime: meter.clock.GetMonotonicTime(),
			})
		} else if !replica.IsLeader && usage != nil && !usage.isExpected {
			meter.remove(shardID)
		}
	}
}

func (meter *Meter) put(shardID identity.ShardID, usage *shardUsage) {
	meter.remove(shardID)
	meter.shards[shardID] = usage
	meter.load.Add(1, usage.requestRate)
	if usage.isExpected {
		meter.expected = append(meter.expected, shardID)
	}
}

func (meter *Meter) remove(shardID identity.ShardID) {
	if usage := meter.shards[shardID]; usage != nil {
		meter.load.Add(-1, usage.requestRate)
		delete(meter.shards, shardID)
	}
}

// expectLeadership counts a leadership that a peer is about to transfer.
func (meter *Meter) expectLeadership(shardID identity.ShardID, requestRate float64) {
	meter.intakeRate += requestRate
	meter.put(shardID, &shardUsage{
		requestRate: requestRate, sampleCount: inheritedSampleCount, measuredTime: meter.clock.GetMonotonicTime(), isExpected: true,
	})
}

// recordSplit divides the parent's rate evenly until the next measurement, which excludes the
// parent's requestCount requests from before the split.
func (meter *Meter) recordSplit(parentID identity.ShardID, requestCount uint64, childIDs []identity.ShardID) {
	parent := meter.shards[parentID]
	if parent == nil {
		return
	}
	share, now := parent.requestRate/float64(len(childIDs)+1), meter.clock.GetMonotonicTime()
	meter.put(parentID, &shardUsage{requestRate: share, requestCount: requestCount, measuredTime: now})
	for _, childID := range childIDs {
		meter.put(childID, &shardUsage{requestRate: share, measuredTime: now})
	}
}

// TakeChanges returns the usages that the service does not know well enough.
func (balancer *Balancer) TakeChanges(replicas []store.ReplicaInfo) (changes []*directorypb.ShardUsage) {
	meter := balancer.meter
	hasChanged := func(old, current, minChange float64) bool {
		return math.Abs(current-old) > max(minChange, reportedChangeFraction*old)
	}
	for _, replica := range replicas {
		shardID := replica.Descriptor.GetShardID()
		if !replica.IsLeader || !meter.isMeasured(shardID) {
			continue
		}
		usage, hasLegacyBound, isTarget := meter.shards[shardID], balancer.hasLegacyBound(replica), balancer.options.Merger.IsTarget(shardID)
		if usage.reported == nil || hasChanged(float64(usage.reported.Bytes), float64(replica.Bytes), reportedByteChange) ||
			hasChanged(float64(usage.reported.RequestRate), usage.requestRate, reportedRateChange) ||
			usage.reported.IsMerging != replica.IsMerging || usage.reported.HasLegacyBound != hasLegacyBound || usage.reported.IsMergeTarget != isTarget ||
			usage.reported.IsRestoring != replica.IsRestoring {
			usage.reported = &directorypb.ShardUsage{
				ShardId: uint64(shardID), Bytes: uint64(replica.Bytes), RequestRate: float32(usage.requestRate),
				IsMerging: replica.IsMerging, IsManuallySplit: replica.Boundary.GetIsManual(), HasLegacyBound: hasLegacyBound, IsMergeTarget: isTarget,
				IsRestoring: replica.IsRestoring,
			}
			changes = append(changes, usage.reported)
		}
	}
	return changes
}

// ForgetReports makes TakeChanges return every usage again.
func (meter *Meter) ForgetReports() {
	for _, usage := range meter.shards {
		usage.reported = nil
	}
}
