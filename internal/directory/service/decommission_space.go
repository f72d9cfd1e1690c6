package service

import (
	"cmp"
	"maps"
	"math"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

// checkSpareNodes fails unless the replicas of id, and of the other nodes that are being removed, fit above the reserves of the
// reachable nodes. It gives each replica to the node with the most space that has none of that shard.
func (service *Service) checkSpareNodes(transaction *transaction, id identity.NodeID) *pb.Error {
	spareBytes := map[identity.NodeID]uint64{}
	for _, node := range transaction.listNodes() {
		if summary := service.getSummary(identity.NodeID(node.Id)); catalog.IsActive(node) && summary != nil && identity.NodeID(node.Id) != id {
			spareBytes[identity.NodeID(node.Id)] = summary.DiskSpareBytes
			if summary.DiskTotalBytes == 0 { // It has just started, and has not measured its disk.
				spareBytes[identity.NodeID(node.Id)] = math.MaxUint64
			}
		}
	}
	receivers := slices.Sorted(maps.Keys(spareBytes))
	for descriptor := range service.catalog.ListShards() {
		shardID := descriptor.GetShardID()
		voters, shardBytes := placement.GetVoters(descriptor), service.usages[shardID].GetBytes()
		var candidates []identity.NodeID
		for _, voter := range voters {
			if voter != id && catalog.IsActive(transaction.getNode(voter)) {
				continue
			}
			if candidates == nil {
				candidates = slices.DeleteFunc(slices.Clone(receivers), voters.Contains)
			}
			if len(candidates) == 0 {
				break
			}
			best := slices.MaxFunc(candidates, func(left, right identity.NodeID) int { return cmp.Compare(spareBytes[left], spareBytes[right]) })
			if spareBytes[best] <= shardBytes {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
					"no reachable node has space for shard %d (%d bytes): node %d has the most, %d bytes above its reserve; free space or add a node first",
					shardID, shardBytes, best, spareBytes[best])
			}
			spareBytes[best] -= shardBytes
			candidates = slices.DeleteFunc(candidates, func(node identity.NodeID) bool { return node == best })
		}
	}
	return nil
}
