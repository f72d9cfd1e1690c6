package store

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/lsm"
)

// Deleted rows free their space in three steps: the leader advances the GC threshold, each replica publishes it
// in a checkpoint, and a compaction drops them. The erasure schedule takes hours over these. This file takes
// each step early when that frees space. See journal/space-reclamation.md.

const (
	// spaceCheckSweepCount is how many sweeps pass between two estimates for one shard, unless a disk is full.
	spaceCheckSweepCount = 20
	// A table is rewritten once the first of these fractions is garbage; the second within
	// reclamationBytesPerSecond of output; and the third on a full disk.
	cheapGarbageFraction, budgetedGarbageFraction, fullDiskGarbageFraction = 0.5, 0.1, 0.04
	reclamationBytesPerSecond                                              = 2 << 20
	// maxReclamationDebtBytes is how far the output may be ahead of that rate.
	maxReclamationDebtBytes = 512 << 20
)

// isSpaceCheckDue spreads the shards' estimates over the sweeps, because they run on the loop.
func (store *Store) isSpaceCheckDue(local *localShard, isDiskFull bool) bool {
	const maxShardsPerSweep = 128
	sweepCount := spaceCheckSweepCount
	if isDiskFull {
		sweepCount = min(1+len(store.shardsByID)/maxShardsPerSweep, sweepCount)
	}
	return (uint64(local.id)+store.maintenance.sweepCount)%uint64(sweepCount) == 0
}

// freesSpace ignores a gain that is small for the node, unless a disk is full.
func (store *Store) freesSpace(local *localShard, current, next hlc.Timestamp, isDiskFull bool) bool {
	minBytes := store.options.Budgets.WriteBufferBytes / 256
	if isDiskFull {
		minBytes = 0
	}
	return local.replica.GetMachine().GetTree().FreesSpace(current, next, minBytes)
}

// isEarlyGCDue reports whether a leader should advance its shard to threshold in this sweep, before the next regular step.
func (store *Store) isEarlyGCDue(local *localShard, threshold hlc.Timestamp) bool {
	isDiskFull := local.replica.HasFullDisk()
	return store.isSpaceCheckDue(local, isDiskFull) && store.freesSpace(local, local.replica.GetState().GCThreshold, threshold, isDiskFull)
}

// reclaimSpace publishes a replica's GC threshold if that frees space, and has its compactions planned again.
func (store *Store) reclaimSpace(local *localShard) {
	isDiskFull := store.maintenance.isDiskFull
	if !store.isSpaceCheckDue(local, isDiskFull) {
		return
	}
	local.needsCompaction = true
	if store.freesSpace(local, local.replica.GetCheckpointState().GCThreshold, local.replica.GetState().GCThreshold, isDiskFull) {
		local.replica.RequestCheckpoint()
	}
}

// mustReleaseLog reports whether the log holds entries older than the history on a full disk. Their rows may be deleted.
func (store *Store) mustReleaseLog(physicalTime hlc.Timestamp) bool {
	return store.maintenance.isDiskFull && store.log.GetLowestTimestamp() < physicalTime.Add(-store.getHistory())
}

// getSpaceOptions returns the options that the compactions of all shards share.
func (store *Store) getSpaceOptions() lsm.PlanOptions {
	state, usage := &store.maintenance.compactions, store.maintenance.diskUsage
	options := lsm.PlanOptions{
		ToleratesGarbage: !state.isSpaceNeeded, IsDiskFull: store.maintenance.isDiskFull, MinReclaimedFraction: cheapGarbageFraction,
		MaxReclamationBytes: max(int64(usage.AvailableBytes)-int64(store.options.Budgets.getLogReserve(usage))-state.runningBytes, 0),
	}
	if options.IsDiskFull {
		options.MinReclaimedFraction = fullDiskGarbageFraction
	} else if state.reclamationDebtBytes < maxReclamationDebtBytes {
		options.MinReclaimedFraction = budgetedGarbageFraction
	}
	return options
}
