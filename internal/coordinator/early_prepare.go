package coordinator

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The participants of a plain write prepare while its home shard logs it, which saves a log round. If that entry is lost or
// refused, each participant discards its part when it asks for the decision. If they answer while the write still waits for its
// batch, the Decide joins that batch, and the home shard needs only one round.

// earlyPrepare is the state of a commit whose write the home shard has not applied yet.
type earlyPrepare struct {
	// resume is set once the participants have answered.
	resume func()
}

// observeCrossShardProposal starts the commit of a write that the leader with state has just accepted.
// It returns the write's new responder.
func (coordinator *Coordinator) observeCrossShardProposal(shardID identity.ShardID, state *shard.State, request *pb.WriteRequest,
	respond Responder,
) Responder {
	led, id := coordinator.getOrCreateLedShard(shardID), shardpb.ConvertRequestID(request.Id)
	if request.Plan.GetCounterGroup() != 0 {
		return led.addGroupMember(request, respond)
	}
	if !state.CanPrepareEarly(request) || led.commits[id] != nil {
		return respond
	}
	commit := led.addCommit(request)
	commit.early = new(earlyPrepare)
	commit.prepareParts(uint64(state.HighestTimestamp), state.Descriptor, func(highestPrepare hlc.Timestamp, failure *pb.Error) {
		resume := func() { commit.finishEarlyPrepare(highestPrepare, failure) }
		if commit.early == nil || failure == nil && coordinator.options.Store.IsWriteBatched(shardID, id) {
			resume()
		} else {
			commit.early.resume = resume
		}
	})
	return func(response *pb.Response) {
		if commit.early != nil && led.commits[id] == commit {
			commit.stop()
		}
		respond(response)
	}
}

// adoptPending continues an early commit, whose write the home shard has now applied.
func (commit *commit) adoptPending(pending *shard.PendingWrite) {
	resume := commit.early.resume
	commit.early = nil
	commit.setRequest(pending.Request) // The caller may reuse its request after the answer.
	if resume != nil {
		resume()
	}
}

func (commit *commit) finishEarlyPrepare(highestPrepare hlc.Timestamp, failure *pb.Error) {
	state := commit.led.state
	pending := state.FindPending(shardpb.ConvertRequestID(commit.request.Id))
	// The last timestamp of an idle home shard may be below a participant's GC threshold.
	if pending != nil && failure.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED && failure.Timestamp != 0 {
		commit.prepare(pending, state.Descriptor)
	} else {
		commit.finishPrepare(highestPrepare, failure)
	}
}
