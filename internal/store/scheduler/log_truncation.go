package scheduler

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
)

// maxErasureRewriteBytes bounds a log that is copied although a checkpoint covers it, because the loop reads it into memory.
const maxErasureRewriteBytes = 64 << 20

// LogOwner describes what depends on the entries of one shard.
type LogOwner struct {
	// HasShard is set if the node holds the shard. Replica is nil unless its replica is running.
	HasShard bool
	Replica  *replica.Replica
	// KeptLog and KeptCheckpoint are those of a corrupt replica whose files no task is changing, or nil.
	KeptLog        *raftlog.Group
	KeptCheckpoint *shard.State
	// HasSnapshotOffer is set if a leader has offered a snapshot since the shard's loss.
	HasSnapshotOffer bool
	// AwaitsRejoin is set if the shard has lost data, and no leader has admitted its replica since.
	AwaitsRejoin bool
}

// reserveCheckpointSlot spreads the checkpoints that release one segment over time. Nearly every replica
// pins it, and the nodes of a cluster reach its age limit together.
func (scheduler *Scheduler) reserveCheckpointSlot(now time.Duration) bool {
	const maxSpreadTime, minTurnCount = 30 * time.Second, 300
	if now < scheduler.nextCheckpointTime {
		return false
	}
	spacing := min(scheduler.Erasure.GetSlack()/2, maxSpreadTime) / time.Duration(max(scheduler.Replicas.GetShardCount(), minTurnCount))
	scheduler.nextCheckpointTime = max(scheduler.nextCheckpointTime, now-MaintenanceInterval) + spacing
	return true
}

// TruncateLog releases the oldest segment while the log is too large, or too old for the erasure
// deadline. The log is kept that long so that a follower rarely needs a snapshot.
func (scheduler *Scheduler) TruncateLog() {
	limit, logBytes := scheduler.LogBytes, scheduler.log.GetBytes()
	physicalTime, lowestTimestamp := scheduler.Clock.GetPhysicalTime(), scheduler.log.GetLowestTimestamp()
	target := scheduler.Erasure.GetTarget(physicalTime)
	isOld := lowestTimestamp < max(target, scheduler.Erasure.getScheduledTarget(physicalTime).Add(scheduler.Erasure.GetSlack())) ||
		lowestTimestamp < scheduler.Erasure.early.Log ||
		(scheduler.Replicas.GetShardCount() == 0 && lowestTimestamp != hlc.MaxTimestamp) || scheduler.mustReleaseLog(physicalTime)
	// A segment that is released early can be overwritten before it is due, and so be recycled.
	isAging := scheduler.log.GetRecyclableTimestamp() < scheduler.Erasure.getScheduledTarget(physicalTime).Add(3*scheduler.Erasure.GetSlack())
	limit = min(limit, scheduler.limitLogOnFullDisk())
	scheduler.Disk.SetLogPinned(limit < min(scheduler.LogBytes, logBytes))
	if logBytes <= limit && !isOld && !isAging {
		return
	}
	now, rotationInterval := scheduler.Loop.GetMonotonicTime(), min(scheduler.Erasure.GetSlack()/2, 5*time.Second)
	if isOld && now >= scheduler.nextRotationTime {
		scheduler.nextRotationTime = now + rotationInterval
		wasSingle := scheduler.log.GetStats().SegmentCount == 1
		// A segment that was just sealed has entries that lazy followers lack. It stays until a failure of
		// the leader would have been detected, or the successor would have to send them snapshots.
		if scheduler.log.Rotate(); wasSingle && scheduler.log.GetStats().SegmentCount > 1 {
			scheduler.nextTruncationTime = now + min(rotationInterval*3/5, time.Second)
		}
	}
	if logBytes <= limit && now < scheduler.nextTruncationTime {
		return
	}
	waitsForFollowers := logBytes <= 2*limit && lowestTimestamp >= target
	target = max(target, scheduler.Erasure.early.Log)
	isUrgent := logBytes > limit*5/4 || lowestTimestamp < target
	// At one segment per call, the erasure of a backlog would take a MaintenanceInterval for each.
	var previous []raftlog.Pin
	for pins := scheduler.log.GetPinningGroups(); !slices.Equal(pins, previous); pins = scheduler.log.GetPinningGroups() {
		if previous != nil && !scheduler.log.IsPinnedBelow(target) {
			break
		}
		scheduler.releasePins(pins, logBytes, waitsForFollowers, isUrgent, isOld)
		previous = pins
	}
}

