package server

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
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

// charge is a request's share of a budget. The zero value is none.
type charge struct {
	budget    *byteBudget
	byteCount int64
}

func (charge charge) release() {
	if charge.budget != nil {
		charge.budget.release(charge.byteCount)
	}
}

// reserveMemory runs before encoded is decoded into a message of the type of prototype. It charges a
// large request, for which it may wait until the uptime deadline, and leaves any other to admitRequest.
func (server *Server) reserveMemory(prototype proto.Message, encoded []byte, deadline time.Duration) (charge, *pb.Error) {
	if len(encoded) <= maxUncountedBytes {
		return charge{}, nil
	}
	byteCount, failure := estimateDecodedBytes(prototype, encoded)
	if failure != nil || byteCount <= maxSmallRequestBytes {
		return charge{}, failure
	}
	budget := &server.largeRequestBudget
	for !budget.tryAcquire(byteCount) {
		if server.getUptime() >= deadline {
			return charge{}, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
				"the large requests in flight on this node reach its limit of %d bytes", budget.limitBytes)
		}
		time.Sleep(budgetPollInterval)
	}
	return charge{budget, byteCount}, nil
}

// admitRequest validates and authorizes request, and charges it unless reserveMemory has. It takes over
// reserved. Unless it returns an error, the caller releases the result once the request is answered.
func (server *Server) admitRequest(caller Caller, request *pb.Request, reserved charge) (charge, *pb.Error) {
	failure := request.Validate()
	if failure == nil && server.authorizer != nil {
		failure = server.authorizer.AuthorizeRequest(caller, request)
	}
	if failure != nil {
		reserved.release()
		return charge{}, failure
	}
	write := request.Write
	if len(write.GetRangeDeletes()) > 0 {
		if write.Purge == nil {
			write.Purge = &pb.PurgeOptions{}
		}
		write.Purge.Principal = caller.Name
	}
	if reserved.budget != nil {
		return reserved, nil
	}
	byteCount := getRequestBytes(request.SizeVT(), len(write.GetMutations())+len(write.GetRangeDeletes())+len(request.GetTimestamp.GetSpans()))
	if !server.requestBudget.tryAcquire(byteCount) {
		return charge{}, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the requests in flight on this node reach its limit of %d bytes", server.requestBudget.limitBytes)
	}
	return charge{&server.requestBudget, byteCount}, nil
}
