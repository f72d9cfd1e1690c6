package service

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
)

func (service *Service) registerNode(transaction *transaction, request *directorypb.NodeRecord) *directorypb.ServiceResponse {
	if request.Token == "" || request.Address == "" {
		return &directorypb.ServiceResponse{Error: newInvalidError("a node needs a token and an address to join")}
	}
	if version := transaction.getCluster().Version; request.MaxVersion < version {
		return &directorypb.ServiceResponse{Error: newInvalidError(
			"the node supports cluster versions up to %d, and the cluster is at version %d", request.MaxVersion, version)}
	}
	// The index may run ahead of the commit, because a failed write ends the service.
	id, isRegistered := service.nodesByToken[request.Token]
	// A recovery excludes a node that has registered but not learned its ID. That node has no data, and gets a new ID.
	if uint32(id) < transaction.getCluster().FirstSuccessorNodeId && transaction.getNode(id).GetState() == pb.NodeState_NODE_STATE_DESTROYED {
		isRegistered = false
	}
	if !isRegistered && service.getReplicationFactor() == 1 {
		return &directorypb.ServiceResponse{Error: newInvalidError(
			"the cluster has replication factor 1, and admits no second node; export its rows, and import them into a new cluster")}
	}
	if !isRegistered {
		cluster := transaction.editCluster()
		id = identity.NodeID(cluster.NextNodeId)
		cluster.NextNodeId++
		service.nodesByToken[request.Token] = id
		transaction.put(&directorypb.Record{Node: &directorypb.NodeRecord{
			Id: uint32(id), Token: request.Token, Address: request.Address, Zone: request.Zone, MaxVersion: request.MaxVersion,
		}})
	}
	return &directorypb.ServiceResponse{NodeId: uint32(id)}
}

func (service *Service) setNodeState(transaction *transaction, request *pb.SetNodeStateRequest) *pb.Error {
	id := identity.NodeID(request.NodeId)
	node := transaction.getNode(id)
	switch {
	case node == nil:
		return newInvalidError("node %d does not exist", id)
	case node.State == pb.NodeState_NODE_STATE_DESTROYED && !node.IsErased && request.State == node.State: // It has run since.
	case node.State == request.State, catalog.IsRemoved(node) && request.State == pb.NodeState_NODE_STATE_DECOMMISSIONING:
		return nil
	case !service.hasAllReports():
		return newUnavailableError("the directory's leader is new, and not every node has reported; try again in %v", service.getReportTimeout())
	}
	switch request.State {
	case pb.NodeState_NODE_STATE_ACTIVE:
		if catalog.IsRemoved(node) {
			return newInvalidError("node %d was removed; it can join again with an empty data directory", id)
		}
	case pb.NodeState_NODE_STATE_DECOMMISSIONING:
		if failure := service.checkDecommission(transaction, id); failure != nil {
			return failure
		}
	case pb.NodeState_NODE_STATE_DESTROYED:
		if service.getSummary(id) != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
				"node %d has reported within the last %v, so its disk exists", id, service.getReportTimeout())
		}
	default:
		return newInvalidError("state %v cannot be requested", request.State)
	}
	node = transaction.editNode(id)
	if node.State, node.IsErased = request.State, request.State == pb.NodeState_NODE_STATE_DESTROYED; node.IsErased {
		transaction.endRegression(node)
	}
	return nil
}

// checkDecommission fails unless the other nodes can take the replicas of id.
func (service *Service) checkDecommission(transaction *transaction, id identity.NodeID) *pb.Error {
	var remainingCount int
	for _, node := range transaction.listNodes() {
		if identity.NodeID(node.Id) != id && catalog.IsActive(node) && service.getSummary(identity.NodeID(node.Id)) != nil {
			remainingCount++
		}
	}
	requiredCount := 0
	for _, descriptor := range service.listDescriptors() {
		if descriptor.CountVoters() == 1 && descriptor.FindReplica(id).IsVoter() {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
				"node %d is the single voter of shard %d, which cannot move", id, descriptor.Id)
		}
		requiredCount = max(requiredCount, descriptor.CountVoters())
	}
	if remainingCount < requiredCount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"without node %d, %d active nodes are reachable, and each shard needs %d: add a node first", id, remainingCount, requiredCount)
	}
	return service.checkSpareNodes(transaction, id)
}

// finishDecommissions marks the nodes that have no replica left, and those whose files hold no row.
// A decommissioned node that is unreachable delays erasure until its disk is declared destroyed.
func (service *Service) finishDecommissions() {
	var replicaCounts map[identity.NodeID]int
	for _, id := range service.catalog.GetNodeIDs() {
		node, summary := service.catalog.GetNode(id), service.getSummary(id)
		if catalog.IsActive(node) || node.IsErased || summary.GetReplicaCount() > 0 || !service.hasAllReports() {
			continue
		}
		isErased := service.hasLearnedRemoval(id) && service.hasNoRows(id) && node.RegressedWatermarks == nil
		if catalog.IsRemoved(node) && !isErased {
			continue
		}
		if replicaCounts == nil {
			replicaCounts = service.catalog.CountReplicas()
		}
		if replicaCounts[id] > 0 || service.mover.isTarget(id) {
			continue
		}
		service.update(func(transaction *transaction) {
			if transaction.getNode(id).State == node.State {
				edited := transaction.editNode(id)
				edited.State, edited.IsErased = pb.NodeState_NODE_STATE_DECOMMISSIONED, isErased && edited.RegressedWatermarks == nil
			}
		})
	}
}

// hasLearnedRemoval reports whether node is removed, and made its latest report after it learned that.
func (service *Service) hasLearnedRemoval(node identity.NodeID) bool {
	record := service.catalog.Get(catalog.GetKey(&directorypb.Record{Node: service.catalog.GetNode(node)}))
	return catalog.IsRemoved(record.Node) && service.nodes[node].recordSequence >= record.Sequence
}

// listDescriptors returns the recorded descriptors and that of the directory shard, which is known before the first report.
func (service *Service) listDescriptors() []*pb.ShardDescriptor {
	descriptors := []*pb.ShardDescriptor{service.options.Store.GetRoute(identity.DirectoryShardID).GetShard()}
	return slices.AppendSeq(descriptors, service.catalog.ListShards())
}

// getReplicationFactor returns the highest number of voters of a shard. Shards differ only if their cluster was upgraded while it grew.
func (service *Service) getReplicationFactor() int {
	directoryShard := service.options.Store.GetRoute(identity.DirectoryShardID).GetShard()
	return max(1, directoryShard.CountVoters(), service.catalog.GetMaxVoterCount())
}
