package purge

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// sealCutoffTimeout replaces the cutoff timeout. A late cutoff covers no further put of a sealed span.
const sealCutoffTimeout = 10 * time.Second

// sealChange logs one change of seals on all of its shards. journal/seals.md has the design.
//
// A delayed attempt must not reverse a change that follows its call. Its fence is a default cutoff that the caller fixed
// first, so whatever follows the call is logged above the fence, and the shards refuse the attempt. For a request without
// one, the node fixes a fence, and only then checks that the call has no result yet. It never fixes a second one, because
// the caller may have gone.
type sealChange struct {
	service   *Service
	isRemoval bool
	// write has the spans as its range deletes. Its ID, if set, has a result before the call is acknowledged.
	write *pb.WriteRequest
	// Either done gets a timestamp at or above every put in the sealed spans, or respond gets a failure or the ID's result.
	done           func(hlc.Timestamp)
	respond        store.Responder
	fence          uint64
	hasCallerFence bool
}

// findSealCutoff returns a default cutoff of spans, or a retryable failure.
func (service *Service) findSealCutoff(spans []*pb.Span, done func(uint64, *pb.Error)) {
	request := &pb.GetTimestampRequest{Spans: spans, CutoffTimeoutNanoseconds: uint64(sealCutoffTimeout)}
	service.options.Coordinator.Serve(&pb.Request{GetTimestamp: request}, func(response *pb.Response) {
		failure := response.Error
		if failure.GetCode() == pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT {
			failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"a shard of the span had no quorum or leader for %v", sealCutoffTimeout)
		}
		done(response.GetTimestamp.GetTimestamp(), failure)
	})
}

// respondIfFailed responds with failure unless that is nil, and reports whether it did.
func (change *sealChange) respondIfFailed(failure *pb.Error) bool {
	if failure != nil {
		change.respond(&pb.Response{Error: failure})
	}
	return failure != nil
}

// start runs the change under fence, or else under one that the node fixes now.
func (change *sealChange) start(fence *pb.Fence) {
	change.service.findSealCutoff(change.write.RangeDeletes, func(now uint64, failure *pb.Error) {
		change.fence, change.hasCallerFence = cmp.Or(fence.GetToken(), now), fence.GetToken() != 0
		switch {
		case change.respondIfFailed(failure):
		case change.write.Id == nil:
			change.applyChange()
		default:
			change.service.options.Coordinator.FindResult(change.write, func(result *pb.Response, failure *pb.Error) {
				if result != nil {
					change.respond(result)
				} else if !change.respondIfFailed(failure) {
					change.applyChange()
				}
			})
		}
	})
}

func (change *sealChange) applyChange() {
	change.logChange(func(logged hlc.Timestamp) {
		if change.isRemoval {
			change.done(logged)
			return
		}
		change.service.options.Coordinator.WaitForPreparedPuts(change.write.RangeDeletes, logged, func(timestamp hlc.Timestamp, failure *pb.Error) {
			if !change.respondIfFailed(convertSealFailure(failure)) {
				change.done(timestamp)
			}
		})
	})
}

// logChange calls done once every shard has applied the change, with the highest of their timestamps, or responds.
func (change *sealChange) logChange(done func(hlc.Timestamp)) {
	command := &shardpb.ChangeSeals{Spans: change.write.RangeDeletes, IsRemoval: change.isRemoval, Fence: change.fence}
	change.service.options.Coordinator.LogSealChange(change.write.Purge.GetPrincipal(), command, func(logged hlc.Timestamp, failure *pb.Error) {
		switch {
		case failure.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED:
			change.handleRefusal(failure)
		case !change.respondIfFailed(convertSealFailure(failure)):
			done(logged)
		}
	})
}

func convertSealFailure(failure *pb.Error) *pb.Error {
	if failure == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the span may be partly sealed; repeat the call: %s", failure.Message)
}

// handleRefusal responds after a shard has refused the fence, with the result if another attempt has completed the call.
func (change *sealChange) handleRefusal(refusal *pb.Error) {
	coordinator, stale := change.service.options.Coordinator, convertSealFailure(refusal)
	if change.hasCallerFence {
		stale = pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "%s", refusal.Message)
	}
	if change.write.Id == nil {
		change.respondIfFailed(stale)
		return
	}
	coordinator.FindResult(change.write, func(result *pb.Response, failure *pb.Error) {
		switch {
		case change.respondIfFailed(convertSealFailure(failure)):
		case result == nil:
			change.respondIfFailed(stale)
		default:
			change.respond(result)
		}
	})
}

