package tidemarkpb

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Up to format version 5, a receipt named the recoveries in its shards' lineages. The replay of such logs still needs that.

// computeID returns a number that identifies the recovery, and is not zero.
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
