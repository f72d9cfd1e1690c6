package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// ProposeLoad logs filtered rows, of which there is at least one. After BELOW_GC_THRESHOLD they need another filter.
// done runs on the loop.
func (replica *Replica) ProposeLoad(load *shardpb.Load, done func(shard.Result)) {
	failure := replica.checkLeader()
	if failure == nil {
		failure = replica.leadership.proposer.checkLoad(load)
	}
	if failure != nil {
		done(shard.Result{Error: failure})
		return
	}
	replica.Propose(&shardpb.Command{Kind: &shardpb.Command_Load{Load: load}}, done)
}

// checkLoad reports why a leader cannot log load now. A deletion above the filter timestamp may cover its values, so no
// threshold of their keys may have passed that timestamp: the deletion could have been reported erased.
func (proposer *proposer) checkLoad(load *shardpb.Load) *pb.Error {
	replica := proposer.replica
	span, threshold := replica.state.Descriptor.GetKeySpan(), max(replica.state.GetReadThreshold(), proposer.gcThreshold)
	switch {
	case !replica.leadership.isReady || len(replica.descriptorChangeIndexes) > 0:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "shard %d has unapplied entries that may split it or raise its GC threshold",
			replica.shardID)
	case !span.ContainsKey(load.Rows[0].Key) || !span.ContainsKey(load.Rows[len(load.Rows)-1].Key):
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "does not hold all keys of the load")
	case hlc.Timestamp(load.FilterTimestamp) < threshold:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD,
			"the rows were filtered at %d, below the GC threshold %d of shard %d", load.FilterTimestamp, threshold, replica.shardID)
	}
	return proposer.checkWrite(probePut, false)
}
