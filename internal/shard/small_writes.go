package shard

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// maxBriefStepBytes bounds the part that a step applies on the event loop. The step's own size does not show that work.
	maxBriefStepBytes = 4 << 10
	// maxEarlyPrepareBytes bounds a write whose request and parts are in memory at once.
	maxEarlyPrepareBytes = 256 << 10
)

// isPlainWriteWithin reports whether request has only puts and point deletes, and encodes to at most maxBytes.
func isPlainWriteWithin(request *pb.WriteRequest, maxBytes int) bool {
	return len(request.GetMutations()) > 0 && request.Precondition == nil && !request.IsPurge() && request.SealChange == nil &&
		!request.IsExtended() && request.SizeVT() <= maxBytes
}

// HasBriefSteps reports whether the applies that decide and resolve write, which may be nil or a part, are short and cannot block.
func HasBriefSteps(write *pb.WriteRequest) bool { return isPlainWriteWithin(write, maxBriefStepBytes) }

// IsBriefStep reports whether command resolves or finishes a write for which HasBriefSteps holds.
func (state *State) IsBriefStep(command *shardpb.Command) bool {
	if id := command.GetFinish().GetId(); id != nil {
		return HasBriefSteps(state.FindPending(shardpb.ConvertRequestID(id)).GetRequest())
	}
	resolve := cmp.Or(command.GetOrder().GetResolve(), command.GetResolve())
	return resolve != nil && HasBriefSteps(state.FindPrepared(shardpb.ConvertRequestID(resolve.Id)).GetPart())
}

// HasBatchedSteps reports whether the steps of the cross-shard write request wait for the batches of their shards. Any other
// write is large, or excludes the writes of its keys until it has finished, so that each wait would lower their throughput.
func HasBatchedSteps(request *pb.WriteRequest) bool {
	return isPlainWriteWithin(request, maxEarlyPrepareBytes)
}

// CanPrepareEarly reports whether the participants of request may prepare before this shard, its home, has logged it.
// Such a write is unlikely to fail here, which would leave their parts behind, and all of its attempts have the same parts.
func (state *State) CanPrepareEarly(request *pb.WriteRequest) bool {
	return isPlainWriteWithin(request, maxEarlyPrepareBytes) && !state.putsSealedKey(request)
}
