package coordinator

import (
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// observeBlockedRead calls onUndecided if the write of prepared is undecided, and cannot commit at or below timestamp.
func (coordinator *Coordinator) observeBlockedRead(shardID identity.ShardID, prepared *shard.PreparedWrite, timestamp hlc.Timestamp,
	onUndecided func(),
) {
	if led := coordinator.ledShards[shardID]; led != nil && led.state.FindPending(prepared.GetRequestID()) == nil {
		led.queryDecision(prepared, timestamp, func(isUndecided bool) {
			if isUndecided {
				onUndecided()
			}
		})
	}
}

// queryDecision discards prepared if its write can no longer commit. done gets ShardResponse.commits_above for commitBound.
func (led *ledShard) queryDecision(prepared *shard.PreparedWrite, commitBound hlc.Timestamp, done func(commitsAbove bool)) {
	discard := func() {
		// A retry of the write may prepare the part again, and commit, before this command is logged.
		resolve := &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{
			Id: prepared.Part.Id, HomeKeyHash: shardpb.HashHomeKey(prepared.HomeKey), PreparedThrough: prepared.GetLastPrepareTimestamp(),
		}}
		led.propose(led.queryJob, &shardpb.Command{Kind: resolve}, replica.DueNow, nil, func(shard.Result) { done(false) })
	}
	// If another shard has applied the change, FindSplitPolicy reports that before any policy runs again.
	if prepared.Part.SealChange.GetRetention() != nil && led.coordinator.isLostKey(prepared.HomeKey) {
		discard()
		return
	}
	buildRequest := func(routing.Segment) *coordinatorpb.ShardRequest {
		return &coordinatorpb.ShardRequest{GetDecision: prepared.Part.Id, CommitBound: uint64(commitBound)}
	}
	led.queryJob.newKeyCall(prepared.HomeKey, buildRequest, func(response *coordinatorpb.ShardResponse) {
		if response.Error != nil || response.IsInProgress {
			done(response.Error == nil && response.CommitsAbove)
			return
		}
		if led.state.FindPrepared(prepared.GetRequestID()) == nil {
			done(false)
			return
		}
		discard()
	}).start()
}

// getDecision answers queryDecision on a confirmed leader of the home shard. Without a pending record or an early commit, the write
// aborted or was never logged, or every part that its commit needed is resolved.
//
// The promise of commits_above needs no log entry. This leader stamps above the bound, and a later one first prepares
// the parts again, which gives it a timestamp above the bound.
func (handler *shardHandler) getDecision(state *shard.State) *coordinatorpb.ShardResponse {
	coordinator, id := handler.coordinator, shardpb.ConvertRequestID(handler.request.GetDecision)
	pending, bound := state.FindPending(id), hlc.Timestamp(handler.request.CommitBound)
	commit := coordinator.findCommit(handler.shardID, id)
	response := &coordinatorpb.ShardResponse{IsInProgress: pending != nil && pending.Error == nil || commit != nil && commit.early != nil}
	if bound != 0 && response.IsInProgress && commit != nil && !pending.IsDecided() && !commit.request.Plan.GetIsVerified() &&
		(commit.firstDecideTimestamp == 0 || commit.firstDecideTimestamp > bound) {
		response.CommitsAbove = coordinator.options.Store.StampAbove(handler.shardID, bound)
	}
	return response
}
