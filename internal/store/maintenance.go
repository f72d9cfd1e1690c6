package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// maintenanceInterval is the period at which the budgets are enforced.
	maintenanceInterval = 100 * time.Millisecond
	// sweepInterval is the period of the work that visits every replica.
	sweepInterval = 500 * time.Millisecond
	// leaderQuerySweepCount is how many sweeps pass between an idle follower's checks of its leader.
	leaderQuerySweepCount = 120
	maxCheckpointCount    = 8
	// maxErasureRewriteBytes bounds a log that is copied although a checkpoint covers it, because the loop reads it into memory.
	maxErasureRewriteBytes = 64 << 20
)

type maintenanceState struct {
	nextSweepTime, nextRotationTime, nextTruncationTime time.Duration
	nextCheckpointTime                                  time.Duration
	sweepCount                                          uint64
	compactions                                         compactionState
	scrub                                               scrubState
	isReclaiming, isRemovingKeptFiles                   bool
	isDiskFull, refusesPointDeletes                     bool
	diskUsage                                           env.DiskUsage
	// deleteAllowanceEnd is the sum of flushed and buffered bytes up to which a node that is short of space accepts point deletes.
	deleteAllowanceEnd int64
	// pauseStartTime is when the applies were paused, or zero.
	pauseStartTime time.Duration

	// checkedBufferBytes is the size of the write buffers at the last enforceBufferBudget.
	checkedBufferBytes int64
	// nextRewriteBytes is the log's WrittenBytes from which uncommitted entries may be rewritten again.
	nextRewriteBytes uint64

	clusterVersion uint32
	erasure        erasureState
	state          stateMemory
}

func (store *Store) runMaintenance() {
	store.options.Loop.Schedule(env.GetAlignedDelay(store.options.Loop.GetWallTime(), maintenanceInterval), store.runMaintenance)
	if now := store.options.Loop.GetMonotonicTime(); now >= store.maintenance.nextSweepTime {
		store.maintenance.nextSweepTime = now + sweepInterval - maintenanceInterval/2
		store.sweepReplicas(now)
	}
	store.volumes.operations.advanceAge(store.getPauseDuration())
	store.reclaimFiles()
	store.saveLossRecord()
	store.enforceBudgets()
}

func (store *Store) sweepReplicas(now time.Duration) {
	store.maintenance.sweepCount++
	store.sampleErasedThrough()
	physicalTime, gcTime := store.options.Clock.GetPhysicalTime(), store.getGCTime()
	for local := range store.listReplicas() {
		store.advanceErasure(local, physicalTime)
		store.reclaimSpace(local)
		if merge := local.replica.GetMachine().GetTree().PlanTombstoneMerge(); merge != nil {
			store.options.Executor.Submit(env.TaskBackground, merge)
		}
		local.replica.OfferCatchUp()
		if local.replica.IsLeader() {
			store.proposeMaintenance(local, gcTime, now)
		} else if (uint64(local.id)+store.maintenance.sweepCount)%leaderQuerySweepCount == 0 {
			local.replica.QueryLeader()
		}
	}
	store.chargeStateMemory()
	store.measureGarbage()
	store.startScrub(now)
	store.requestRepairs()
	store.removeOrphanLogs()
	if store.hasKeptFiles() && (store.hasEveryReplica() || store.maintenance.isDiskFull && store.isEveryReplicaAdmitted()) {
		store.removeKeptFiles()
	}
	store.startSnapshots()
}

// enforceBudgets starts the checkpoints, truncations and compactions that are due.
func (store *Store) enforceBudgets() {
	store.enforceBufferBudget()
	store.truncateLog()
	store.startCompactions()
}

func (store *Store) enforceBufferBudget() {
	budget := store.getBufferBudget()
	bufferBytes := store.engine.GetBufferBytes()
	store.maintenance.checkedBufferBytes = bufferBytes
	pauseBytes, flushBytes := budget*5/4, budget*3/4
	if store.maintenance.refusesPointDeletes {
		// No new rows arrive, and only applied range deletes and GC thresholds can make room for the buffers.
		// The buffers count against the free space with their size in memory until they are flushed.
		pauseBytes, flushBytes = store.options.Budgets.WriteBufferBytes*3/2, budget/8
	}
	isPaused := bufferBytes > pauseBytes
	if !isPaused {
		store.maintenance.pauseStartTime = 0
	} else if store.maintenance.pauseStartTime == 0 {
		store.maintenance.pauseStartTime = store.options.Loop.GetMonotonicTime()
	}
	store.host.SetApplyPaused(isPaused)
	if excessBytes := bufferBytes - flushBytes; excessBytes > 0 {
		store.flushLargestBuffers(excessBytes)
	}
}

