package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A change of seals commits only if no opposite change overlaps it from its fence on, so frequent ones would starve it.
// While it has priority, the leaders of its shards delay the opposite changes with later IDs, before those are sent.
// A purge with a seal waits for every removal that has priority, until a stale fence gives it priority over all of them.
// A priority is only in memory, and no safety property depends on it.

// sealPriorityTimeout exceeds the time that a caller needs to retry with a new fence.
const sealPriorityTimeout = 2 * time.Second

// sealPriority is a SealPriority that this node has received as the leader of a shard.
type sealPriority struct {
	*coordinatorpb.SealPriority
	shardID identity.ShardID
}

// SetSealPriority starts, renews or ends the priority of write, a change of seals or a purge with a seal. It does not wait.
func (coordinator *Coordinator) SetSealPriority(write *pb.WriteRequest, isActive bool) {
	operationHash, job := shard.ComputeFingerprint(write).OperationHash, &job{coordinator: coordinator, timeout: sealPriorityTimeout}
	job.visitSpans(shardpb.ListSpans(write), func(spans []*pb.Span) *coordinatorpb.ShardRequest {
		priority := &coordinatorpb.SealPriority{OperationHash: operationHash, IsRemoval: write.SealChange.GetIsRemoval()}
		if write.SealChange != nil { // A purge has a new ID in each attempt, and precedes every removal instead.
			priority.IdTimestamp = write.Id.Timestamp
		}
		if isActive {
			priority.Spans = spans
		}
		return &coordinatorpb.ShardRequest{SetSealPriority: priority}
	}, func(hlc.Timestamp, *pb.Error) {})
}

func (handler *shardHandler) setSealPriority(*shard.State) *coordinatorpb.ShardResponse {
	coordinator, priority := handler.coordinator, sealPriority{proto.CloneOf(handler.request.SetSealPriority), handler.shardID}
	coordinator.sealPriorities = slices.DeleteFunc(coordinator.sealPriorities, func(other sealPriority) bool {
		return other.shardID == priority.shardID && other.OperationHash == priority.OperationHash && other.IsRemoval == priority.IsRemoval
	})
	if len(priority.Spans) > 0 {
		coordinator.sealPriorities = append(coordinator.sealPriorities, priority)
		coordinator.options.Loop.Schedule(sealPriorityTimeout, func() {
			coordinator.sealPriorities = slices.DeleteFunc(coordinator.sealPriorities, func(other sealPriority) bool { return other == priority })
		})
	}
	return &coordinatorpb.ShardResponse{}
}

// WaitForSealPriorities calls done once no removal has priority over write, a purge with a seal, or after sealPriorityTimeout.
func (coordinator *Coordinator) WaitForSealPriorities(write *pb.WriteRequest, done func()) {
	operationHash, job := shard.ComputeFingerprint(write).OperationHash, &job{coordinator: coordinator, timeout: sealPriorityTimeout}
	job.visitSpans(write.RangeDeletes, func(spans []*pb.Span) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{CheckPurgePriority: &coordinatorpb.SealPriority{OperationHash: operationHash, Spans: spans}}
	}, func(hlc.Timestamp, *pb.Error) { done() })
}

// checkPurgePriority never delays a purge that has priority itself, because the removals wait for that.
func (handler *shardHandler) checkPurgePriority(*shard.State) *coordinatorpb.ShardResponse {
	purge, response := handler.request.CheckPurgePriority, &coordinatorpb.ShardResponse{}
	overlapsPurge := func(span *pb.Span) bool {
		_, isFound := convertSpans(purge.Spans).findFirstKey(span.GetKeySpan())
		return isFound
	}
	for _, priority := range handler.coordinator.sealPriorities {
		if !priority.IsRemoval && priority.OperationHash == purge.OperationHash {
			return &coordinatorpb.ShardResponse{}
		}
		if priority.IsRemoval && slices.ContainsFunc(priority.Spans, overlapsPurge) {
			response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "a removal of seals in the span has priority")
		}
	}
	return response
}

// checkSealPriorities returns a retryable error if an opposite change with an earlier ID has priority over change, or nil.
func (coordinator *Coordinator) checkSealPriorities(id *pb.RequestId, change *pb.SealChange) *pb.Error {
	overlapsChange := func(span *pb.Span) bool { return span.GetKeySpan().Overlaps(change.Span.GetKeySpan()) }
	for _, priority := range coordinator.sealPriorities {
		if priority.IsRemoval != change.IsRemoval && priority.IdTimestamp < id.GetTimestamp() && slices.ContainsFunc(priority.Spans, overlapsChange) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "an earlier, opposite change of seals in the span has priority")
		}
	}
	return nil
}
