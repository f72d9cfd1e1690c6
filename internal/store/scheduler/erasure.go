package scheduler

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

type clockStepFilters struct {
	// clockSteps delays a forward step by getClockStepDelay, and historySteps by the whole history.
	clockSteps, historySteps hlc.StepFilter
	// getProvenTime is nil until SetProvenTimeSource.
	getProvenTime func(age time.Duration) hlc.Timestamp
	// getBackupProgress is nil until SetBackupProgressSource.
	getBackupProgress func(keyspan.Span) hlc.Timestamp
}

// SetProvenTimeSource sets a function that returns the time without any step that may be younger than age, or else zero.
func (scheduler *Scheduler) SetProvenTimeSource(getProvenTime func(age time.Duration) hlc.Timestamp) {
	scheduler.steps.getProvenTime = getProvenTime
}

// SetBackupProgressSource sets a function that returns the timestamp after which the backups may still need the changes of a span.
func (scheduler *Scheduler) SetBackupProgressSource(getBackupProgress func(keyspan.Span) hlc.Timestamp) {
	scheduler.steps.getBackupProgress = getBackupProgress
}

// GetChangeProgress returns the timestamp after which the backups may still need the changes of span, which has users' keys.
func (scheduler *Scheduler) GetChangeProgress(span keyspan.Span) hlc.Timestamp {
	if scheduler.steps.getBackupProgress == nil {
		return hlc.MaxTimestamp
	}
	return scheduler.steps.getBackupProgress(span)
}

// getProvenGCTime returns a time that contains no recent step of the clocks, or zero. No change file is written during an outage,
// so the threshold that results from this time never passes them.
func (scheduler *Scheduler) getProvenGCTime(local Shard) hlc.Timestamp {
	steps, history := &scheduler.steps, scheduler.getShardHistory(local)
	if steps.getProvenTime == nil {
		return 0
	}
	proven := steps.getProvenTime(history)
	if progress := scheduler.getBackupProgress(local); progress < proven {
		return min(proven, progress.Add(history))
	}
	return proven
}

// getGCTime returns the time from which the history is measured. A brief forward step of most clocks does not
// end the history. Of a lasting one, all but getMaxGCLag is followed, because it may be the end of a suspension.
// The rest waits until the versions from before the step have left the history.
func (scheduler *Scheduler) getGCTime() hlc.Timestamp {
	steps, clock := &scheduler.steps, scheduler.Clock
	return scheduler.limitGCLag(steps.historySteps.GetTime(clock, scheduler.Erasure.GetHistory()),
		steps.clockSteps.GetTime(clock, scheduler.getClockStepDelay()))
}

// getMaxGCLag returns how far the GC threshold may fall behind its schedule without delaying getScheduledTarget.
func (scheduler *Scheduler) getMaxGCLag() time.Duration { return 2 * scheduler.Erasure.GetSlack() }

// limitGCLag returns the time closest to preferred that is at most latest, and within getMaxGCLag of the physical time if latest is.
func (scheduler *Scheduler) limitGCLag(preferred, latest hlc.Timestamp) hlc.Timestamp {
	return min(max(preferred, scheduler.Clock.GetPhysicalTime().Add(-scheduler.getMaxGCLag())), latest)
}

func (scheduler *Scheduler) getClockStepDelay() time.Duration {
	return min(scheduler.Erasure.GetHistory(), scheduler.getMaxGCLag(), time.Hour)
}

// limitGCTime returns the time from which a leader measures the history. A new process cannot tell an unmeasured outage from
// clocks that are ahead, so it takes the time by which the shard's last request for a GC threshold is overdue for a forward step.
func (scheduler *Scheduler) limitGCTime(local Shard, gcTime hlc.Timestamp) hlc.Timestamp {
	steps, state := &scheduler.steps, local.Replica.GetState()
	age := steps.clockSteps.GetAge(scheduler.Clock)
	if age >= scheduler.Erasure.GetHistory() || state.GCThreshold == 0 {
		return gcTime
	}
	limit := max(state.GCThreshold, state.RequestedGCThreshold).Add(scheduler.getShardHistory(local))
	if state.AppliedTerm >= local.Replica.GetRoute().Term { // Otherwise the log may hold a later threshold.
		if local.maxStartTime == 0 {
			local.maxStartTime = limit.Add(scheduler.Erasure.GetGCInterval() - age)
		}
		limit = local.maxStartTime.Add(age)
	}
	limit = max(limit, scheduler.getProvenGCTime(local))
	if age >= scheduler.getClockStepDelay() {
		return scheduler.limitGCLag(limit, gcTime)
	}
	return min(gcTime, limit)
}

// getShardHistory returns the history of the regular steps of a shard's GC threshold.
func (scheduler *Scheduler) getShardHistory(local Shard) time.Duration {
	logged := local.Replica.GetState().GCPolicy.GetHistory()
	if local.ID.IsSystem() {
		return max(logged, scheduler.Erasure.GetHistory())
	}
	return logged
}

