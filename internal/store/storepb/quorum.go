// Package storepb holds the messages that stores exchange and keep.
package storepb

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// CountsFor reports whether the report, from a replica that holds a key of descriptor, speaks for
// that shard's replica id. A replica that lags counts, even one that has yet to split the shard off:
// it has acknowledged nothing that its report omits.
func (report *VoterReport) CountsFor(descriptor *pb.ShardDescriptor, id identity.ReplicaID) bool {
	return report != nil && identity.ReplicaID(report.ReplicaId) == id && report.MinGeneration <= descriptor.Generation &&
		(report.ShardId == descriptor.Id || report.CoversChildren)
}

// HasQuorum reports whether the reports cover every timestamp that the shard had committed before
// they were requested. findReport returns nil for a node without one. A stale or nil descriptor can
// only make the result false.
func HasQuorum(descriptor *pb.ShardDescriptor, findReport func(identity.NodeID) *VoterReport) bool {
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool { return findReport(id.GetNode()).CountsFor(descriptor, id) })
}
