package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
)

// A change of seals commits only if no opposite change overlaps it from its fence on, so frequent ones would starve it.
// While it has priority, the leaders of its shards delay the opposite changes with later IDs, before those are sent.
// A priority is only in memory, and no safety property depends on it.

// sealPriorityTimeout exceeds the time that a caller needs to retry with a new fence.
const sealPriorityTimeout = 2 * time.Second

// SetSealPriority starts, renews or ends the priority of the call that write, a change of seals, belongs to. It does not wait.
func (coordinator *Coordinator) SetSealPriority(write *pb.WriteRequest, isActive bool) {
	priority := &coordinatorpb.SealPriority{Id: write.Id, Change: write.SealChange, IsActive: isActive}
	job := &job{coordinator: coordinator, timeout: sealPriorityTimeout}
	job.visitSpans([]*pb.Span{write.SealChange.Span}, func([]*pb.Span) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{SetSealPriority: priority}
	}, func(hlc.Timestamp, *pb.Error) {})
}

func (handler *shardHandler) setSealPriority(*shard.State) *coordinatorpb.ShardResponse {
	coordinator, priority := handler.coordinator, proto.CloneOf(handler.request.SetSealPriority)
	coordinator.sealPriorities = slices.DeleteFunc(coordinator.sealPriorities, func(other *coordinatorpb.SealPriority) bool {
		return other.Id.GetClientId() == priority.Id.GetClientId()
	})
	if priority.IsActive {
		coordinator.sealPriorities = append(coordinator.sealPriorities, priority)
		coordinator.options.Loop.Schedule(sealPriorityTimeout, func() {
			coordinator.sealPriorities = slices.DeleteFunc(coordinator.sealPriorities, func(other *coordinatorpb.SealPriority) bool {
				return other == priority
			})
		})
	}
	return &coordinatorpb.ShardResponse{}
}

// checkSealPriorities returns a retryable error if an opposite change with an earlier ID has priority over change, or nil.
func (coordinator *Coordinator) checkSealPriorities(id *pb.RequestId, change *pb.SealChange) *pb.Error {
	for _, priority := range coordinator.sealPriorities {
		if priority.Change.GetIsRemoval() != change.IsRemoval && priority.Id.GetTimestamp() < id.GetTimestamp() &&
			priority.Change.GetSpan().GetKeySpan().Overlaps(change.Span.GetKeySpan()) {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "an earlier, opposite change of seals in the span has priority")
		}
	}
	return nil
}
