package service

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
)

// maxBoundTargetCount bounds ClusterRecord.BoundErasureTargets. Beyond it the last target rises, which only delays purges.
const maxBoundTargetCount = 32

func getLastBoundTarget(cluster *directorypb.ClusterRecord) uint64 {
	return slices.Max(append([]uint64{cluster.GetBoundsErasedThrough()}, cluster.GetBoundErasureTargets()...))
}

// observeBoundErasure adds a target for the node's request, unless one covers it.
func (service *Service) observeBoundErasure(report *directorypb.Report) {
	service.nodes[identity.NodeID(report.Summary.NodeId)].boundsErasedThrough = report.BoundsErasedThrough
	if report.RequestedBoundErasure <= getLastBoundTarget(service.catalog.GetCluster()) {
		return
	}
	// The row of a record has a later timestamp than its sequence.
	service.options.Store.ReadState(identity.DirectoryShardID, nil, func(state *shard.State, failure *pb.Error) {
		if failure == nil && service.isServing() {
			service.addBoundTarget(report.RequestedBoundErasure, max(report.RequestedBoundErasure, uint64(state.HighestTimestamp)))
		}
	})
}

func (service *Service) addBoundTarget(requested, target uint64) {
	service.update(func(transaction *transaction) {
		if requested > getLastBoundTarget(transaction.getCluster()) {
			cluster := transaction.editCluster()
			keptCount := min(len(cluster.BoundErasureTargets), maxBoundTargetCount-1)
			cluster.BoundErasureTargets = append(cluster.BoundErasureTargets[:keptCount], target)
		}
	})
}

// advanceBoundErasure removes the targets that every node has reached.
func (service *Service) advanceBoundErasure() {
	targets := service.catalog.GetCluster().GetBoundErasureTargets()
	if len(targets) == 0 {
		return
	}
	reached := targets[len(targets)-1]
	for _, node := range service.catalog.ListNodes() {
		switch state := service.nodes[identity.NodeID(node.Id)]; {
		case node.IsErased:
		case state == nil:
			return
		default:
			reached = min(reached, state.boundsErasedThrough)
		}
	}
	if reached < targets[0] {
		return
	}
	service.update(func(transaction *transaction) {
		cluster := transaction.editCluster()
		cluster.BoundsErasedThrough = max(cluster.BoundsErasedThrough, reached)
		cluster.BoundErasureTargets = slices.DeleteFunc(cluster.BoundErasureTargets, func(target uint64) bool { return target <= reached })
	})
}
