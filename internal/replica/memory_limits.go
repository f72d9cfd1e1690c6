package replica

import (
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const (
	// maxExemptSpanCount is the number of range deletes that a write may always have, so that deletion stays possible.
	maxExemptSpanCount = 16
	// maxExemptTombstoneBytes exempts more spans with short bounds. It is half of what maxExemptSpanCount spans can take.
	maxExemptTombstoneBytes = 128 << 10
	// tombstoneOverheadBytes estimates the memory of a tombstone without its bounds.
	tombstoneOverheadBytes = 200
)

// MemoryLimits bound the input that a leader logs and that no replica can evict. Zero means no limit.
type MemoryLimits struct {
	// CrossShardOperationCount bounds one cross-shard write, which the replicas hold decoded until it finishes.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the shard's tombstones from which large purges are refused.
	TombstoneBytes int64
	// UserTombstoneBytes is what each user's large purges may take regardless of TombstoneBytes, so that no user blocks another.
	UserTombstoneBytes int64
}

// largePurge is a write above both exemptions that the replica has admitted as the leader. It is only in memory.
type largePurge struct {
	id        tombstone.RequestID
	user      string
	byteCount int64
	timestamp hlc.Timestamp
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
	if spanCount <= maxExemptSpanCount || byteCount <= maxExemptTombstoneBytes {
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
		replica.largePurges = append(replica.largePurges, largePurge{
			id: shardpb.ConvertRequestID(request.Id), user: strings.Clone(request.Purge.GetPrincipal()), byteCount: byteCount,
			timestamp: replica.host.Clock.GetPhysicalTime(),
		})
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
	droppedThrough, userBytes := tree.GetTombstonesDroppedThrough(), int64(0)
	replica.largePurges = slices.DeleteFunc(replica.largePurges, func(purge largePurge) bool { return purge.timestamp <= droppedThrough })
	for _, purge := range replica.largePurges {
		if request.Id != nil && purge.id == shardpb.ConvertRequestID(request.Id) {
			byteCount = 0 // An earlier attempt is charged.
		} else if purge.user == request.Purge.GetPrincipal() {
			userBytes += purge.byteCount
		}
	}
	if usedBytes, _ := tree.EstimateTombstoneBytes(); usedBytes >= limits.TombstoneBytes && userBytes > limits.UserTombstoneBytes {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write has %d range deletes, above the limit of %d, or %d bytes of tombstones, that applies while the range tombstones of shard %d "+
				"take %d bytes of the %d that --memory leaves them on node %d, and this user's large purges %d bytes of them; "+
				"merge the spans, or send fewer in each write",
			len(request.RangeDeletes), maxExemptSpanCount, maxExemptTombstoneBytes, replica.shardID, usedBytes, limits.TombstoneBytes,
			replica.host.Node, userBytes)
	}
	return byteCount, nil
}
