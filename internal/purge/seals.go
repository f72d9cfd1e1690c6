package purge

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// sealCutoffTimeout replaces the cutoff timeout. A late cutoff covers no further put of a sealed span.
	sealCutoffTimeout = 10 * time.Second
	// maxSealAttemptCount bounds the races that one request loses against opposite changes.
	maxSealAttemptCount = 10
)

// sealChange logs one change of seals on all of its shards. journal/seals.md has the design.
//
// A delayed attempt must not reverse a change that follows its call. So each attempt fixes a fence, and only then
// checks that the call has no result yet. Whatever follows the call is therefore logged above the fence, and the shards
// refuse the attempt.
type sealChange struct {
	service   *Service
	isRemoval bool
	// write has the spans as its range deletes. Its ID, if set, has a result before the call is acknowledged.
	write *pb.WriteRequest
	// checksLimits applies the purge limits before anything is sealed.
	checksLimits bool
	// Either done gets a timestamp at or above every put in the sealed spans, or respond gets a failure or the ID's result.
	done         func(hlc.Timestamp)
	respond      store.Responder
	attemptCount int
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

func (change *sealChange) runAttempt() {
	if change.attemptCount++; change.attemptCount > maxSealAttemptCount {
		change.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"other calls changed the seals of a shard during %d attempts", maxSealAttemptCount))
		return
	}
	change.service.findSealCutoff(change.write.RangeDeletes, func(fence uint64, failure *pb.Error) {
		switch {
		case change.respondIfFailed(failure):
		case change.write.Id == nil:
			change.admitChange(fence)
		default:
			change.service.options.Coordinator.FindResult(change.write, func(result *pb.Response, failure *pb.Error) {
				if result != nil {
					change.respond(result)
				} else if !change.respondIfFailed(failure) {
					change.admitChange(fence)
				}
			})
		}
	})
}

func (change *sealChange) admitChange(fence uint64) {
	if !change.checksLimits {
		change.logChange(fence)
		return
	}
	change.service.checkWriteLimits(change.write, fence, func(failure *pb.Error) {
		if change.checksLimits = false; !change.respondIfFailed(failure) {
			change.logChange(fence)
		}
	})
}

func (change *sealChange) logChange(fence uint64) {
	coordinator, spans := change.service.options.Coordinator, change.write.RangeDeletes
	finish := func(timestamp hlc.Timestamp, failure *pb.Error) {
		if failure == nil {
			change.done(timestamp)
		} else {
			change.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the span may be partly sealed; repeat the call: %s", failure.Message))
		}
	}
	command := &shardpb.ChangeSeals{Spans: spans, IsRemoval: change.isRemoval, Fence: fence}
	coordinator.LogSealChange(change.write.Purge.GetPrincipal(), command, func(logged hlc.Timestamp, failure *pb.Error) {
		switch {
		case failure.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED:
			change.runAttempt()
		case failure != nil || change.isRemoval:
			finish(logged, failure)
		default:
			coordinator.WaitForPreparedPuts(spans, logged, finish)
		}
	})
}

// sealAndPurge seals the spans of write, and only then fixes its cutoff and sends it. It ignores write.Cutoff.
func (service *Service) sealAndPurge(write *pb.WriteRequest, checksLimits bool, respond store.Responder) {
	change := &sealChange{service: service, write: write, checksLimits: checksLimits, respond: respond}
	change.done = func(hlc.Timestamp) {
		service.findSealCutoff(write.RangeDeletes, func(cutoff uint64, failure *pb.Error) {
			if !change.respondIfFailed(failure) {
				sent := copyWrite(write, write.Id, write.LowestUnansweredSequence, cutoff)
				service.options.Coordinator.Serve(&pb.Request{Write: sent}, respond)
			}
		})
	}
	change.runAttempt()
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
	change.runAttempt()
}
