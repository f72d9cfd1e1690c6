package server

import (
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// requestOverheadBytes is charged for each request beside its size, so that one byte limit also
// bounds the number of requests.
const requestOverheadBytes = 1024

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

// admitRequest validates and authorizes request, and charges it to the node's budget. Unless it
// returns an error, the caller releases chargedBytes once the request is answered.
func (server *Server) admitRequest(caller Caller, request *pb.Request) (chargedBytes int64, failure *pb.Error) {
	if failure := request.Validate(); failure != nil {
		return 0, failure
	}
	if server.authorizer != nil {
		if failure := server.authorizer.AuthorizeRequest(caller, request); failure != nil {
			return 0, failure
		}
	}
	if write := request.Write; write != nil && len(write.RangeDeletes) > 0 {
		if write.Purge == nil {
			write.Purge = &pb.PurgeOptions{}
		}
		write.Purge.Principal = caller.Name
	}
	chargedBytes = int64(request.SizeVT()) + requestOverheadBytes
	if !server.requestBudget.tryAcquire(chargedBytes) {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"the requests in flight on this node reach its limit of %d bytes", server.requestBudget.limitBytes)
	}
	return chargedBytes, nil
}
