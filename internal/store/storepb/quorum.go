// Package storepb holds the messages that stores exchange and keep.
package storepb

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// CountsFor reports whether the report, from a replica that holds a key of descriptor, speaks for
// that shard's replica id. A replica that lags counts, even one that has yet to split the shard off:
// it has acknowledged nothing that its report omits. A replica from before the shard's last merge may be that of its source.
func (report *VoterReport) CountsFor(descriptor *pb.ShardDescriptor, id identity.ReplicaID) bool {
	return report != nil && identity.ReplicaID(report.ReplicaId) == id && report.MinGeneration <= descriptor.Generation &&
		(report.ShardId == descriptor.Id || report.CoversChildren && report.MergeGeneration == descriptor.MergeGeneration)
}

// HasQuorum reports whether the reports cover every timestamp that the shard had committed before
// they were requested. findReport returns nil for a node without one. A stale or nil descriptor can
// only make the result false.
func HasQuorum(descriptor *pb.ShardDescriptor, findReport func(identity.NodeID) *VoterReport) bool {
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool {
		report := findReport(id.GetNode())
		return report.CountsFor(descriptor, id) && !slices.ContainsFunc(descriptor.Replicas, func(peer *pb.ReplicaDescriptor) bool {
			other := findReport(peer.GetNode())
			return other != nil && (other.ShardId == descriptor.Id || other.ShardId == report.ShardId) && other.supersedes(report)
		})
	})
}

// supersedes reports whether the report's log holds a Rejoin of another copy of the disk that made other.
func (report *VoterReport) supersedes(other *VoterReport) bool {
	var latest *shardpb.RejoinRecord
	for _, record := range report.Rejoins {
		if (record.ReplicaId == 0 || record.ReplicaId == other.ReplicaId) && record.Timestamp > latest.GetTimestamp() {
			latest = record
		}
	}
	return latest.GetTimestamp() > other.RejoinTimestamp && latest.Incarnation != other.Incarnation
}