// advanceErasure makes a replica whose files are behind its target publish its GC threshold and compact.
func (scheduler *Scheduler) advanceErasure(local Shard, physicalTime hlc.Timestamp) {
	published, applied := local.Replica.GetCheckpointState(), local.Replica.GetState()
	target := scheduler.getErasureTarget(local, applied.GetReadThreshold(), physicalTime)
	switch {
	case local.Replica.GetMachine().GetTree().GetErasedThrough() >= target:
	case published.GCThreshold < min(applied.GCThreshold, target), published.GetReadThreshold() < min(applied.GetReadThreshold(), target):
		local.Replica.RequestCheckpoint()
	default:
		scheduler.RequestCompaction(local.ID, local.ShardState)
	}
}

// ProposeMaintenance makes a leader advance its shard's GC policy, GC threshold and cluster version.
func (scheduler *Scheduler) ProposeMaintenance(local Shard, physicalTime hlc.Timestamp, now time.Duration) {
	leader, state := local.Replica, local.Replica.GetState()
	retryFailure := func(result shard.Result) {
		if result.Error != nil {
			local.nextGCTime = 0
		}
	}
	if version := scheduler.clusterVersion; state.ClusterVersion < version {
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_SetClusterVersion{SetClusterVersion: &shardpb.SetClusterVersion{Version: version}}}, retryFailure)
	} else if state.HasGapsToLog() {
		change := &shardpb.SetClusterVersion{Version: state.ClusterVersion, LogGaps: state.UnloggedGaps}
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_SetClusterVersion{SetClusterVersion: change}}, retryFailure)
	}
	// A shard without a policy collects nothing, because the first one may have holds.
	if scheduler.proposeGCPolicy(local); state.GCPolicy == nil {
		return
	}
	scheduler.evictResults(local, now)
	// Under a hold the command still evicts expired results, and keeps the shard's timestamp recent.
	interval, threshold := scheduler.Erasure.GetGCInterval(), scheduler.limitGCTime(local, physicalTime).Add(-scheduler.getShardHistory(local))
	threshold = scheduler.limitThresholdByBackups(local, threshold)
	isBoundDue := local.ID == identity.DirectoryShardID && state.GCThreshold < scheduler.Erasure.early.DirectoryThreshold
	if isBoundDue {
		threshold = max(threshold, scheduler.Erasure.early.DirectoryThreshold)
	}
	advance := scheduler.Erasure.newAdvance(local, threshold)
	threshold, advance.PassesUnresolvedWrites = hlc.Timestamp(advance.Threshold), true
	heldThreshold := min(threshold, state.GCPolicy.GetHeldTimestamp(local.Span))
	if advance.KeepsVersions {
		heldThreshold = min(heldThreshold, state.GetReadThreshold())
	}
	// After the history was raised, threshold stays below the shard's for the added time.
	isEvictionDue := threshold < state.GCThreshold && now >= local.nextGCTime+interval
	isStepDue := now >= local.nextGCTime && state.GCThreshold.Add(interval) <= threshold || isEvictionDue
	if isStepDue || isBoundDue || scheduler.isEarlyGCDue(local, heldThreshold) {
		local.nextGCTime, advance.ErasedThrough = now+min(interval, time.Minute)/2, uint64(scheduler.Erasure.getBoundWatermark(local))
		leader.Propose(&shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: advance}}, retryFailure)
		if state.HasOpenDeparture() {
			leader.Propose(state.NewRecordExposure(false), func(shard.Result) {})
		}
	}
}

// proposeGCPolicy makes a leader log the node's policy if that is newer than its shard's, and differs for the shard.
func (scheduler *Scheduler) proposeGCPolicy(local Shard) {
	policy, logged := scheduler.Erasure.policy.Load(), local.Replica.GetState().GCPolicy
	if local.ID.IsSystem() && policy != nil && policy.Version >= logged.GetVersion() {
		policy = policy.CopyWithoutHolds()
		policy.HistoryNanoseconds = int64(scheduler.Erasure.GetMinSystemHistory())
		policy.Version = max(policy.Version, logged.GetVersion()+1) // Releases before 0.9.0 logged this version with the whole history.
	}
	if policy.GetVersion() <= logged.GetVersion() {
		return
	}
	if policy = policy.ClipTo(local.Replica.GetState().Descriptor.GetKeySpan()); !policy.HasSameEffect(logged) {
		command := &shardpb.Command{Kind: &shardpb.Command_SetGcPolicy{SetGcPolicy: policy}}
		local.Replica.Propose(command, func(shard.Result) { local.nextGCTime = 0 })
	}
}

// SetClusterVersion sets the version that ProposeMaintenance logs, and that the node's tables follow.
func (scheduler *Scheduler) SetClusterVersion(clusterVersion uint32) {
	if scheduler.clusterVersion = clusterVersion; version.BoundedTables.IsEnabled(clusterVersion) {
		scheduler.engine.EnableBoundedTables()
	}
	if version.ZstdBlocks.IsEnabled(clusterVersion) {
		scheduler.engine.EnableZstdBlocks()
	}
}
