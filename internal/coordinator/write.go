package coordinator

import (
	"cmp"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// abortBackoff separates the attempts of a write that aborts at once, because a participant is unavailable.
const abortBackoff = 50 * time.Millisecond

// forwardWrite fixes the cutoff if the write has none, and sends it to the leader of its home shard.
func (job *job) forwardWrite(write *pb.WriteRequest, respond Responder) {
	job.transferTime = routing.GetTransferTime(write.GetBatchBytes())
	if len(write.RangeDeletes) == 0 || write.Cutoff != 0 || shardpb.IsSealing(write) {
		job.sendWrite(write, write.Cutoff, 0, respond)
		return
	}
	job.coordinator.findCutoff(write.NewCutoffRequest().GetTimestamp, job.isSystem, func(cutoff hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
		job.sendWrite(write, uint64(cutoff), 0, respond)
	})
}

// sendWrite gives a write without an ID one of the node's own, and a new one after each abort, or if the home shard
// requires another timestamp. idTimestamp is that timestamp, or zero.
func (job *job) sendWrite(original *pb.WriteRequest, cutoff, idTimestamp uint64, respond Responder) {
	coordinator, startTime := job.coordinator, job.getTime()
	write := shardpb.CopyAllFields(original)
	write.Cutoff = cutoff
	if original.Id == nil {
		write.Id = &pb.RequestId{ClientId: coordinator.clientID, Timestamp: cmp.Or(idTimestamp, uint64(coordinator.options.Clock.GetPhysicalTime()))}
		write.Id.Sequence, write.LowestUnansweredSequence = coordinator.sequencer.Issue()
		write.HomePosition = cmp.Or(write.HomePosition, write.FindHomePosition())
	}
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{Request: &pb.Request{Direct: true, Write: write}}
	}
	call := job.newKeyCall(write.GetHomeKey(), buildRequest, nil)
	call.done = func(response *coordinatorpb.ShardResponse) {
		if original.Id == nil {
			coordinator.sequencer.Release(write.Id.Sequence)
			required := call.retry.GetRequiredIDTimestamp()
			if response.Error != nil && (response.Error.Code == pb.ErrorCode_ERROR_CODE_ABORTED || required != 0) && !job.hasExpired(startTime) {
				remaining := *job
				remaining.timeout -= job.getTime() - startTime
				remaining.timeout = max(remaining.timeout, 1)
				coordinator.scheduleRetry(abortBackoff, func() { remaining.sendWrite(original, cutoff, required, respond) })
				return
			}
		}
		respond(convertResponse(response))
	}
	call.isWrite = true
	call.start()
}
