package simulation

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/node"
)

// serveWithSteps serves a copy of write on the loop of gateway, with what a client adds and write lacks: the fence of a
// seal, and the run ID, cutoff, claim and release of a name. Each request has one attempt.
func (cluster *cluster) serveWithSteps(gateway *node.Node, write *pb.WriteRequest, done func(*pb.Response)) {
	write = proto.CloneOf(write)
	serveStep := func(step *pb.WriteRequest, done func(*pb.Response)) {
		isClaim := step.Purge.ClaimsOnly && !step.Purge.ReleasesClaim
		if step.Id != nil && isClaim {
			step.Id.Sequence += 1 << 32
		} else if step.Id != nil && step.Purge.ReleasesClaim {
			step.Id.Sequence += 2 << 32
		}
		gateway.Serve(&pb.Request{Write: step}, func(response *pb.Response) {
			if isClaim && response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED { // write is a retry, which needs no claim.
				response = &pb.Response{Write: &pb.WriteResponse{}}
			}
			done(response)
		})
	}
	options := write.Purge
	if options.GetName() != "" && options.RunId == 0 {
		options.RunId = cmp.Or(write.Id.GetClientId(), cluster.random.Uint64()|1)
	}
	switch {
	case pb.RequireFence(write) != nil:
		gateway.Purges.Seals.IssueSealFence(write.RangeDeletes, func(fence *pb.Fence, failure *pb.Error) {
			if failure != nil {
				done(&pb.Response{Error: failure})
				return
			}
			options.Fence = fence
			gateway.Serve(&pb.Request{Write: write}, done)
		})
	case options.GetName() == "" || options.Seal || options.ClaimsOnly || options.KeepsClaim:
		gateway.Serve(&pb.Request{Write: write}, done)
	case write.RequireCutoff() != nil:
		gateway.Serve(write.NewCutoffRequest(), func(response *pb.Response) {
			write.Cutoff, options.RequiresClaim = response.GetTimestamp.GetTimestamp(), true
			runClaimSteps(write, serveStep, done)
		})
	default:
		runClaimSteps(write, serveStep, done)
	}
}

// changeSealWithFence serves a copy of request on the loop of gateway, with a new fence unless it has one.
func changeSealWithFence(gateway *node.Node, user string, request *pb.SealRequest, isRemoval bool, done func(*pb.SealResponse, *pb.Error)) {
	request = proto.CloneOf(request)
	request.RemovesAll = isRemoval && request.Name == ""
	if request.Fence != nil {
		gateway.Purges.Seals.ChangeSeal(user, request, isRemoval, done)
		return
	}
	gateway.Purges.Seals.IssueSealFence([]*pb.Span{request.Span}, func(fence *pb.Fence, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		request.Fence = fence
		gateway.Purges.Seals.ChangeSeal(user, request, isRemoval, done)
	})
}
