package purge

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/named"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// ServePurge answers a validated purge. Unless it has a name or exceeds the limits,
// it goes to serve. That needs only cached settings and routes, so it works while the directory is down.
func (service *Service) ServePurge(request *pb.Request, respond store.Responder, serve func(*pb.Request, store.Responder)) {
	write := request.Write
	if slices.ContainsFunc(write.Mutations, (*pb.Mutation).GetDelete) {
		write.Purge = cmp.Or(write.Purge, &pb.PurgeOptions{})
		write.Purge.ListsKeys = true
	}
	switch refusal := cmp.Or(pb.RequireFence(write), named.RequireClaim(write)); {
	case refusal != nil:
		respond(&pb.Response{Error: refusal})
	case write.Purge.GetSeal():
		service.sealAndPurge(write, respond)
	case write.Purge.GetName() != "":
		service.names.ServeWrite(write, respond)
	case write.Purge.GetAllowLarge():
		serve(request, respond)
	case write.Cutoff != 0 && request.Direct && len(write.Mutations) == 0 && len(write.ListPreconditions()) == 0 &&
		service.Limits.IsWithinLimitsOnLeader(write.RangeDeletes, hlc.Timestamp(write.Cutoff)):
		serve(request, respond)
	case write.Cutoff != 0:
		service.admitPurge(write, respond, func() { serve(request, respond) })
	default: // The cutoff comes first, so that the time spent on measuring does not raise it.
		service.options.Coordinator.Serve(write.NewCutoffRequest(), func(response *pb.Response) {
			if response.Error != nil {
				respond(response)
				return
			}
			write = shardpb.CopyWrite(write, write.Id, write.LowestUnansweredSequence, response.GetTimestamp.Timestamp)
			service.ServePurge(&pb.Request{Write: write}, respond, serve)
		})
	}
}

// admitPurge calls send if write is within the limits, and otherwise responds. The limits do not apply to
// a write that has a result. Both are requested at once, so that neither waits for the other.
func (service *Service) admitPurge(write *pb.WriteRequest, respond store.Responder, send func()) {
	isDone, isFindingResult := false, write.Id != nil
	var refusal, findFailure *pb.Error
	refuseIfFinal := func() {
		if isDone || isFindingResult || refusal == nil {
			return
		}
		isDone = true
		respond(&pb.Response{Error: cmp.Or(findFailure, refusal)})
	}
	if isFindingResult {
		service.options.Coordinator.FindResult(write, func(result *pb.Response, failure *pb.Error) {
			if isFindingResult, findFailure = false, failure; result != nil && !isDone {
				if isDone = true; result.Write != nil {
					service.options.Coordinator.VerifyRetry(write, result.Write, respond)
				} else {
					respond(result)
				}
			}
			refuseIfFinal()
		})
	}
	service.Limits.CheckLimits(write.RangeDeletes, hlc.Timestamp(write.Cutoff), func(failure *pb.Error) {
		if refusal = failure; refusal == nil && !isDone {
			isDone = true
			send()
		}
		refuseIfFinal()
	})
}

// CheckPurge reports what ServePurge would do with write, and changes nothing.
// The write has a cutoff, requires a claim, seals, or has no range deletes.
func (service *Service) CheckPurge(write *pb.WriteRequest, done func(*pb.CheckPurgeResponse, *pb.Error)) {
	if write.Purge.GetSeal() && write.Cutoff == 0 {
		service.Seals.FindCutoff(write.RangeDeletes, func(cutoff uint64, failure *pb.Error) {
			if failure != nil {
				done(nil, failure)
			} else {
				service.CheckPurge(shardpb.CopyWrite(write, write.Id, 0, cutoff), done)
			}
		})
		return
	}
	validate := func(checked *pb.CheckPurgeResponse) {
		service.validatePurge(write, checked.Cutoff, func(failure *pb.Error) {
			if failure != nil {
				done(checked, failure)
			} else {
				service.options.Coordinator.CheckTombstoneMemory(write, func(failure *pb.Error) { done(checked, failure) })
			}
		})
	}
	if write.Purge.GetName() == "" {
		validate(&pb.CheckPurgeResponse{Cutoff: write.Cutoff})
		return
	}
	service.names.PreviewWrite(write, func(response *pb.Response) {
		done(&pb.CheckPurgeResponse{Cutoff: response.Write.GetCutoff(), EarlierPurgeId: response.Write.GetPurgeId()}, response.Error)
	}, validate)
}

// sealAndPurge serves a purge with a seal, which is one write that its home shard commits or aborts as a whole.
func (service *Service) sealAndPurge(request *pb.WriteRequest, respond store.Responder) {
	service.Seals.FindCutoff(request.RangeDeletes, func(now uint64, failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
		write := shardpb.CopyWrite(request, request.Id, request.LowestUnansweredSequence, now) // This cutoff serves only the limits.
		switch send := func() { service.Seals.SendPurge(write, respond) }; {
		case write.Purge.Name != "":
			service.names.ServeWrite(write, respond)
		case write.Purge.AllowLarge:
			send()
		default:
			service.admitPurge(write, respond, send)
		}
	})
}
