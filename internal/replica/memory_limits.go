package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxExemptSpanCount is the number of range deletes that a write may always have, so that deletion stays possible.
	maxExemptSpanCount = 16
	// tombstoneOverheadBytes estimates the memory of a tombstone without its bounds.
	tombstoneOverheadBytes = 200
)

// MemoryLimits bound the input that a leader logs and that no replica can evict. Zero means no limit.
type MemoryLimits struct {
	// CrossShardOperationCount bounds one cross-shard write, which the replicas hold decoded until it finishes.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the shard's tombstones from which large purges are refused.
	TombstoneBytes int64
	// UserTombstoneBytes is what each user's large purges, up to each size class, may take regardless of TombstoneBytes, so that no user blocks another.
	UserTombstoneBytes int64
}

// SetMemoryLimits replaces the replica's limits.
func (replica *Replica) SetMemoryLimits(limits MemoryLimits) { replica.memoryLimits = limits }

// EstimateLargePurgeBytes returns the memory of the tombstones of those spans that overlap region, or zero if they are exempt from the limit.
func EstimateLargePurgeBytes(spans []*pb.Span, region keyspan.Span) (byteCount int64) {
	spanCount := 0
	for _, span := range spans {
		if span.GetKeySpan().Overlaps(region) {
			spanCount++
			byteCount += int64(tombstoneOverheadBytes + len(span.Start) + len(span.End))
		}
	}
	if spanCount <= maxExemptSpanCount {
		return 0
	}
	return byteCount
}

// checkMemoryLimits refuses a write, or a part of one, that exceeds the limits, and otherwise charges it to its user. The error is not
// OVERLOADED: tombstones stay for hours, and the retries of a part would block the reads of the other parts.
func (replica *Replica) checkMemoryLimits(request *pb.WriteRequest, isCrossShard bool) *pb.Error {
	spanCount := len(request.GetRangeDeletes())
	operationCount := len(request.GetMutations()) + spanCount
	if limit := replica.memoryLimits.CrossShardOperationCount; isCrossShard && limit > 0 && operationCount > limit {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write crosses shards and has %d operations, above the limit of %d that --memory sets on node %d; write smaller batches",
			operationCount, limit, replica.host.Node)
	}
	if spanCount <= maxExemptSpanCount {
		return nil
	}
	byteCount, failure := replica.CheckTombstoneMemory(request)
	if byteCount > 0 && failure == nil {
		replica.largePurges.addPurge(shardpb.ConvertRequestID(request.Id), request.Purge.GetPrincipal(), byteCount, replica.host.Clock.GetPhysicalTime())
	}
	return failure
}

// CheckTombstoneMemory returns what the range deletes of request would newly charge to its user, or why the leader refuses them.
func (replica *Replica) CheckTombstoneMemory(request *pb.WriteRequest) (byteCount int64, _ *pb.Error) {
	limits, tree := replica.memoryLimits, replica.machine.GetTree()
	byteCount = EstimateLargePurgeBytes(request.RangeDeletes, replica.state.Descriptor.GetKeySpan())
	if limits.TombstoneBytes == 0 || byteCount == 0 {
		return 0, nil
	}
	replica.largePurges.expirePurges(tree.GetTombstonesDroppedThrough())
	userBytes := replica.largePurges.sumUserBytes(request.Purge.GetPrincipal(), byteCount)
	if request.Id != nil && replica.largePurges.chargedIDs[shardpb.ConvertRequestID(request.Id)] {
		userBytes, byteCount = userBytes-byteCount, 0 // An earlier attempt is charged.
	}
	if usedBytes, _ := tree.EstimateTombstoneBytes(); usedBytes >= limits.TombstoneBytes && userBytes > limits.UserTombstoneBytes {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write has %d range deletes, above the limit of %d that applies while the range tombstones of shard %d "+
				"take %d bytes of the %d that --memory leaves them on node %d, and this user's large purges %d bytes of them; "+
				"merge the spans, or send fewer in each write",
			len(request.RangeDeletes), maxExemptSpanCount, replica.shardID, usedBytes, limits.TombstoneBytes, replica.host.Node, userBytes)
	}
	return byteCount, nil
}