// sealAndPurge serves a purge with a seal, which is one write that its home shard commits or aborts as a whole.
// For a request without a fence, the node fixes one. It never fixes a second one, because the caller may have gone.
func (service *Service) sealAndPurge(request *pb.WriteRequest, respond store.Responder) {
	service.findSealCutoff(request.RangeDeletes, func(now uint64, failure *pb.Error) {
		if failure != nil {
			respond(&pb.Response{Error: failure})
			return
		}
		write, finish := copyWrite(request, request.Id, request.LowestUnansweredSequence, now), respond // This cutoff serves only the limits.
		if write.Purge.Fence.GetToken() == 0 {
			write.Purge = proto.CloneOf(write.Purge)
			write.Purge.Fence = &pb.Fence{Token: now}
			finish = func(response *pb.Response) { respond(hideStaleFence(write, response)) }
		}
		switch send := func() { service.sendPurge(write, finish) }; {
		case write.Purge.Name != "":
			service.newNamedWrite(write, finish).runAttempt()
		case write.Purge.AllowLarge:
			send()
		default:
			service.admitPurge(write, finish, send)
		}
	})
}

// hideStaleFence tells a caller that knows no fences to try again, with a new ID if it has sent one.
func hideStaleFence(write *pb.WriteRequest, response *pb.Response) *pb.Response {
	if response.Error.GetCode() != pb.ErrorCode_ERROR_CODE_STALE_FENCE {
		return response
	}
	code := pb.ErrorCode_ERROR_CODE_ABORTED
	if write.Id == nil {
		code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	}
	return &pb.Response{Error: pb.NewError(code, "the purge changed nothing; repeat it: %s", response.Error.Message)}
}

// sendPurge sends an admitted write to its home shard. One with a seal gets its cutoff when it commits.
func (service *Service) sendPurge(write *pb.WriteRequest, respond store.Responder) {
	if write.Purge.GetSeal() {
		write = copyWrite(write, write.Id, write.LowestUnansweredSequence, 0)
	}
	service.options.Coordinator.Serve(&pb.Request{Write: write}, respond)
}

// IssueSealFence returns the fence for a change of the seals of valid spans.
func (service *Service) IssueSealFence(spans []*pb.Span, done func(*pb.Fence, *pb.Error)) {
	service.findSealCutoff(spans, func(token uint64, failure *pb.Error) { done(&pb.Fence{Token: token}, failure) })
}

// ChangeSeal seals or unseals the span of a valid request for user. After a failure, any part of the span may have changed.
func (service *Service) ChangeSeal(user string, request *pb.SealRequest, isRemoval bool, done func(*pb.SealResponse, *pb.Error)) {
	// No write is sent under the marker's ID. Cancelling it records that the call is complete.
	marker := &pb.WriteRequest{RangeDeletes: []*pb.Span{request.Span}, Purge: &pb.PurgeOptions{Principal: user}}
	coordinator := service.options.Coordinator
	if id := request.Id; id != nil {
		if limit := service.options.Clock.GetPhysicalTime().Add(shard.RequestLifetime); hlc.Timestamp(id.Timestamp) > limit {
			done(nil, newInvalidError("id.timestamp is %d, over %s ahead of the node's clock", id.Timestamp, shard.RequestLifetime))
			return
		}
		operation := mustMarshal(&shardpb.ChangeSeals{Spans: marker.RangeDeletes, IsRemoval: isRemoval})
		hash := sha256.Sum256(append(mustMarshal(id), operation...))
		marker.Id = &pb.RequestId{ClientId: binary.LittleEndian.Uint64(hash[:]) | 1, Sequence: 1, Timestamp: id.Timestamp}
	}
	finish := func(timestamp hlc.Timestamp, failure *pb.Error) {
		done(&pb.SealResponse{Timestamp: uint64(timestamp)}, failure)
	}
	change := &sealChange{service: service, isRemoval: isRemoval, write: marker}
	change.respond = func(response *pb.Response) {
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED { // Another attempt has completed the call.
			coordinator.FindHighestTimestamp(request.Span.GetKeySpan(), finish)
		} else {
			finish(0, response.Error)
		}
	}
	change.done = func(timestamp hlc.Timestamp) {
		if marker.Id == nil {
			finish(timestamp, nil)
		} else {
			coordinator.CancelWrite(marker, func(_ *pb.Response, failure *pb.Error) { finish(timestamp, failure) })
		}
	}
	change.start(request.Fence)
}
