// Package recoverypb holds the messages of a recovery, and the rules that a stored plan implies.
package recoverypb

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Compare orders two log ends as Raft's elections do. Nil is below every entry.
func (position *Position) Compare(other *Position) int {
	return cmp.Or(cmp.Compare(position.GetTerm(), other.GetTerm()), cmp.Compare(position.GetIndex(), other.GetIndex()))
}

// GetPosition returns the entry at index. Its term is zero if the log lacks it.
func (log *Log) GetPosition(index uint64) *Position {
	position := &Position{Index: index}
	for _, start := range log.TermStarts {
		if start.Index <= index && index <= log.LastIndex {
			position.Term = start.Term
		}
	}
	return position
}

// GetLastEntry returns the end of the log.
func (log *Log) GetLastEntry() *Position { return log.GetPosition(log.LastIndex) }

// GetNode returns the node that has the log.
func (log *Log) GetNode() identity.NodeID { return identity.ReplicaID(log.ReplicaId).GetNode() }

// GetClusterID returns the node's cluster, or zero if it has none or report is nil.
func (report *Report) GetClusterID() uint64 {
	if ids := report.GetClusterIds(); len(ids) > 0 {
		return ids[len(ids)-1]
	}
	return 0
}

// FindMember returns the member with the ID node, or nil. plan may be nil.
func (plan *Plan) FindMember(node identity.NodeID) *Member {
	index, isFound := slices.BinarySearchFunc(plan.GetMembers(), uint32(node), func(member *Member, id uint32) int {
		return cmp.Compare(member.NodeId, id)
	})
	if !isFound {
		return nil
	}
	return plan.Members[index]
}

// IsExcluded reports whether node was left in a predecessor. It has then neither voted nor acknowledged an entry in
// the successor, and never will. plan may be nil.
func (plan *Plan) IsExcluded(node identity.NodeID) bool {
	return uint32(node) < plan.GetNextNodeId() && plan.FindMember(node) == nil
}

// ListSystemShards returns the system shards in key order. The first is the directory.
func (plan *Plan) ListSystemShards() []*ShardPlan {
	return plan.Shards[:sort.Search(len(plan.Shards), func(index int) bool { return !plan.Shards[index].Shard.GetShardID().IsSystem() })]
}

// HasSystemShards reports whether the cluster had system shards besides the directory.
func (plan *Plan) HasSystemShards() bool {
	return plan.Trimmed.GetHasSystemShards() || len(plan.ListSystemShards()) > 1
}

// isInherited reports whether the shard id is a predecessor's, which the plan still describes. plan may be nil.
func (plan *Plan) isInherited(id identity.ShardID) bool {
	return id.GetSerialNumber() < plan.GetNextShardId() && plan.Trimmed == nil
}

// ListDataShards returns the data shards in key order.
func (plan *Plan) ListDataShards() []*ShardPlan { return plan.Shards[len(plan.ListSystemShards()):] }

// ListLostSpans returns the union of the data shards without a log, which never serve in the successor. plan may be nil.
func (plan *Plan) ListLostSpans() []keyspan.Span {
	var spans []keyspan.Span
	for _, planned := range plan.GetShards() {
		if planned.LastEntry == nil && !planned.Shard.GetShardID().IsSystem() {
			spans = append(spans, planned.Shard.GetKeySpan())
		}
	}
	return keyspan.Merge(spans)
}

// FindShard returns the plan of descriptor's shard, or nil if the successor has created it. plan may be nil.
func (plan *Plan) FindShard(descriptor *pb.ShardDescriptor) *ShardPlan {
	if plan == nil {
		return nil
	}
	shards := plan.ListDataShards()
	if descriptor.GetShardID().IsSystem() {
		shards = plan.ListSystemShards()
	}
	index, isFound := sort.Find(len(shards), func(index int) int { return bytes.Compare(descriptor.GetStart(), shards[index].Shard.Start) })
	if !isFound || shards[index].Shard.Id != descriptor.GetId() {
		return nil
	}
	return shards[index]
}

// IsDiscarded reports whether the shard with id and start is a predecessor's that the successor lacks. A kept log can still
// split it off. plan may be nil.
func (plan *Plan) IsDiscarded(id identity.ShardID, start []byte) bool {
	return plan.isInherited(id) && plan.FindShard(&pb.ShardDescriptor{Id: uint64(id), Start: start}) == nil
}

// GetFirstLeaderEntry returns the entry that each leader of descriptor's shard has in the successor, or nil. A replica with an
// older log is no candidate. plan may be nil.
func (plan *Plan) GetFirstLeaderEntry(descriptor *pb.ShardDescriptor) *Position {
	shard := plan.FindShard(descriptor)
	switch {
	case !plan.isInherited(descriptor.GetShardID()):
		return nil
	case shard.GetLastEntry() == nil:
		return &Position{Term: math.MaxUint64}
	case shard.Split != nil:
		return &Position{Term: shard.LastEntry.Term, Index: shard.LastEntry.Index + 1}
	}
	return shard.LastEntry
}
