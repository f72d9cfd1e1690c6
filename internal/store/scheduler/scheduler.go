// Package scheduler decides when a node's replicas checkpoint, compact, erase, truncate their logs and verify their tables.
//
// Everything here belongs to the node's event loop unless its comment says otherwise.
package scheduler

import (
	"iter"
	"log/slog"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store/diskspace"
)

const (
	// MaintenanceInterval is the period at which the budgets are enforced.
	MaintenanceInterval = 100 * time.Millisecond
	// SweepInterval is the period of the work that visits the replicas.
	SweepInterval = 500 * time.Millisecond
	// leaderQuerySweepCount is how many sweeps pass between an idle follower's checks of its leader.
	leaderQuerySweepCount = 120
	maxCheckpointCount    = 8
	// maxVisitsPerCall bounds the mean cost of a frequent call: a pass over n shards runs once in n/maxVisitsPerCall calls.
	maxVisitsPerCall = 64
)

// Shard is a shard whose replica is running.
type Shard struct {
	ID      identity.ShardID
	Span    keyspan.Span
	Replica *replica.Replica
	*ShardState
}

// ShardState is the scheduler's state of one shard. It outlives a replica that a snapshot replaces.
type ShardState struct {
	needsCompaction, isCompacting bool
	nextGCTime, nextEvictionTime  time.Duration
	// maxStartTime is the latest start of the process that the GC threshold implied when it first led the shard, or zero.
	maxStartTime  hlc.Timestamp
	backupWait    backupWait
	checkpointAge checkpointAge
	// sweepNumber is that of the last sweep that has visited the shard, and measured usage.
	sweepNumber, previousSweepNumber uint64
	usage                            shardUsage
}

// ReplicaSet is the scheduler's view of the node's replicas.
type ReplicaSet interface {
	// ListRunningShards yields the shards in a repeatable order.
	ListRunningShards() iter.Seq[Shard]
	FindRunningShard(identity.ShardID) (_ Shard, isRunning bool)
	// FindRunningReplica returns nil if the shard has none.
	FindRunningReplica(identity.ShardID) *replica.Replica
	// GetShardCount includes the shards whose replica is stopped.
	GetShardCount() int
	DescribeLogOwner(identity.ShardID) LogOwner
	// HasKeptFiles reports whether the node keeps files after a loss.
	HasKeptFiles() bool
	// HandleStorageError stops the replica.
	HandleStorageError(*replica.Replica, error)
}

// OutgoingSnapshots reports which entries the receivers of a leader's snapshots will need.
type OutgoingSnapshots interface {
	IsLogNeeded(leader *replica.Replica) bool
	GetLowestIndex(leader *replica.Replica) uint64
}

// Budgets are the limits that the scheduler enforces over all replicas.
type Budgets struct {
	BlockCacheBytes int64
	// WriteBufferBytes bounds the write buffers, including those being flushed.
	WriteBufferBytes int64
	// LogBytes is the size at which the log is truncated. A lagging follower can hold it at twice that.
	LogBytes int64
	// ReplayEntryCount bounds the applied entries that no checkpoint covers, unless it is zero. The write buffers bound only their rows.
	ReplayEntryCount int64
	// CompactionCount is how many compactions may run at once.
	CompactionCount int
	// MergeFanIn is lsm.PlanOptions.FanIn.
	MergeFanIn int
	// CrossShardOperationCount is that of replica.MemoryLimits.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the node's range tombstones from which it refuses large purges, or zero for no limit.
	TombstoneBytes int64
	// From MaxTombstoneBytes it refuses all purges, from SealBytes new seals, and from ResultBytes it evicts the results of writes early.
	MaxTombstoneBytes, SealBytes, ResultBytes int64
}

// Options configures a Scheduler.
type Options struct {
	Budgets
	Loop      env.Loop
	Executor  env.Executor
	Clock     *hlc.Clock
	Logger    *slog.Logger
	Replicas  ReplicaSet
	Snapshots OutgoingSnapshots
	Disk      *diskspace.Allocator
	Erasure   *ErasureSchedule
	Scrubber  *Scrubber
	// LostSpans are the data shards that the last recovery has left without a log.
	LostSpans []keyspan.Span
}

