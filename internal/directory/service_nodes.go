package directory

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
)

func (service *service) registerNode(transaction *transaction, request *directorypb.NodeRecord) *directorypb.ServiceResponse {
	if request.Token == "" || request.Address == "" {
		return &directorypb.ServiceResponse{Error: newInvalidError("a node needs a token and an address to join")}
	}
	if version := transaction.getCluster().Version; request.MaxVersion < version {
		return &directorypb.ServiceResponse{Error: newInvalidError(
			"the node supports cluster versions up to %d, and the cluster is at version %d", request.MaxVersion, version)}
	}
	// The index may run ahead of the commit, because a failed write ends the service.
	id, isRegistered := service.nodesByToken[request.Token]
	if !isRegistered {
		cluster := transaction.editCluster()
		id = identity.NodeID(cluster.NextNodeId)
		cluster.NextNodeId++
		cluster.IsSmall = cluster.IsSmall || len(transaction.listNodes()) == placement.ReplicationFactor-1
		service.registrationTime = service.options.Loop.GetMonotonicTime()
		service.nodesByToken[request.Token] = id
		transaction.put(&directorypb.Record{Node: &directorypb.NodeRecord{
			Id: uint32(id), Token: request.Token, Address: request.Address, Zone: request.Zone, MaxVersion: request.MaxVersion,
		}})
	}
	return &directorypb.ServiceResponse{NodeId: uint32(id)}
}

// hasFiveNodes tells a cluster that has grown to five nodes from one of four that has replaced a disk. A node that
// reports after the latest registration existed at it.
func (service *service) hasFiveNodes() bool {
	nodeCount := 0
	for _, state := range service.nodes {
		if state.summary != nil && state.reportTime > service.registrationTime {
			nodeCount++
		}
	}
	return nodeCount >= placement.ReplicationFactor
}

func (service *service) recordFiveNodes() {
	if service.catalog.getCluster().GetIsSmall() && service.hasFiveNodes() {
		service.update(func(transaction *transaction) {
			if transaction.getCluster().IsSmall {
				transaction.editCluster().IsSmall = false
			}
		})
	}
}

// isCountingNodes holds until every running node has had its turn to report after a registration, and the result is stored.
// A fifth voter waits for that, because the next service may not see five nodes.
func (service *service) isCountingNodes() bool {
	endTime := service.registrationTime + service.getReportTimeout()/2
	return service.catalog.getCluster().GetIsSmall() && (service.options.Loop.GetMonotonicTime() < endTime || service.hasFiveNodes())
}

func (service *service) setNodeState(transaction *transaction, request *pb.SetNodeStateRequest) *pb.Error {
	id := identity.NodeID(request.NodeId)
	node := transaction.getNode(id)
	switch {
	case node == nil:
		return newInvalidError("node %d does not exist", id)
	case node.State == pb.NodeState_NODE_STATE_DESTROYED && !node.IsErased && request.State == node.State: // It has run since.
	case node.State == request.State, IsRemoved(node) && request.State == pb.NodeState_NODE_STATE_DECOMMISSIONING:
		return nil
	case !service.hasAllReports():
		return newUnavailableError("the directory's leader is new, and not every node has reported; try again in %v", service.getReportTimeout())
	}
	switch request.State {
	case pb.NodeState_NODE_STATE_ACTIVE:
		if IsRemoved(node) {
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
func (service *service) checkDecommission(transaction *transaction, id identity.NodeID) *pb.Error {
	var remainingCount int
	for _, node := range transaction.listNodes() {
		if identity.NodeID(node.Id) != id && IsActive(node) && service.getSummary(identity.NodeID(node.Id)) != nil {
			remainingCount++
		}
	}
	// A decommission replaces each voter, so a cluster of fewer than five nodes keeps its size.
	requiredCount := len(placement.GetVoters(service.directory.options.Store.GetRoute(identity.DirectoryShardID).GetShard()))
	if remainingCount < requiredCount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
			"without node %d, %d active nodes are reachable, and each shard needs %d: add a node first", id, remainingCount, requiredCount)
	}
	return service.checkSpareNodes(transaction, id)
}

// finishDecommissions marks the nodes that have no replica left, and those whose files hold no row.
// A decommissioned node that is unreachable delays erasure until its disk is declared destroyed.
func (service *service) finishDecommissions() {
	var replicaCounts map[identity.NodeID]int
	for _, id := range service.catalog.nodeIDs {
		node, summary := service.catalog.getNode(id), service.getSummary(id)
		if IsActive(node) || node.IsErased || summary.GetReplicaCount() > 0 || !service.hasAllReports() {
			continue
		}
		isErased := service.hasLearnedRemoval(id) && service.hasNoRows(id) && node.RegressedWatermarks == nil
		if IsRemoved(node) && !isErased {
			continue
		}
		if replicaCounts == nil {
			replicaCounts = service.catalog.countReplicas()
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