// flushLargestBuffers checkpoints the replicas with the largest write buffers, until the checkpoints
// in flight release excessBytes.
func (store *Store) flushLargestBuffers(excessBytes int64) {
	type candidate struct {
		local       *localShard
		bufferBytes int64
	}
	var candidates []candidate
	runningCount := 0
	for local := range store.listReplicas() {
		bufferBytes := local.replica.GetMachine().GetTree().GetStats().BufferBytes
		if local.replica.IsCheckpointing() {
			excessBytes -= bufferBytes
			runningCount++
		} else if bufferBytes > 0 {
			candidates = append(candidates, candidate{local, bufferBytes})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(right.bufferBytes, left.bufferBytes) })
	for _, candidate := range candidates {
		if excessBytes <= 0 || runningCount >= maxCheckpointCount {
			return
		}
		candidate.local.replica.RequestCheckpoint()
		excessBytes -= candidate.bufferBytes
		runningCount++
	}
}

// reserveCheckpointSlot spreads the checkpoints that release one segment over time. Nearly every replica
// pins it, and the nodes of a cluster reach its age limit together.
func (store *Store) reserveCheckpointSlot(now time.Duration) bool {
	const maxSpreadTime, minTurnCount = 30 * time.Second, 300
	if now < store.maintenance.nextCheckpointTime {
		return false
	}
	spacing := min(store.getErasureSlack()/2, maxSpreadTime) / time.Duration(max(len(store.shardsByID), minTurnCount))
	store.maintenance.nextCheckpointTime = max(store.maintenance.nextCheckpointTime, now-maintenanceInterval) + spacing
	return true
}

// truncateLog releases the oldest segment while the log is too large, or too old for the erasure
// deadline. The log is kept that long so that a follower rarely needs a snapshot.
func (store *Store) truncateLog() {
	limit, logBytes := store.options.Budgets.LogBytes, store.log.GetBytes()
	physicalTime, lowestTimestamp := store.options.Clock.GetPhysicalTime(), store.log.GetLowestTimestamp()
	target := store.getErasureTarget(physicalTime)
	isOld := lowestTimestamp < max(target, store.getScheduledErasureTarget(physicalTime).Add(store.getErasureSlack())) ||
		(len(store.shardsByID) == 0 && lowestTimestamp != hlc.MaxTimestamp) || store.mustReleaseLog(physicalTime)
	// A segment that is released early can be overwritten before it is due, and so be recycled.
	isAging := store.log.GetRecyclableTimestamp() < store.getScheduledErasureTarget(physicalTime).Add(3*store.getErasureSlack())
	// Range deletes must not grow the log on a disk that is short of space.
	isSpaceNeeded := store.maintenance.refusesPointDeletes && store.log.GetRecyclableTimestamp() != hlc.MaxTimestamp
	if logBytes <= limit && !isOld && !isAging && !isSpaceNeeded {
		return
	}
	now, rotationInterval := store.options.Loop.GetMonotonicTime(), min(store.getErasureSlack()/2, 5*time.Second)
	if isOld && now >= store.maintenance.nextRotationTime {
		store.maintenance.nextRotationTime = now + rotationInterval
		wasSingle := store.log.GetStats().SegmentCount == 1
		// A segment that was just sealed has entries that lazy followers lack. It stays until a failure of
		// the leader would have been detected, or the successor would have to send them snapshots.
		if store.log.Rotate(); wasSingle && store.log.GetStats().SegmentCount > 1 {
			store.maintenance.nextTruncationTime = now + min(rotationInterval*3/5, time.Second)
		}
	}
	if logBytes <= limit && now < store.maintenance.nextTruncationTime {
		return
	}
	waitsForFollowers := logBytes <= 2*limit && lowestTimestamp >= target
	isUrgent := logBytes > limit*5/4 || lowestTimestamp < target
	// At one segment per call, the erasure of a backlog would take a maintenanceInterval for each.
	var previous []raftlog.Pin
	for pins := store.log.GetPinningGroups(); !slices.Equal(pins, previous); pins = store.log.GetPinningGroups() {
		if previous != nil && !store.log.IsPinnedBelow(target) {
			break
		}
		store.releasePins(pins, logBytes, waitsForFollowers, isUrgent, isOld)
		previous = pins
	}
}