// limitLogOnFullDisk keeps the growth of the log within its reservation, whatever the size of a segment, and returns the size above which
// the log must be truncated. It seals a segment after each step of writes. That stays for one more step, because followers may lack its entries.
func (scheduler *Scheduler) limitLogOnFullDisk() int64 {
	if !scheduler.Disk.RefusesPointDeletes() {
		scheduler.writtenBytesAtSeal = 0
		return scheduler.LogBytes
	}
	stepBytes, stats, logBytes := scheduler.getLogStepBytes(), scheduler.log.GetStats(), scheduler.log.GetBytes()
	switch growthBytes := stats.WrittenBytes - min(scheduler.writtenBytesAtSeal, stats.WrittenBytes); {
	case growthBytes <= stepBytes && scheduler.hasRestartGrowth():
		return (logBytes + 1) / 2
	case growthBytes <= stepBytes:
		return scheduler.LogBytes
	case stats.SegmentCount == 1 || scheduler.writtenBytesAtSeal == 0:
		scheduler.log.SealSegment()
		scheduler.writtenBytesAtSeal = stats.WrittenBytes + uint64(scheduler.log.GetBytes()-logBytes) + env.DirectBlockBytes
		return scheduler.LogBytes
	case growthBytes <= 4*stepBytes: // TruncateLog waits for live followers up to twice the limit.
		return (logBytes + 1) / 2
	}
	return 0
}

// getLogStepBytes returns the step of limitLogOnFullDisk.
func (scheduler *Scheduler) getLogStepBytes() uint64 {
	usage := scheduler.Disk.GetUsage()
	return min(scheduler.Disk.GetLogReserve(usage), usage.AvailableBytes) / 16
}

// hasRestartGrowth reports whether the disk is full, and earlier runs have added more than a step to the log. WrittenBytes omits them.
func (scheduler *Scheduler) hasRestartGrowth() bool {
	return scheduler.Disk.RefusesPointDeletes() && uint64(scheduler.log.GetRestartBytes()) > scheduler.getLogStepBytes()
}

// canRewriteAfterRestarts reports whether hasRestartGrowth holds, and the uncommitted entries of pins fit in one step.
func (scheduler *Scheduler) canRewriteAfterRestarts(pins []raftlog.Pin) bool {
	if !scheduler.hasRestartGrowth() || scheduler.Replicas.HasKeptFiles() {
		return false
	}
	byteCount := 0
	for _, pin := range pins {
		if pinning := scheduler.Replicas.FindRunningReplica(pin.Key.ShardID); pinning != nil {
			group := pinning.GetLogGroup()
			byteCount += group.GetEntryBytes(pinning.GetCommitIndex()+1, group.GetLastIndex()+1)
		}
	}
	return uint64(byteCount) <= scheduler.getLogStepBytes()
}

// makeWatermarkLookup returns the watermarks with which the entries of group are rewritten. An entry with only keys of LostSpans
// gets the current time, because it delays no receipt: the recovery has given up every earlier purge of those keys, and none can
// commit in the successor. If another recovery revives the shard, that time is still below its new purges.
func (scheduler *Scheduler) makeWatermarkLookup(group *raftlog.Group) func(raft.Entry, hlc.Timestamp) hlc.Timestamp {
	if len(scheduler.LostSpans) == 0 || group.GetKey().ShardID.IsSystem() {
		return shard.GetEntryWatermark
	}
	return func(entry raft.Entry, segmentTimestamp hlc.Timestamp) hlc.Timestamp {
		watermark := shard.GetEntryWatermark(entry, segmentTimestamp)
		if shard.IsEntryWithinSpans(entry, scheduler.LostSpans) {
			return max(watermark, scheduler.Clock.GetPhysicalTime())
		}
		return watermark
	}
}

