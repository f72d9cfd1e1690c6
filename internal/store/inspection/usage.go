package inspection

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
)

// maxUsageEstimateCount bounds the wait of the size checks of purges, which use the same workers.
const maxUsageEstimateCount = 16

// ServeUsage estimates span once target, as its leader, has applied every acknowledged write.
func (inspector *Inspector) ServeUsage(target *replica.Replica, span keyspan.Span, respond replica.Responder) {
	target.WaitUntilReadable(&span, 0, func(failure *pb.Error) {
		if state := target.GetState(); failure == nil && state.IsRestoring() {
			failure = state.NewRestoringError()
		}
		if failure == nil && inspector.usageEstimateCount == maxUsageEstimateCount {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d has %d usage estimates in progress",
				inspector.NodeID, maxUsageEstimateCount)
		}
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
		inspector.usageEstimateCount++
		machine := target.GetMachine()
		tree := machine.GetTree()
		inspector.Executor.Submit(env.TaskInspect, func() {
			response, err := estimateUsage(tree, span)
			inspector.Loop.Post(func() {
				if inspector.usageEstimateCount--; err != nil {
					inspector.OnReadError(machine, err)
					response = &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "estimate the usage of %s: %v", span, err)}
				}
				respond(response)
			})
		})
	})
}

func estimateUsage(tree *lsm.Tree, span keyspan.Span) (*pb.Response, error) {
	view := tree.AcquireView()
	if view == nil {
		return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica of %s was closed", span)}, nil
	}
	defer view.Release()
	if !view.GetSpan().ContainsSpan(span) {
		return &pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "the shard has split and does not hold all of %s", span)}, nil
	}
	rowCount, byteCount, err := view.EstimateUsage(span)
	return &pb.Response{GetUsage: &pb.GetUsageResponse{RowCount: rowCount, ByteCount: byteCount}}, err
}