// releasePins truncates each group of pins that can be, and prepares that for the others.
func (store *Store) releasePins(pins []raftlog.Pin, logBytes int64, waitsForFollowers, isUrgent, isOld bool) {
	// Rewrites are limited to half of the log's writes, so that they cannot sustain themselves.
	now, writtenBytes := store.options.Loop.GetMonotonicTime(), store.log.GetStats().WrittenBytes
	mayRewrite := logBytes > store.options.Budgets.LogBytes && writtenBytes >= store.maintenance.nextRewriteBytes
	// A rewritten value keeps the log old, so the age of its new segment separates two rewrites for erasure.
	// Logs that continue no checkpoint and nodes with kept files get none: an absent segment or manifest that returns must still join the log.
	isErasureDue := isOld && store.log.GetPinnedSegmentAge() >= store.getErasureSlack() && !store.hasKeptFiles()
	rewriteGroup := func(group *raftlog.Group) {
		group.Rewrite(shard.GetEntryWatermark)
		store.maintenance.nextRewriteBytes = max(store.maintenance.nextRewriteBytes, writtenBytes) + 2*uint64(group.GetBytes())
	}
	rewriteSmallGroup := func(group *raftlog.Group) {
		if group.GetBytes() <= min(store.options.Budgets.WriteBufferBytes, maxErasureRewriteBytes) {
			rewriteGroup(group)
		}
	}
	for _, pin := range pins {
		pinning, _ := store.findReplica(pin.Key.ShardID)
		switch local := store.shardsByID[pin.Key.ShardID]; {
		case mayRewrite && local != nil && local.keptLog != nil && !local.isBusy:
			// The tables that cover its prefix are corrupt, so only a leader shows that the prefix is no last copy.
			if store.loss.offeredShards[local.id] {
				local.keptLog.Truncate(local.keptLog.checkpoint.AppliedIndex)
			}
			rewriteGroup(local.keptLog.Group)
		case isErasureDue && local != nil && local.keptLog != nil && !local.isBusy:
			// It is not truncated, because the tables that cover its prefix are corrupt.
			if kept := local.keptLog; kept.GetKey() == pin.Key && kept.GetTerm(kept.checkpoint.AppliedIndex) == kept.checkpoint.AppliedTerm {
				rewriteSmallGroup(kept.Group)
			}
		case mayRewrite && local == nil && store.log.FindKeptGroup(pin.Key) != nil:
			rewriteGroup(store.log.FindKeptGroup(pin.Key))
		case pinning == nil || pinning.GetID() != pin.Key.ReplicaID:
		case store.loss.isAffected(pin.Key.ShardID) && !store.isAdmitted(pin.Key.ShardID) && !store.loss.offeredShards[pin.Key.ShardID]:
			// A manifest that returns replaces the later checkpoints, and no leader has shown that the entries in them are no last copy.
			// The admission usually precedes isUrgent, which saves the rewrite.
			if mayRewrite && isUrgent {
				rewriteGroup(pinning.GetLogGroup())
			} else if isErasureDue {
				rewriteSmallGroup(pinning.GetLogGroup())
			}
		case logBytes <= store.getSnapshotLogLimit() && pinning.GetReplicatedIndex() < pin.LastIndex && store.isLogNeededBySnapshot(pinning):
			// The entries after the snapshot would otherwise keep those of other shards for as long as it takes.
			if group := pinning.GetLogGroup(); isErasureDue && !waitsForFollowers {
				if group.CommitAndTruncate(store.getLowestSnapshotIndex(pinning)); group.GetBaseIndex() < pin.LastIndex {
					rewriteSmallGroup(group)
				}
			}
		case pinning.GetCheckpointState().AppliedIndex < pin.LastIndex:
			checkpointIndex, group := pinning.GetCheckpointState().AppliedIndex, pinning.GetLogGroup()
			if commitIndex := pinning.GetCommitIndex(); pinning.GetState().AppliedIndex >= min(pin.LastIndex, commitIndex) && checkpointIndex < commitIndex {
				if !pinning.IsCheckpointing() && (isUrgent || store.reserveCheckpointSlot(now)) {
					pinning.RequestCheckpoint()
				}
			} else if (mayRewrite || isErasureDue) && checkpointIndex == commitIndex {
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
func (store *Store) getSnapshotLogLimit() int64 {
	budgets, usage := store.options.Budgets, store.maintenance.diskUsage
	unreservedBytes := max(0, int64(usage.AvailableBytes-budgets.getDiskReserve(usage)))
	return 4*budgets.LogBytes + min(store.maintenance.compactions.tableBytes, unreservedBytes/2)
}