// Scheduler starts the background work of a node's replicas.
type Scheduler struct {
	Options
	engine *lsm.Engine
	log    *raftlog.Log
	host   *replica.Host

	nextRotationTime, nextTruncationTime, nextCheckpointTime time.Duration
	// pauseStartTime is when the applies were paused, or zero.
	pauseStartTime time.Duration
	// checkedBufferBytes is the size of the write buffers at the last enforceBufferBudget.
	checkedBufferBytes int64
	// checkpointedEntryCount is the part of the host's AppliedEntries that checkpoints covered at the last count.
	checkpointedEntryCount int64
	// finishedCheckpointCount counts the checkpoints since HandleFinishedCheckpoint last called TruncateLog.
	finishedCheckpointCount int
	// nextRewriteBytes is the log's WrittenBytes from which uncommitted entries may be rewritten again.
	nextRewriteBytes uint64
	// writtenBytesAtSeal counts the log's writes through the header of the last segment that limitLogOnFullDisk has started.
	writtenBytesAtSeal uint64

	sweep          sweepState
	clusterVersion uint32
	compactions    compactionState
	steps          clockStepFilters
	stateMemory    stateMemory
}

// AttachStorage must precede all work. It is separate from Options, because the engine is opened with PaceFlush and PaceCompaction.
func (scheduler *Scheduler) AttachStorage(engine *lsm.Engine, log *raftlog.Log, host *replica.Host) {
	scheduler.engine, scheduler.log, scheduler.host = engine, log, host
}

// SweepReplicas visits the active replicas and some idle ones. Call it once per SweepInterval.
func (scheduler *Scheduler) SweepReplicas(now time.Duration) {
	shards := scheduler.startSweep()
	physicalTime, gcTime := scheduler.Clock.GetPhysicalTime(), scheduler.getGCTime()
	logWrittenBytes := scheduler.log.GetStats().WrittenBytes
	for _, local := range shards {
		scheduler.advanceErasure(local, physicalTime)
		scheduler.staggerCheckpoint(local, logWrittenBytes)
		scheduler.reclaimSpace(local)
		if merge := local.Replica.GetMachine().GetTree().PlanTombstoneMerge(); merge != nil {
			scheduler.Executor.Submit(env.TaskBackground, merge)
		}
		local.Replica.OfferCatchUp()
		scheduler.measureBackupWait(local, gcTime)
		if local.Replica.IsLeader() {
			scheduler.ProposeMaintenance(local, gcTime, now)
		} else if local.isDue(leaderQuerySweepCount) {
			local.Replica.QueryLeader()
		}
	}
	scheduler.measureShards(shards)
	scheduler.chargeStateMemory(shards)
	scheduler.updateUrgency()
	scheduler.Scrubber.startStep(now, scheduler.compactions.tableBytes)
}

// EnforceBudgets starts the checkpoints, truncations and compactions that are due.
func (scheduler *Scheduler) EnforceBudgets() {
	scheduler.enforceBufferBudget()
	scheduler.enforceEntryBudget()
	scheduler.TruncateLog()
	state := &scheduler.compactions
	if state.queueAge++; state.queueAge*maxVisitsPerCall >= len(state.queue) {
		scheduler.startCompactions()
	} else {
		scheduler.fillCompactionSlots()
	}
}

// HandleFinishedCheckpoint starts the work that has waited for a checkpoint. All replicas may finish one at the same time,
// so it leaves most passes over the waiting compactions and the log's pins to the periodic EnforceBudgets.
func (scheduler *Scheduler) HandleFinishedCheckpoint() {
	scheduler.enforceBufferBudget()
	scheduler.enforceEntryBudget()
	scheduler.finishedCheckpointCount++
	if scheduler.finishedCheckpointCount*maxVisitsPerCall >= scheduler.Replicas.GetShardCount() {
		scheduler.finishedCheckpointCount = 0
		scheduler.TruncateLog()
	}
	scheduler.fillCompactionSlots()
}
