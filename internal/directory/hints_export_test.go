package directory

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

// ReportHints names this node as the leader of count shards that do not exist.
func (directory *Directory) ReportHints(count uint64, done func(*pb.Error)) {
	report := directory.reporter.makeReport(directory.options.Store.ListReplicas())
	for index := range count {
		report.Hints = append(report.Hints, &directorypb.LeaderHint{ShardId: 1000 + index, NodeId: report.Summary.NodeId, Term: 1})
	}
	directory.callService(&directorypb.ServiceRequest{Report: report}, callTimeout, func(response *directorypb.ServiceResponse) {
		done(response.Error)
	})
}

// ReportShards reports count shards that do not exist, each with a leader and with voters on the first five nodes.
func (directory *Directory) ReportShards(firstID, count uint64, done func(*pb.Error)) {
	report := directory.reporter.makeReport(directory.options.Store.ListReplicas())
	for id := firstID; id < firstID+count; id++ {
		descriptor := &pb.ShardDescriptor{Id: id, Generation: 2, Start: fmt.Appendf(nil, "~tenant/%016d", id), End: fmt.Appendf(nil, "~tenant/%016d", id+1)}
		for index := range uint32(5) {
			descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(index+1, identity.NodeID(index+1)))})
		}
		report.Descriptors = append(report.Descriptors, descriptor)
		report.Hints = append(report.Hints, &directorypb.LeaderHint{ShardId: id, NodeId: 1, Term: 1})
	}
	directory.callService(&directorypb.ServiceRequest{Report: report}, callTimeout, func(response *directorypb.ServiceResponse) {
		done(response.Error)
	})
}

// CountShardsAndHints returns the numbers of descriptors and hints in the node's copy.
func (directory *Directory) CountShardsAndHints() (shardCount, hintCount int) {
	return directory.catalog.CountShards(), len(directory.hints)
}

// SelectServiceNode returns the node that the next call to the service tries first.
func (directory *Directory) SelectServiceNode() identity.NodeID {
	node, _ := directory.selectServiceNode()
	return node
}

// ObserveLostCampaign leaves the node with a route of the directory shard that has a later term than the leader's, and no leader.
func (directory *Directory) ObserveLostCampaign() {
	route := directory.options.SystemRoutes.Find(nil)
	directory.ObserveSeed(&Seed{Route: &pb.Route{Shard: route.Shard, Term: route.Term + 1}})
}
