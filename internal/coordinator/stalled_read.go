package coordinator

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
)

// A read that is charged in readWindows must not wait long for an unresolved write, because the reads of other keys wait for
// its charge. The leader refuses it, and it waits for its next attempt outside the window.

// minStallLimit exceeds the usual time that a write takes to resolve.
const minStallLimit = 50 * time.Millisecond

// getStallLimit returns ShardRequest.max_stall_nanoseconds for a charged attempt. It grows, so that a series of slow writes
// cannot starve the read, but more slowly than the stall of one write that stays unresolved.
func (call *shardCall) getStallLimit() time.Duration {
	return minStallLimit + (call.job.getTime()-call.startTime)/2
}

// limitStall returns the responder of the handler's read, or nil if it has refused the read. Only the first response reaches respond.
func (handler *shardHandler) limitStall(respond Responder) Responder {
	options, limit := &handler.coordinator.options, time.Duration(handler.request.MaxStallNanoseconds)
	span, timestamp := getReadSpan(handler.request.Request), hlc.Timestamp(handler.request.Request.GetReadTimestamp())
	var timer env.Timer
	var checkStall func()
	checkStall = func() {
		if local := options.Store.Voters.FindReplica(handler.shardID); local == nil || local.GetStallTime(span, timestamp) < limit {
			timer = options.Loop.Schedule(minStallLimit/2, checkStall)
			return
		}
		timer = nil
		respond(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT,
			"shard %d has a write of the read's keys that has been unresolved for over %s", handler.shardID, limit)})
	}
	if checkStall(); timer == nil {
		return nil
	}
	return func(response *pb.Response) {
		if timer != nil {
			timer.Cancel()
			respond(response)
		}
	}
}

// getReadSpan returns that of a get, multi-get or scan.
func getReadSpan(request *pb.Request) keyspan.Span {
	switch {
	case request.Get != nil:
		return keyspan.FromKey(request.Get.Key)
	case request.MultiGet != nil:
		return shard.GetKeyHull(request.MultiGet.Keys)
	default:
		return request.Scan.GetSpan().GetKeySpan()
	}
}
