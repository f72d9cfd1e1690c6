package replica

import pb "github.com/wilvane/tidemark/api/tidemarkpb"

// CheckSplitMemory refuses a split at keys whose copies of wide tombstones would exceed MemoryLimits.MaxTombstoneBytes.
// A hold must take effect, so a split at its bounds passes.
func (replica *Replica) CheckSplitMemory(keys [][]byte) *pb.Error {
	tree, limit := replica.machine.GetTree(), replica.memoryLimits.MaxTombstoneBytes
	usedBytes, _ := tree.EstimateTombstoneBytes()
	addedBytes := tree.EstimateCopiedTombstoneBytes(keys)
	if limit == 0 || addedBytes <= max(limit-usedBytes, replica.memoryLimits.UserTombstoneBytes) || replica.state.GCPolicy.HasHoldBounds(keys) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
		"splitting shard %d at %d keys would copy %d bytes of range tombstones, but --memory leaves them %d on node %d; "+
			"use fewer keys, or retry once the purges are erased", replica.shardID, len(keys), addedBytes, max(limit-usedBytes, 0), replica.host.Node)
}
