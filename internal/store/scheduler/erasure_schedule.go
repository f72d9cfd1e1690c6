package scheduler

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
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

// ErasureSchedule derives the erasure targets of a node from the GC policy.
type ErasureSchedule struct {
	NodeID identity.NodeID
	// History and ErasureDeadline apply until the node knows the cluster's policy.
	History, ErasureDeadline time.Duration
	// MayLackHolds, unless it is nil, reports whether the policy may lack a hold that a recovery has lost. It runs on the loop.
	MayLackHolds func() bool

	policy                atomic.Pointer[shardpb.GCPolicy]
	reportedErasedThrough hlc.Timestamp
	early                 EarlyTargets
	clusterWatermarks     watermark.Map
}

// SetPolicy sets the node's copy of the cluster's policy, which is immutable.
func (schedule *ErasureSchedule) SetPolicy(policy *shardpb.GCPolicy) { schedule.policy.Store(policy) }

// SetReportedErasedThrough sets the base of the cluster's watermarks, which is a lower bound of GetTarget.
func (schedule *ErasureSchedule) SetReportedErasedThrough(base hlc.Timestamp) {
	schedule.reportedErasedThrough = base
}

// IsGCSuspended reports whether the shard must keep all of its versions, because the policy may lack a hold of them.
func (schedule *ErasureSchedule) IsGCSuspended(id identity.ShardID) bool {
	return !id.IsSystem() && schedule.MayLackHolds != nil && schedule.MayLackHolds()
}

// newAdvance returns the command with which a leader requests threshold. Reads below that need read-held, even if GC is suspended.
func (schedule *ErasureSchedule) newAdvance(local Shard, threshold hlc.Timestamp) *shardpb.AdvanceGC {
	return &shardpb.AdvanceGC{Threshold: uint64(threshold), KeepsVersions: schedule.IsGCSuspended(local.ID)}
}

// GetHistory is safe for concurrent use.
func (schedule *ErasureSchedule) GetHistory() time.Duration {
	return cmp.Or(schedule.policy.Load().GetHistory(), schedule.History)
}

// getWindow returns the erasure deadline less the history. It is safe for concurrent use.
func (schedule *ErasureSchedule) getWindow() time.Duration {
	policy := schedule.policy.Load()
	return cmp.Or(policy.GetErasureDeadline()-policy.GetHistory(), schedule.ErasureDeadline-schedule.History)
}

// GetSlack returns one unit of slack. It is safe for concurrent use.
func (schedule *ErasureSchedule) GetSlack() time.Duration {
	return schedule.getWindow() / 8
}

// GetTarget returns the watermark that every file of the node should have reached by now.
func (schedule *ErasureSchedule) GetTarget(physicalTime hlc.Timestamp) hlc.Timestamp {
	return max(schedule.getScheduledTarget(physicalTime), schedule.reportedErasedThrough)
}

// getScheduledTarget returns the watermark that the erasure deadline requires by now.
func (schedule *ErasureSchedule) getScheduledTarget(physicalTime hlc.Timestamp) hlc.Timestamp {
	slack := schedule.GetSlack()
	return physicalTime.Add(min(max(2*slack, minErasureReserve), 5*slack) - schedule.getWindow() - schedule.GetHistory())
}

// GetGCInterval returns the step by which leaders advance the GC threshold.
func (schedule *ErasureSchedule) GetGCInterval() time.Duration {
	return min(schedule.GetSlack(), max(schedule.GetHistory()/8, SweepInterval))
}

// getShardTarget returns the watermark that a replica should reach, given its GC threshold. It
// rises in steps, as far apart as the node's target permits. Their phase differs between shards, and
// between the replicas of one shard, so that rewriting is spread over the whole period.
func (schedule *ErasureSchedule) getShardTarget(id identity.ShardID, gcThreshold, physicalTime hlc.Timestamp) hlc.Timestamp {
	const phaseCount = 64
	lag := time.Duration(physicalTime - schedule.getScheduledTarget(physicalTime))
	period := hlc.Timestamp(max(lag-schedule.GetHistory()-schedule.GetGCInterval()-schedule.GetSlack()/2, 1))
	phase := period / phaseCount * hlc.Timestamp((uint64(id)*37+uint64(schedule.NodeID)*13)%phaseCount)
	return max(gcThreshold-min((gcThreshold+phase)%period, gcThreshold), schedule.GetTarget(physicalTime), schedule.early.Shards[id])
}
