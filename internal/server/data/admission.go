package data

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/limiter"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// minBacklogBytes is the charge of about 2,000 small requests.
const minBacklogBytes = 2 << 20

// backlogAwareExecutor keeps tasks from yielding to a backlog of requests. That would shorten no wait
// for long, and leave their work for the end of the overload.
type backlogAwareExecutor struct {
	env.Executor
	requestBudget *limiter.Limiter
}

func (executor backlogAwareExecutor) IsSaturated() bool {
	return executor.Executor.IsSaturated() && executor.requestBudget.GetUsed() < minBacklogBytes
}

// admitRequest validates request, records its caller, and charges it unless ReserveMemory has. It takes over
// reservedBytes. Unless it returns an error, the caller releases chargedBytes once the request is answered.
func (server *Server) admitRequest(caller guard.Caller, request *pb.Request, reservedBytes int64) (chargedBytes int64, failure *pb.Error) {
	failure = cmp.Or(request.Validate(), request.Write.RequireCutoff(), request.Write.RequireExactCutoff(), server.checkDirectReplica(request))
	if failure != nil {
		server.Budgets.ReleaseRequest(reservedBytes)
		return 0, failure
	}
	request.DiscardUnknownFields()
	request.Principal = caller.Name
	if request.Scan != nil && !request.Direct { // The coordinator needs the rows.
		request.Scan.AcceptsCompression = false
	}
	write := request.Write
	guard.BindRequestID(write.GetId(), caller.Name)
	if write.IsPurge() {
		if write.Purge == nil {
			write.Purge = &pb.PurgeOptions{}
		}
		write.Purge.Principal = caller.Name
	}
	if reservedBytes != 0 {
		return reservedBytes, nil
	}
	spanCount := len(write.GetRangeDeletes()) + len(request.GetTimestamp.GetSpans()) + len(request.MultiScan.GetSpans())
	byteCount := admission.GetRequestBytes(request.SizeVT(), len(write.GetMutations())+spanCount)
	if budget := server.Budgets.GetRequestBudget(byteCount); !budget.TryAcquire(byteCount) {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the requests in flight on this node reach its limit of %d bytes", budget.Limit)
	}
	return byteCount, nil
}

// checkDirectReplica refuses a direct read that asks for another node's replica.
func (server *Server) checkDirectReplica(request *pb.Request) *pb.Error {
	replicaNodeID := max(request.Get.GetReplicaNodeId(), request.Scan.GetReplicaNodeId())
	if !request.Direct || replicaNodeID == 0 || replicaNodeID == uint32(server.GetIdentity().NodeID) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "replica_node_id is %d, but a direct read uses the replica of node %d, which received it",
		replicaNodeID, server.GetIdentity().NodeID)
}