// releasePins truncates each group of pins that can be, and prepares that for the others.
func (scheduler *Scheduler) releasePins(pins []raftlog.Pin, logBytes int64, waitsForFollowers, isUrgent, isOld bool) {
	// Rewrites are limited to half of the log's writes, so that they cannot sustain themselves.
	now, writtenBytes := scheduler.Loop.GetMonotonicTime(), scheduler.log.GetStats().WrittenBytes
	mayRewrite := logBytes > scheduler.LogBytes && writtenBytes >= scheduler.nextRewriteBytes
	// A rewritten value keeps the log old, so the age of its new segment separates two rewrites for erasure.
	// Logs that continue no checkpoint and nodes with kept files get none: an absent segment or manifest that returns must still join the log.
	isErasureDue := isOld && scheduler.log.GetPinnedSegmentAge() >= scheduler.Erasure.GetSlack() && !scheduler.Replicas.HasKeptFiles()
	isRestartRewriteDue := scheduler.canRewriteAfterRestarts(pins)
	rewriteGroup := func(group *raftlog.Group) {
		group.Rewrite(scheduler.makeWatermarkLookup(group))
		scheduler.nextRewriteBytes = max(scheduler.nextRewriteBytes, writtenBytes) + 2*uint64(group.GetBytes())
	}
	rewriteSmallGroup := func(group *raftlog.Group) {
		if group.GetBytes() <= min(scheduler.WriteBufferBytes, maxErasureRewriteBytes) {
			rewriteGroup(group)
		}
	}
	for _, pin := range pins {
		owner := scheduler.Replicas.DescribeLogOwner(pin.Key.ShardID)
		switch pinning := owner.Replica; {
		case mayRewrite && owner.KeptLog != nil:
			// The tables that cover its prefix are corrupt, so only a leader shows that the prefix is no last copy.
			if owner.HasSnapshotOffer {
				owner.KeptLog.Truncate(owner.KeptCheckpoint.AppliedIndex)
			}
			rewriteGroup(owner.KeptLog)
		case isErasureDue && owner.KeptLog != nil:
			// It is not truncated, because the tables that cover its prefix are corrupt.
			if kept := owner.KeptLog; kept.GetKey() == pin.Key &&
				kept.GetTerm(owner.KeptCheckpoint.AppliedIndex) == owner.KeptCheckpoint.AppliedTerm {
				rewriteSmallGroup(kept)
			}
		case mayRewrite && !owner.HasShard && scheduler.log.FindKeptGroup(pin.Key) != nil:
			rewriteGroup(scheduler.log.FindKeptGroup(pin.Key))
		case pinning == nil || pinning.GetID() != pin.Key.ReplicaID:
		case owner.AwaitsRejoin && !owner.HasSnapshotOffer:
			// A manifest that returns replaces the later checkpoints, and no leader has shown that the entries in them are no last copy.
			// The admission usually precedes isUrgent, which saves the rewrite.
			if mayRewrite && isUrgent {
				rewriteGroup(pinning.GetLogGroup())
			} else if isErasureDue {
				rewriteSmallGroup(pinning.GetLogGroup())
			}
		case logBytes <= scheduler.getSnapshotLogLimit() && pinning.GetReplicatedIndex() < pin.LastIndex &&
			scheduler.Snapshots.IsLogNeeded(pinning):
			// The entries after the snapshot would otherwise keep those of other shards for as long as it takes.
			if group := pinning.GetLogGroup(); isErasureDue && !waitsForFollowers {
				if group.CommitAndTruncate(scheduler.Snapshots.GetLowestIndex(pinning)); group.GetBaseIndex() < pin.LastIndex {
					rewriteSmallGroup(group)
				}
			}
		case pinning.GetCheckpointState().AppliedIndex < pin.LastIndex:
			checkpointIndex, group := pinning.GetCheckpointState().AppliedIndex, pinning.GetLogGroup()
			if commitIndex := pinning.GetCommitIndex(); pinning.GetState().AppliedIndex >= min(pin.LastIndex, commitIndex) &&
				checkpointIndex < commitIndex {
				if !pinning.IsCheckpointing() && (isUrgent || scheduler.reserveCheckpointSlot(now)) {
					pinning.RequestCheckpoint()
				}
			} else if (mayRewrite || isErasureDue || isRestartRewriteDue) && checkpointIndex == commitIndex {
				// A shard without a quorum would otherwise keep this segment and all later ones, with the entries of other shards.
				group.CommitAndTruncate(checkpointIndex)
				rewriteGroup(group)
			}
		case !waitsForFollowers || pinning.GetReplicatedIndex() >= pin.LastIndex:
			pinning.GetLogGroup().CommitAndTruncate(pin.LastIndex)
		}
	}
}

// getSnapshotLogLimit returns the size up to which the log is kept for snapshots in progress. Their duration grows
// with the size of the tables, so the limit does too, within half of the free space above the disk's reserve.
func (scheduler *Scheduler) getSnapshotLogLimit() int64 {
	return 4*scheduler.LogBytes + min(scheduler.compactions.tableBytes, int64(scheduler.Disk.GetUnreservedBytes()/2))
}
