package store

import (
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// The time between the end of the history and the erasure deadline is divided into eight equal
// units of slack. For a version that was deleted at time 0:
//
//	0        History   +1                 +5       +6       +7      ErasureDeadline
//	|-----------|-------|------------------|--------|--------|--------|
//	 readable    GC threshold passes        the last shard    compaction and
//	                                        starts to rewrite reporting finish

// minErasureReserve is the time for the last step that a short deadline must still leave: a sweep
// and three reporting epochs.
const minErasureReserve = 8 * time.Second

type erasureState struct {
	// lowest holds the lowest watermarks since TakeWatermarks last ran.
	lowest watermark.Map
	// reportedErasedThrough is the base of the cluster's watermarks.
	reportedErasedThrough hlc.Timestamp
	// clockSteps delays a forward step by getClockStepDelay, and historySteps by the whole history.
	clockSteps, historySteps hlc.StepFilter
	// policy is nil until the node knows the cluster's.
	policy atomic.Pointer[shardpb.GCPolicy]
}

func (store *Store) getErasureSlack() time.Duration {
	return store.getErasureWindow() / 8
}

// getErasureTarget returns the watermark that every file of the node should have reached by now.
func (store *Store) getErasureTarget(physicalTime hlc.Timestamp) hlc.Timestamp {
	return max(store.getScheduledErasureTarget(physicalTime), store.maintenance.erasure.reportedErasedThrough)
}

// SetReportedErasedThrough tells the store the base of the cluster's watermarks. The store erases files
// that are below it, as those from an old copy of the disk are, without waiting for its schedule.
func (store *Store) SetReportedErasedThrough(base hlc.Timestamp) {
	store.maintenance.erasure.reportedErasedThrough = base
}

// getScheduledErasureTarget returns the watermark that the erasure deadline requires by now.
func (store *Store) getScheduledErasureTarget(physicalTime hlc.Timestamp) hlc.Timestamp {
	slack := store.getErasureSlack()
	return physicalTime.Add(min(max(2*slack, minErasureReserve), 5*slack) - store.getErasureWindow() - store.getHistory())
}

// getGCInterval returns the step by which leaders advance the GC threshold.
func (store *Store) getGCInterval() time.Duration {
	return min(store.getErasureSlack(), max(store.getHistory()/8, sweepInterval))
}

// getGCTime returns the time from which the history is measured. A brief forward step of most clocks does not
// end the history. Of a lasting one, all but getMaxGCLag is followed, because it may be the end of a suspension.
// The rest waits until the versions from before the step have left the history.
func (store *Store) getGCTime() hlc.Timestamp {
	erasure, clock := &store.maintenance.erasure, store.options.Clock
	return store.limitGCLag(erasure.historySteps.GetTime(clock, store.getHistory()), erasure.clockSteps.GetTime(clock, store.getClockStepDelay()))
}

// getMaxGCLag returns how far the GC threshold may fall behind its schedule without delaying getScheduledErasureTarget.
func (store *Store) getMaxGCLag() time.Duration { return 2 * store.getErasureSlack() }

// limitGCLag returns the time closest to preferred that is at most latest, and within getMaxGCLag of the physical time if latest is.
func (store *Store) limitGCLag(preferred, latest hlc.Timestamp) hlc.Timestamp {
	return min(max(preferred, store.options.Clock.GetPhysicalTime().Add(-store.getMaxGCLag())), latest)
}

func (store *Store) getClockStepDelay() time.Duration {
	return min(store.getHistory(), store.getMaxGCLag(), time.Hour)
}

// limitGCTime returns the time from which a leader measures the history. A new process cannot tell an outage from
// clocks that are ahead, so it takes the time by which the shard's last request for a GC threshold is overdue for a forward step.
func (store *Store) limitGCTime(local *localShard, gcTime hlc.Timestamp) hlc.Timestamp {
	erasure, state := &store.maintenance.erasure, local.replica.GetState()
	age := erasure.clockSteps.GetAge(store.options.Clock)
	if age >= store.getHistory() || state.GCThreshold == 0 {
		return gcTime
	}
	limit := max(state.GCThreshold, state.RequestedGCThreshold).Add(state.GCPolicy.GetHistory())
	if state.AppliedTerm >= local.replica.GetRoute().Term { // Otherwise the log may hold a later threshold.
		if local.maxStartTime == 0 {
			local.maxStartTime = limit.Add(store.getGCInterval() - age)
		}
		limit = local.maxStartTime.Add(age)
	}
	if age >= store.getClockStepDelay() {
		return store.limitGCLag(limit, gcTime)
	}
	return min(gcTime, limit)
}

// getShardErasureTarget returns the watermark that a replica should reach, given its GC threshold. It
// rises in steps, as far apart as the node's target permits. Their phase differs between shards, and
// between the replicas of one shard, so that rewriting is spread over the whole period.
func (store *Store) getShardErasureTarget(id identity.ShardID, gcThreshold, physicalTime hlc.Timestamp) hlc.Timestamp {
	const phaseCount = 64
	lag := time.Duration(physicalTime - store.getScheduledErasureTarget(physicalTime))
	period := hlc.Timestamp(max(lag-store.getHistory()-store.getGCInterval()-store.getErasureSlack()/2, 1))
	phase := period / phaseCount * hlc.Timestamp((uint64(id)*37+uint64(store.options.NodeID)*13)%phaseCount)
	return max(gcThreshold-min((gcThreshold+phase)%period, gcThreshold), store.getErasureTarget(physicalTime))
}

// advanceErasure makes a replica whose files are behind its target publish its GC threshold and compact.
func (store *Store) advanceErasure(local *localShard, physicalTime hlc.Timestamp) {
	published, applied := local.replica.GetCheckpointState(), local.replica.GetState()
	target := store.getShardErasureTarget(local.id, applied.GetReadThreshold(), physicalTime)
	switch {
	case local.replica.GetMachine().GetTree().GetErasedThrough() >= target:
	case published.GCThreshold < min(applied.GCThreshold, target), published.GetReadThreshold() < min(applied.GetReadThreshold(), target):
		local.replica.RequestCheckpoint()
	default:
		local.needsCompaction = true
	}
}

// proposeMaintenance makes a leader advance its shard's GC policy, GC threshold and cluster version.
func (store *Store) proposeMaintenance(local *localShard, physicalTime hlc.Timestamp, now time.Duration) {
	leader, state := local.replica, local.replica.GetState()
	retryFailure := func(result shard.Result) {
		if result.Error != nil {
			local.nextGCTime = 0
		}
	}
	if version := store.maintenance.clusterVersion; state.ClusterVersion < version {
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_SetClusterVersion{SetClusterVersion: &shardpb.SetClusterVersion{Version: version}}}, retryFailure)
	}
	// A shard without a policy collects nothing, because the first one may have holds.
	if store.proposeGCPolicy(local); state.GCPolicy == nil {
		return
	}
	// Under a hold the command still evicts expired results, and keeps the shard's timestamp recent.
	interval, threshold := store.getGCInterval(), store.limitGCTime(local, physicalTime).Add(-state.GCPolicy.GetHistory())
	heldThreshold := min(threshold, state.GCPolicy.GetHeldTimestamp(local.span))
	// After the history was raised, threshold stays below the shard's for the added time.
	isEvictionDue := threshold < state.GCThreshold && now >= local.nextGCTime+interval
	isStepDue := now >= local.nextGCTime && state.GCThreshold.Add(interval) <= threshold || isEvictionDue
	// A step that frees no space must not spend the log budget, which reads need.
	if isStepDue && !leader.NeedsLogBudget() || store.isEarlyGCDue(local, heldThreshold) {
		local.nextGCTime = now + min(interval, time.Minute)/2
		advance := &shardpb.AdvanceGC{Threshold: uint64(threshold), PassesUnresolvedWrites: true}
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}}, retryFailure)
	}
}

// SetClusterVersion makes the shards that this node leads enable the apply behavior of version.
func (store *Store) SetClusterVersion(version uint32) { store.maintenance.clusterVersion = version }
