package catalog

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/version"
)

// IsActive reports whether a node may hold replicas.
func IsActive(node *directorypb.NodeRecord) bool {
	return node.GetState() == pb.NodeState_NODE_STATE_ACTIVE
}

// IsRemoved reports whether a node is no longer expected to run.
func IsRemoved(node *directorypb.NodeRecord) bool {
	return node.GetState() >= pb.NodeState_NODE_STATE_DECOMMISSIONED
}

// MakeFoundingRecords returns what a founder knows before the directory shard has a row.
func MakeFoundingRecords(founding *directorypb.Founding) []*directorypb.Record {
	descriptors := founding.GetDescriptors()
	records := []*directorypb.Record{{Cluster: &directorypb.ClusterRecord{
		Version: founding.GetClusterVersion(), NextNodeId: uint32(len(founding.Founders)) + 1, NextShardId: descriptors[len(descriptors)-1].Id + 1,
	}}}
	for _, founder := range founding.Founders {
		records = append(records, &directorypb.Record{Node: &directorypb.NodeRecord{
			Id: founder.NodeId, Token: founder.Token, Address: founder.Address, Zone: founder.Zone,
			MaxVersion: max(founder.MaxVersion, version.FirstClusterVersion),
		}})
	}
	for _, descriptor := range descriptors {
		records = append(records, &directorypb.Record{Shard: descriptor})
	}
	return records
}

// MakePlanRecords returns what a node knows before the successor's directory has answered it.
func MakePlanRecords(plan *recovery.Plan) (records []*directorypb.Record) {
	for _, member := range plan.Members {
		node := &directorypb.NodeRecord{Id: member.NodeId, Address: member.Address, MaxVersion: version.FirstClusterVersion}
		records = append(records, &directorypb.Record{Node: node})
	}
	for _, planned := range plan.Shards {
		records = append(records, &directorypb.Record{Shard: planned.Shard})
	}
	return records
}
