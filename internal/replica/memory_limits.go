package replica

import (
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// A purge of up to maxSmallSpanCount range deletes is small. Those have reserves of their own, so that deletion stays possible.
	maxSmallSpanCount = 16
	// tombstoneOverheadBytes estimates the memory of a tombstone without its bounds.
	tombstoneOverheadBytes = 200
	// An ordinary purge, of up to maxOrdinaryPurgeBytes, has ordinaryReserveFactor times the reserve of the others.
	maxOrdinaryPurgeBytes = 1 << 10
	ordinaryReserveFactor = 4
	// Each user's reserve of seals and policies is MemoryLimits.SealBytes divided by ruleReserveDivisor.
	ruleReserveDivisor = 64
	// minRequestLifetime is how long even a shard that exceeds MemoryLimits.ResultBytes keeps a result.
	// It is the default timeout of the clients' calls.
	minRequestLifetime = 30 * time.Second
)

// MemoryLimits bound the input that a leader logs and that no replica can evict. Zero means no limit.
type MemoryLimits struct {
	// CrossShardOperationCount bounds one cross-shard write, which the replicas hold decoded until it finishes.
	CrossShardOperationCount int
	// TombstoneBytes is the memory of the shard's tombstones from which only the users' reserves remain.
	TombstoneBytes int64
	// UserTombstoneBytes is what each user's purges, up to each size class, may take regardless of TombstoneBytes, so that no user blocks another.
	UserTombstoneBytes int64
	// MaxTombstoneBytes ends the reserves, of which each user and each new leader has its own.
	MaxTombstoneBytes int64
	// SealBytes is the memory of the shard's seals and retention policies from which only the users' reserves remain.
	SealBytes int64
	// ResultBytes is the memory of the shard's stored results from which they are evicted early.
	ResultBytes int64
}

// SetMemoryLimits replaces the replica's limits.
func (replica *Replica) SetMemoryLimits(limits MemoryLimits) { replica.memoryLimits = limits }

// EstimateLargePurgeBytes returns the memory of the tombstones of those spans that overlap region, or zero if they are few.
func EstimateLargePurgeBytes(spans []*pb.Span, region keyspan.Span) int64 {
	if byteCount, spanCount := estimatePurgeBytes(spans, region); spanCount > maxSmallSpanCount {
		return byteCount
	}
	return 0
}

func estimatePurgeBytes(spans []*pb.Span, region keyspan.Span) (byteCount int64, spanCount int) {
	for _, span := range spans {
		if span.GetKeySpan().Overlaps(region) {
			spanCount++
			byteCount += int64(tombstoneOverheadBytes + len(span.Start) + len(span.End))
		}
	}
	return byteCount, spanCount
}

// checkMemoryLimits refuses a write, or a part of one, that exceeds the limits, and otherwise charges it to its user.
func (replica *Replica) checkMemoryLimits(request *pb.WriteRequest, isCrossShard bool) *pb.Error {
	spanCount := len(request.GetRangeDeletes())
	operationCount := len(request.GetMutations()) + spanCount
	if limit := replica.memoryLimits.CrossShardOperationCount; isCrossShard && limit > 0 && operationCount > limit {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"the write crosses shards and has %d operations, above the limit of %d that --memory sets on node %d; write smaller batches",
			operationCount, limit, replica.host.Node)
	}
	if shardpb.ChangesSeals(request) && !request.SealChange.GetIsRemoval() {
		if failure := replica.admitRule(request); failure != nil {
			return failure
		}
	}
	if spanCount == 0 {
		return nil
	}
	charges, byteCount, failure := replica.admitTombstones(request)
	if byteCount > 0 {
		charges.addPurge(shardpb.ConvertRequestID(request.Id), replica.findTombstonePayer(request), byteCount, replica.host.Clock.GetPhysicalTime())
	}
	return failure
}

// admitRule refuses a write that adds a seal or a policy, or charges it to its user's reserve, while the shard is at its limit.
func (replica *Replica) admitRule(request *pb.WriteRequest) *pb.Error {
	usedBytes, limit := replica.state.GetRuleMemoryBytes(), replica.memoryLimits.SealBytes
	if limit == 0 || usedBytes < limit {
		replica.ruleCharges = nil
		return nil
	}
	if change := request.SealChange.GetRetention(); change != nil && replica.state.Retention.FindNeighbors(change.Span.GetKeySpan()).Equal.Timestamp != 0 {
		return nil // A replacement takes no further memory.
	}
	user, maxBytes := request.Purge.GetPrincipal(), limit+limit/2
	if security.IsReserved(user) {
		maxBytes = 2 * limit
	}
	if user == "" || usedBytes >= maxBytes || !replica.chargeRule(user, request, limit/ruleReserveDivisor) {
		return pb.NewInvalidError("the seals of shard %d take %d bytes of the %d that --memory leaves them on node %d; "+
			"remove some seals or retention policies, or raise --memory", replica.shardID, usedBytes, limit, replica.host.Node)
	}
	return nil
}

