package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
)

// A leader logs the keys and values of other shards only under a committed shard.Exposure. If it stops before a quorum has
// that entry, the other replicas still know which receipts must wait for its disk.

// lacksExposure reports whether the applied state does not yet cover the keys of a cross-shard write in the next entry.
func (proposer *proposer) lacksExposure(request *pb.WriteRequest) bool {
	previousTimestamp := proposer.replica.highestLogTimestamp
	if len(proposer.fullBatches) > 0 { // Their timestamps are not chosen yet.
		previousTimestamp = hlc.MaxTimestamp
	}
	return proposer.replica.state.MustRecordForeignKeys(request, previousTimestamp)
}

// proposeExposure proposes a record of the foreign keys of request, unless another one is unapplied.
// The caller defers request, which is checked again after the next apply.
func (proposer *proposer) proposeExposure(request *pb.WriteRequest) (refusal *pb.Error) {
	if !proposer.hasUnappliedExposure {
		proposer.hasUnappliedExposure = true
		proposer.replica.Propose(proposer.replica.state.NewRecordForeignKeys(request), func(result shard.Result) {
			proposer.hasUnappliedExposure, refusal = false, result.Error
		})
	}
	return refusal
}
