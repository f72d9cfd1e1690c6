package coordinator

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// WaitForReceipts calls done once the directory holds the receipt of every purge that was
// acknowledged before the call. It visits all shards, because any may be the home of a purge.
// The calls that arrive during one visit share the next.
func (coordinator *Coordinator) WaitForReceipts(done func(*pb.Error)) {
	coordinator.receiptWaiters = append(coordinator.receiptWaiters, done)
	coordinator.serveReceiptWaiters()
}

func (coordinator *Coordinator) serveReceiptWaiters() {
	waiters := coordinator.receiptWaiters
	if coordinator.isVisitingReceipts || len(waiters) == 0 {
		return
	}
	coordinator.receiptWaiters, coordinator.isVisitingReceipts = nil, true
	coordinator.visitReceipts(func(failure *pb.Error) {
		for _, waiter := range waiters {
			waiter(failure)
		}
		coordinator.isVisitingReceipts = false
		coordinator.serveReceiptWaiters()
	})
}

func (coordinator *Coordinator) visitReceipts(done func(*pb.Error)) {
	coordinator.FindHighestTimestamp(keyspan.Span{}, func(highestCommit hlc.Timestamp, failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		operation := &coordinatorpb.ShardRequest{CheckReceiptsThrough: uint64(highestCommit)}
		coordinator.sweepSpan(keyspan.Span{}, operation, requestTimeout, func(response *coordinatorpb.SweepResponse) { done(response.Error) })
	})
}

// checkReceipts fails, retryably, until the shard has released the receipts that the request names.
func (handler *shardHandler) checkReceipts(state *shard.State) *coordinatorpb.ShardResponse {
	isCovered := func(commit uint64) bool { return commit != 0 && commit <= handler.request.CheckReceiptsThrough }
	var purgeID string
	for _, pending := range state.Pending {
		// A verified write can commit below the timestamp of its Decide.
		if !pending.IsDecided() && pending.Request.Plan.GetIsVerified() && pending.Request.IsPurge() && isCovered(pending.Timestamp) {
			return &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"shard %d has an undecided purge from timestamp %d", state.Descriptor.Id, pending.Timestamp)}
		}
		if isCovered(pending.CommitTimestamp) && pending.Request.IsPurge() {
			purgeID = pending.GetWriteResponse().PurgeId
		}
	}
	index := slices.IndexFunc(state.Receipts, func(receipt *shardpb.Receipt) bool { return isCovered(receipt.CommitTimestamp) })
	if index >= 0 {
		purgeID = state.Receipts[index].GetPurgeID()
	}
	if purgeID == "" {
		return &coordinatorpb.ShardResponse{}
	}
	return &coordinatorpb.ShardResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"shard %d has not stored the receipt of purge %s in the directory yet", state.Descriptor.Id, purgeID)}
}
