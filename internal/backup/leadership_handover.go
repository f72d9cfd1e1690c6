package backup

import (
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/rpc"
)

// This file serves only cluster versions below version.SubstituteWriters, and liveness.RestrictionNoRepository leaves with it.

var writeFailureMethod = rpc.NewMethod[backuppb.WorkResponse, backuppb.WorkResponse](153)

// handOverLeaderships runs periodically. failure is nil unless the node cannot write, while a peer can.
func (service *Service) handOverLeaderships(failure error, keepsDirectory bool) {
	// A new leader of the directory restarts the bases in progress. If all nodes' change files fail, none would ever finish.
	service.Liveness.SetNoRepository(failure != nil && !keepsDirectory)
	if failure != nil && keepsDirectory {
		for _, leader := range service.listOwnShards() {
			leader.RequestTransfer()
		}
		for _, node := range service.listActiveNodes() { // Its heartbeats do not show the fault.
			writeFailureMethod.Notify(service.Endpoint, node, &backuppb.WorkResponse{Error: convertError(failure)})
		}
	} else if leader := identity.NodeID(service.SystemRoutes.Find(nil).GetLeaderNodeId()); failure != nil && leader != 0 {
		writeFailureMethod.Notify(service.Endpoint, leader, &backuppb.WorkResponse{Error: convertError(failure)})
	}
}

func (service *Service) handleWriteFailure(node identity.NodeID, report *backuppb.WorkResponse, _ func(*backuppb.WorkResponse)) {
	service.recordNodeFailure(node, report.Error)
}

func (service *Service) isRestricted(node identity.NodeID) bool {
	return service.Liveness.IsLive(node) && service.Liveness.GetRestrictions(node)&liveness.RestrictionNoRepository != 0
}
