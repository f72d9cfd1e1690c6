package store

import (
	"errors"
	"time"

	"github.com/wilvane/tidemark/internal/store/snapshot"
)

// A follower keeps its tables until its snapshot is complete, unless the disk holds the shard only once. It then discards them like
// corrupt ones. See journal/bugs/snapshot-needs-disk-space.md.

// freedSpaceTimeout is how long the space of discarded tables waits for the next snapshot of their shard.
const freedSpaceTimeout = time.Minute

var errOutdatedTables = errors.New("the outdated tables were discarded, because the disk has no space for a snapshot beside them")

// discardOutdatedTables makes room for a snapshot like incoming, which has found the disk full, if that will then fit.
// The replica must then rejoin, which needs a quorum of the others, so a leader without one sends no EstimatedBytes.
// A replica without tables cannot take part in a recovery election, so half of the space for compactions is left as a margin.
func (store snapshotInstaller) discardOutdatedTables(incoming *snapshot.Incoming) {
	local := store.shardsByID[incoming.Spec.ShardID]
	if !local.isRunning() || local.replicaID != incoming.Spec.ReplicaID || incoming.EstimatedBytes == 0 || store.isFreedSpaceReserved() {
		return
	}
	// A quorum without this replica has committed a later entry, and so has every committed entry of this one.
	outdated := local.replica
	if outdated.GetStatus().Term != incoming.SenderTerm || outdated.GetLogGroup().GetLastIndex() >= incoming.State.AppliedIndex {
		return
	}
	freedBytes := outdated.GetMachine().GetTree().GetUnsharedTableBytes()
	missingBytes := incoming.EstimatedBytes - store.Disk.GetCompactionSpace()/2
	if usage := store.Disk.GetUsage(); usage.AvailableBytes < store.Disk.GetLogReserve(usage) { // No snapshot may use that reservation.
		missingBytes += int64(store.Disk.GetLogReserve(usage) - usage.AvailableBytes)
	}
	if missingBytes <= 0 || missingBytes > freedBytes {
		return
	}
	store.options.Logger.Warn("discarding the tables of an outdated replica to make room for its snapshot",
		"shard", local.id, "table_bytes", freedBytes, "snapshot_bytes", incoming.EstimatedBytes)
	store.stopUntilSnapshot(outdated, errOutdatedTables)
	local.corruption.freedSpaceDeadline = store.options.Loop.GetMonotonicTime() + freedSpaceTimeout
}

// isFreedSpaceReserved reports whether a replica whose outdated tables were discarded still needs their space.
func (store snapshotInstaller) isFreedSpaceReserved() bool {
	now := store.options.Loop.GetMonotonicTime()
	for local := range store.listShards() {
		deadline := local.corruption.freedSpaceDeadline
		if deadline != 0 && (now < deadline || store.Snapshots.FindTransfer(local.id) != nil) {
			return true
		}
	}
	return false
}
