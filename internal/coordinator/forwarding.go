package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// maxForwardedCount gives one key prefix 4,096 slots.
const maxForwardedCount = 3 * 4096

// forwardingState has the admission of both ends of a forwarded request.
type forwardingState struct {
	// shares counts the small requests, and byteShares the bytes of the others.
	shares, byteShares admission.Shares
	sources            map[identity.NodeID]*admission.Source
}

// ServeClient is Serve for a client's request. It stops retrying after the request's timeout. Cutoffs and purges wait for no other
// request, on any node.
func (coordinator *Coordinator) ServeClient(request *pb.Request, respond Responder) {
	if request.GetTimestamp != nil || request.Write.IsPurge() {
		coordinator.Serve(request, respond)
		return
	}
	key, shares, weight, unit := admission.GetKey(request), &coordinator.forwarding.shares, 1, "requests"
	if size := request.SizeVT(); size > maxSmallRequestBytes {
		shares, weight, unit = &coordinator.forwarding.byteShares, size, "bytes"
	}
	slot, isAcquired := shares.TryAcquire(key, coordinator.options.Routes.Find(key).GetShard().GetId(), weight)
	if !isAcquired {
		coordinator.stats.RefusedCount++
		respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the requests that node %d is forwarding for this key prefix or shard reach their share of %d %s", coordinator.options.NodeID, shares.Limit, unit)})
		return
	}
	job := &job{coordinator: coordinator, timeout: requestTimeout, isForwarded: true}
	if request.TimeoutMilliseconds != 0 {
		job.timeout = min(job.timeout, request.GetTimeout())
	}
	coordinator.runJob(job, request, func(response *pb.Response) {
		shares.Release(slot)
		respond(response)
	})
}

// forwardedRequest is a client's request that waits on the node that serves it.
type forwardedRequest struct {
	handler *shardHandler
	ticket  admission.Ticket
}

// admitRequest serves the request of a job with isForwarded, or a change of a seal or policy. All other requests of peers start at once.
func (handler *shardHandler) admitRequest(gateway identity.NodeID) {
	coordinator, request := handler.coordinator, handler.request.Request
	controller, byteCount := coordinator.options.Admission, admission.GetRequestBytes(request.SizeVT(), len(request.Write.GetMutations()))
	var ticket admission.Ticket
	if controller.TryStart(&ticket, request, byteCount) {
		handler.serveRequest(ticket)
		return
	}
	waiting := &forwardedRequest{handler, ticket}
	request.Principal = handler.request.Principal
	controller.Enqueue(waiting, coordinator.forwarding.getSource(gateway), &waiting.ticket, request, byteCount)
}

func (forwarding *forwardingState) getSource(gateway identity.NodeID) *admission.Source {
	if forwarding.sources[gateway] == nil {
		forwarding.sources[gateway] = &admission.Source{ID: uint64(gateway), IsPeer: true}
	}
	return forwarding.sources[gateway]
}

// Resume implements admission.Waiter.
func (waiting *forwardedRequest) Resume(refusal *pb.Response) {
	if refusal != nil {
		waiting.handler.finish(&coordinatorpb.ShardResponse{Error: refusal.Error})
	} else {
		waiting.handler.serveRequest(waiting.ticket)
	}
}
