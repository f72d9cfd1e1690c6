package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// maxExemptSpanCount is the number of range deletes that a write may always have, so that deletion stays possible.
const maxExemptSpanCount = 16

// MemoryLimits bound the input that a leader logs and that no replica can evict. Zero means no limit.
type MemoryLimits struct {
	// CrossShardOperationCount bounds one cross-shard write, which the replicas hold decoded until it finishes.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the shard's tombstones from which writes of over maxExemptSpanCount spans are refused.
	TombstoneBytes int64
}

// SetMemoryLimits replaces the replica's limits.
func (replica *Replica) SetMemoryLimits(limits MemoryLimits) { replica.memoryLimits = limits }

// checkMemoryLimits refuses a write, or a part of one, that exceeds the limits. The error is not
// OVERLOADED: tombstones stay for hours, and the retries of a part would block the reads of the other parts.
func (replica *Replica) checkMemoryLimits(request *pb.WriteRequest, isCrossShard bool) *pb.Error {
	limits, spanCount := replica.memoryLimits, len(request.GetRangeDeletes())
	operationCount := len(request.GetMutations()) + spanCount
	if limit := limits.CrossShardOperationCount; isCrossShard && limit > 0 && operationCount > limit {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write crosses shards and has %d operations, above the limit of %d that --memory sets on node %d; write smaller batches",
			operationCount, limit, replica.host.Node)
	}
	if limits.TombstoneBytes == 0 || spanCount <= maxExemptSpanCount {
		return nil
	}
	if usedBytes, _ := replica.machine.GetTree().EstimateTombstoneBytes(); usedBytes >= limits.TombstoneBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write has %d range deletes, above the limit of %d that applies while the range tombstones of shard %d take %d bytes "+
				"of the %d that --memory leaves them on node %d; merge the spans, or send fewer in each write",
			spanCount, maxExemptSpanCount, replica.shardID, usedBytes, limits.TombstoneBytes, replica.host.Node)
	}
	return nil
}
