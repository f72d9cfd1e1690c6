package tidemarkpb

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// computeID returns a number that is not zero, and equal for two recoveries if IsSame holds.
func (recovery *ShardRecovery) computeID() uint64 {
	hash := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, recovery.Epoch), recovery.ShardStart...))
	return binary.LittleEndian.Uint64(hash[:]) | 1
}

// GetLastRecoveryID returns the ID of the last recovery in the lineage. It is zero without one, and for that of an earlier release.
func (descriptor *ShardDescriptor) GetLastRecoveryID() uint64 {
	if lineage := descriptor.GetLineage(); len(lineage) > 0 && lineage[len(lineage)-1].KeptThrough != 0 {
		return lineage[len(lineage)-1].computeID()
	}
	return 0
}

// AddRecoveryID returns ids with id, unless that is zero. It does not change ids.
func AddRecoveryID(ids []uint64, id uint64) []uint64 {
	if id == 0 || slices.Contains(ids, id) {
		return ids
	}
	return append(slices.Clip(ids), id)
}

// MayHaveGivenUp reports whether the shard overlaps purge, and one of its recoveries after the commit is not known to have kept it.
// The purge's recovery IDs say which came after it: a given-up timestamp can be above those of the recovered history.
func (descriptor *ShardDescriptor) MayHaveGivenUp(purge *Purge) bool {
	_, idSuffix, _ := strings.Cut(purge.Id, "-")
	for _, recovery := range slices.Backward(descriptor.GetLineage()) {
		if len(purge.RecoveryIds) > 0 && slices.Contains(purge.RecoveryIds, recovery.computeID()) {
			break
		}
		if recovery.KeptThrough != 0 && purge.CommitTimestamp > recovery.KeptThrough || slices.Contains(recovery.UnresolvedPurges, idSuffix) {
			return purge.OverlapsSpan(descriptor.GetKeySpan())
		}
	}
	return false
}
