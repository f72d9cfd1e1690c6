package server

import (
	"cmp"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
)

const (
	// requestOverheadBytes is the least that a request is charged beside its size, so that one byte
	// limit also bounds the number of requests.
	requestOverheadBytes = 1024
	// A request that needs over maxSmallRequestBytes has a budget apart from the others, which it would
	// fill. It waits up to maxBudgetWait for that budget, because a refusal makes its client send it again.
	maxSmallRequestBytes              = 2 << 20
	maxBudgetWait, budgetPollInterval = time.Second, 2 * time.Millisecond
)

// getRequestBytes returns the memory of a decoded request.
func getRequestBytes(encodedBytes, operationCount int) int64 {
	return int64(encodedBytes + max(requestOverheadBytes, operationCount*decodedOperationBytes))
}

// byteBudget bounds the bytes that are in use. It is safe for concurrent use.
type byteBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// tryAcquire succeeds while the use is below the limit. It may pass the limit by one
// acquisition, so that small requests cannot starve a large one.
func (budget *byteBudget) tryAcquire(byteCount int64) bool {
	if budget.usedBytes.Add(byteCount)-byteCount >= budget.limitBytes {
		budget.release(byteCount)
		return false
	}
	return true
}

func (budget *byteBudget) release(byteCount int64) { budget.usedBytes.Add(-byteCount) }

// minBacklogBytes is the charge of about 2,000 small requests.
const minBacklogBytes = 2 << 20

// backlogAwareExecutor keeps tasks from yielding to a backlog of requests. That would shorten no wait
// for long, and leave their work for the end of the overload.
type backlogAwareExecutor struct {
	env.Executor
	requestBudget *byteBudget
}

func (executor backlogAwareExecutor) IsSaturated() bool {
	return executor.Executor.IsSaturated() && executor.requestBudget.usedBytes.Load() < minBacklogBytes
}

// getRequestBudget returns the budget of a request that needs byteCount.
func (server *Server) getRequestBudget(byteCount int64) *byteBudget {
	if byteCount > maxSmallRequestBytes {
		return &server.largeRequestBudget
	}
	return &server.requestBudget
}

func (server *Server) releaseRequest(chargedBytes int64) {
	server.getRequestBudget(chargedBytes).release(chargedBytes)
}

// reserveMemory runs before encoded is decoded into a message of the type of prototype. It charges a
// large request, for which it may wait until the uptime deadline, and leaves any other to admitRequest.
func (server *Server) reserveMemory(prototype proto.Message, encoded []byte, deadline time.Duration) (reservedBytes int64, failure *pb.Error) {
	if len(encoded) <= maxUncountedBytes {
		return 0, nil
	}
	byteCount, failure := estimateDecodedBytes(prototype, encoded)
	if failure != nil || byteCount <= maxSmallRequestBytes {
		return 0, failure
	}
	budget := &server.largeRequestBudget
	for !budget.tryAcquire(byteCount) {
		if server.getUptime() >= deadline {
			return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"the large requests in flight on this node reach its limit of %d bytes", budget.limitBytes)
		}
		time.Sleep(budgetPollInterval)
	}
	return byteCount, nil
}

// admitRequest validates request, records its caller, and charges it unless reserveMemory has. It takes over
// reservedBytes. Unless it returns an error, the caller releases chargedBytes once the request is answered.
func (server *Server) admitRequest(caller Caller, request *pb.Request, reservedBytes int64) (chargedBytes int64, failure *pb.Error) {
	failure = cmp.Or(request.Validate(), request.Write.RequireCutoff(), request.Write.RequireExactCutoff(), server.checkDirectReplica(request))
	if failure != nil {
		server.releaseRequest(reservedBytes)
		return 0, failure
	}
	request.DiscardUnknownFields()
	request.Principal = caller.Name
	write := request.Write
	bindRequestID(write.GetId(), caller.Name)
	if write.IsPurge() {
		if write.Purge == nil {
			write.Purge = &pb.PurgeOptions{}
		}
		write.Purge.Principal = caller.Name
	}
	if reservedBytes != 0 {
		return reservedBytes, nil
	}
	byteCount := getRequestBytes(request.SizeVT(), len(write.GetMutations())+len(write.GetRangeDeletes())+len(request.GetTimestamp.GetSpans()))
	if budget := server.getRequestBudget(byteCount); !budget.tryAcquire(byteCount) {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the requests in flight on this node reach its limit of %d bytes", budget.limitBytes)
	}
	return byteCount, nil
}

// checkDirectReplica refuses a direct read that asks for another node's replica.
func (server *Server) checkDirectReplica(request *pb.Request) *pb.Error {
	replicaNodeID := max(request.Get.GetReplicaNodeId(), request.Scan.GetReplicaNodeId())
	if !request.Direct || replicaNodeID == 0 || replicaNodeID == uint32(server.getRecipient().NodeID) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "replica_node_id is %d, but a direct read uses the replica of node %d, which received it",
		replicaNodeID, server.getRecipient().NodeID)
}
