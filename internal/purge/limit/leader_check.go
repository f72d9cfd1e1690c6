package limit

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// IsWithinLimitsOnLeader reports whether this node leads one shard that holds spans, and is itself within the limits.
//
// The leadership is not confirmed, so the caller must propose the purge to that replica at once. Its commit then shows that no
// later leader had logged other limits or more rows.
func (checker *Checker) IsWithinLimitsOnLeader(spans []*pb.Span, cutoff hlc.Timestamp) bool {
	spans = shardpb.MergeSpans(spans)
	hull := shardpb.GetHull(spans)
	shardID, _ := checker.options.Store.FindShard(hull.Start)
	machine, unappliedBytes := checker.findLeader(shardID, cutoff)
	if machine == nil || !machine.GetState().Descriptor.GetKeySpan().ContainsSpan(hull) {
		return false
	}
	checker.observeLimits(machine.GetState().RequestPolicy.GetLimits())
	return unappliedBytes+boundStoredBytes(machine, spans) <= checker.getLimits().MaxBytes
}

// findLeader returns the shard's machine and replica.Replica.BoundUnappliedBytes, or nil if that is unknown.
func (checker *Checker) findLeader(shardID identity.ShardID, cutoff hlc.Timestamp) (*shard.Machine, uint64) {
	if leader := checker.options.Store.Voters.FindReplica(shardID); leader != nil {
		if byteCount, isKnown := leader.BoundUnappliedBytes(cutoff); isKnown {
			return leader.GetMachine(), byteCount
		}
	}
	return nil, 0
}

// boundStoredBytes returns the size of all versions of the shard, and of the puts that are prepared in the sorted and disjoint spans.
func boundStoredBytes(machine *shard.Machine, spans []*pb.Span) uint64 {
	preparedBytes := sumPreparedPuts(machine, spans, hlc.MaxTimestamp) // A concurrent apply moves them into the tree.
	return preparedBytes + machine.GetTree().GetMaxRawBytes()
}