// CheckTombstoneMemory returns why the leader would refuse the range deletes of request.
func (replica *Replica) CheckTombstoneMemory(request *pb.WriteRequest) *pb.Error {
	_, _, failure := replica.admitTombstones(request)
	return failure
}

// findTombstonePayer returns the name under which the range deletes of request are charged. The policies of one author have
// their own, so that they use neither the reserve of that user's purges nor that of other users' policies.
func (replica *Replica) findTombstonePayer(request *pb.WriteRequest) string {
	if request.Purge.GetPolicyId() != "" {
		for _, policy := range replica.state.Retention.ListRegions(request.RangeDeletes[0].GetKeySpan()) {
			if policy.AuthorHash != 0 {
				return fmt.Sprintf("\x00%x", policy.AuthorHash)
			}
			break
		}
	}
	return request.Purge.GetPrincipal()
}

// admitTombstones returns the bytes that the range deletes of request add to charges, or why the leader refuses them.
func (replica *Replica) admitTombstones(request *pb.WriteRequest) (charges *purgeCharges, byteCount int64, _ *pb.Error) {
	limits, tree := replica.memoryLimits, replica.machine.GetTree()
	byteCount, spanCount := estimatePurgeBytes(request.RangeDeletes, replica.state.Descriptor.GetKeySpan())
	usedBytes, _ := tree.EstimateTombstoneBytes()
	isLarge, isAboveLimit := spanCount > maxSmallSpanCount, usedBytes >= limits.TombstoneBytes
	if limits.TombstoneBytes == 0 || spanCount == 0 || !isLarge && !isAboveLimit {
		return nil, 0, nil
	}
	charges, reserveBytes := &replica.purgeAccounts.large, limits.UserTombstoneBytes
	if byteCount <= maxOrdinaryPurgeBytes {
		charges, reserveBytes = &replica.purgeAccounts.ordinary, ordinaryReserveFactor*max(reserveBytes, maxOrdinaryPurgeBytes)
		limits.MaxTombstoneBytes += limits.MaxTombstoneBytes / 8 // These purges stop last.
	} else if !isLarge {
		charges = &replica.purgeAccounts.small
	}
	charges.expirePurges(tree.GetTombstonesDroppedThrough())
	userBytes := charges.sumUserBytes(replica.findTombstonePayer(request), byteCount)
	if request.Id != nil && charges.chargedIDs[shardpb.ConvertRequestID(request.Id)] {
		userBytes, byteCount = userBytes-byteCount, 0 // An earlier attempt is charged.
	}
	hasReserves := limits.MaxTombstoneBytes == 0 || usedBytes < limits.MaxTombstoneBytes
	if !isAboveLimit || hasReserves && userBytes <= reserveBytes {
		return charges, byteCount, nil
	}
	usage := fmt.Sprintf("the range tombstones of shard %d take %d bytes of the %d that --memory leaves them on node %d",
		replica.shardID, usedBytes, limits.TombstoneBytes, replica.host.Node)
	if request.Purge.GetPolicyId() != "" { // The retries of OVERLOADED would delay the deletes of the other policies.
		return nil, 0, pb.NewInvalidError("%s, and the policies of this author have no reserve left", usage)
	}
	if !isLarge || !hasReserves {
		return nil, 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"%s, and this user has no reserve left for purges of this size; retry after --history, or raise --memory", usage)
	}
	// A smaller purge would pass, and the retries of a part would block the reads of the other parts.
	return nil, 0, pb.NewInvalidError("the write has %d range deletes, above the limit of %d that applies while %s, "+
		"and this user's large purges %d bytes of them; merge the spans, or send fewer in each write",
		len(request.RangeDeletes), maxSmallSpanCount, usage, userBytes)
}

// ExceedsResultMemory reports whether the next AdvanceGC of this leader evicts results early.
func (replica *Replica) ExceedsResultMemory() bool {
	limit := replica.memoryLimits.ResultBytes
	return limit > 0 && replica.machine.GetResultStats().MemoryBytes > limit
}

// getEvictionBound returns the ID timestamp below which the leader evicts results. A retry of such a write gets REQUEST_EXPIRED.
// A shard that exceeds its limit shortens the period that its results cover by the same ratio, and by an eighth for further writes.
func (replica *Replica) getEvictionBound() hlc.Timestamp {
	expiryBound, _ := replica.getRequestWindow()
	if !replica.ExceedsResultMemory() {
		return expiryBound
	}
	now := expiryBound.Add(shard.RequestLifetime)
	period := now - min(max(replica.machine.GetOldestRequestTimestamp(), expiryBound), now)
	limitBytes := replica.memoryLimits.ResultBytes
	keptFraction := float64(limitBytes) / float64(max(replica.machine.GetResultStats().MemoryBytes, limitBytes)) * 7 / 8
	return now.Add(-max(time.Duration(float64(period)*keptFraction), minRequestLifetime))
}
