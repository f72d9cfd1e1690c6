package directory

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// CountOfflineShards returns the number of shards none of whose nodes reports, so that no replica can
// say that it lacks a leader. It is zero unless this node leads the directory.
func (directory *Directory) CountOfflineShards() (count int) {
	service := directory.service
	if service == nil {
		return 0
	}
	oldestReportTime := directory.options.Loop.GetMonotonicTime() - service.getReportTimeout()
	for _, shardID := range directory.catalog.GetShardIDs() {
		if !slices.ContainsFunc(directory.catalog.GetShard(shardID).Replicas, func(replica *pb.ReplicaDescriptor) bool {
			node := service.nodes[replica.GetNode()]
			return node == nil || node.reportTime >= oldestReportTime
		}) {
			count++
		}
	}
	return count
}
