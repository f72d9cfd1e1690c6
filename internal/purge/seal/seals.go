package seal

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

const (
	// sealCutoffTimeout replaces the cutoff timeout. A late cutoff covers no further put of a sealed span.
	sealCutoffTimeout = 10 * time.Second
	// One attempt of a change of seals ends after maxSealAbortCount aborts. The delay after each grows by sealAbortBackoff.
	maxSealAbortCount = 8
	sealAbortBackoff  = 20 * time.Millisecond
	// A call gets priority over opposite changes when its fence is stale at minPrioritySequence or above.
	minPrioritySequence = 2
)

// sealChange serves one attempt of a change of seals, which is one write that its home shard commits or aborts as a whole.
// journal/seals.md has the design.
//
// Every attempt of a call derives the same series of request IDs, and uses one only after the previous one has aborted.
// The call therefore commits at most once.
type sealChange struct {
	service   *Service
	user      string
	operation *pb.SealChange
	// allowsLarge makes the home shard's leader require that permission of user.
	allowsLarge bool
	// admit, unless it is nil, runs before each write, and may complete operation.
	admit func(done func(*pb.Error))
	// hasCallerID is set if firstID derives from the caller's.
	hasCallerID bool
	// firstID has the sequence 1.
	firstID    *pb.RequestId
	abortCount int
	done       func(*pb.SealResponse, *pb.Error)
}

// FindCutoff returns a default cutoff of spans, or a retryable failure.
func (service *Service) FindCutoff(spans []*pb.Span, done func(uint64, *pb.Error)) {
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

// tryID continues with the first ID, from sequence on, that has not aborted. The fence is already fixed, so the
// time that this takes must not grow with the number of earlier attempts.
func (change *sealChange) tryID(sequence uint64) {
	change.service.options.Coordinator.FindSealResult(change.makeWrite(sequence), func(skippedCount uint64, result *pb.Response, failure *pb.Error) {
		switch {
		case failure != nil:
			change.finish(&pb.Response{Error: failure})
		case result != nil:
			change.finish(result)
		case change.admit == nil:
			change.sendWrite(sequence + skippedCount)
		default:
			change.admit(func(failure *pb.Error) {
				if failure != nil {
					change.finish(&pb.Response{Error: failure})
				} else {
					change.sendWrite(sequence + skippedCount)
				}
			})
		}
	})
}

func (change *sealChange) makeWrite(sequence uint64) *pb.WriteRequest {
	id := &pb.RequestId{ClientId: change.firstID.ClientId, Sequence: sequence, Timestamp: change.firstID.Timestamp}
	write := &pb.WriteRequest{Id: id, SealChange: proto.CloneOf(change.operation)}
	if change.user != "" {
		write.Purge = &pb.PurgeOptions{Principal: change.user, AllowLarge: change.allowsLarge}
	}
	return write
}

// sendWrite sends the write with sequence. All lower sequences must have aborted.
func (change *sealChange) sendWrite(sequence uint64) {
	options, write := &change.service.options, change.makeWrite(sequence)
	options.Coordinator.Serve(&pb.Request{Write: write, Principal: change.user}, func(answer *pb.Response) {
		if answer.Error.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_FENCE && sequence >= minPrioritySequence {
			options.Coordinator.SetSealPriority(write, true)
		} else if answer.Error == nil && sequence > minPrioritySequence {
			options.Coordinator.SetSealPriority(write, false)
		}
		if answer.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ABORTED || change.abortCount == maxSealAbortCount {
			change.finish(answer)
			return
		}
		change.abortCount++
		backoff := routing.AddJitter(time.Duration(change.abortCount)*sealAbortBackoff, options.Random.Float64())
		options.Loop.Schedule(backoff, func() { change.tryID(sequence + 1) })
	})
}

func (change *sealChange) finish(result *pb.Response) {
	switch code := result.Error.GetCode(); {
	case result.Error == nil:
		change.done(&pb.SealResponse{Timestamp: result.Write.CommitTimestamp, Name: change.operation.Name}, nil)
	case !change.hasCallerID && requestid.RequiresLaterID(result.Error, change.firstID):
		change.firstID = change.service.options.RequestIDs.DeriveID(nil)
		change.firstID.Timestamp = result.Error.Timestamp
		change.tryID(1)
	case code == pb.ErrorCode_ERROR_CODE_ABORTED, code == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		change.done(nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the change of seals is not confirmed; repeat the call: %s", result.Error.Message))
	default:
		change.done(nil, result.Error)
	}
}

// SendPurge sends an admitted write to its home shard. One with a seal gets its cutoff when it commits.
func (service *Service) SendPurge(write *pb.WriteRequest, respond store.Responder) {
	coordinator := service.options.Coordinator
	if !write.Purge.GetSeal() {
		coordinator.Serve(&pb.Request{Write: write}, respond)
		return
	}
	write = shardpb.CopyWrite(write, write.Id, write.LowestUnansweredSequence, 0)
	write.Purge = proto.CloneOf(write.Purge)
	write.Purge.SealName = new(write.Purge.Name)
	coordinator.WaitForSealPriorities(write, func() {
		coordinator.Serve(&pb.Request{Write: write}, func(response *pb.Response) {
			if isStale := response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_STALE_FENCE; isStale || response.Error == nil {
				coordinator.SetSealPriority(write, isStale)
			}
			respond(response)
		})
	})
}

// IssueSealFence returns the fence for a change of the seals of valid spans.
func (service *Service) IssueSealFence(spans []*pb.Span, done func(*pb.Fence, *pb.Error)) {
	service.FindCutoff(service.options.Coordinator.SkipLostSpans(spans...), func(token uint64, failure *pb.Error) { done(&pb.Fence{Token: token}, failure) })
}

// ChangeSeal seals or unseals the span of a valid request for user, on all of its shards or on none.
func (service *Service) ChangeSeal(user string, request *pb.SealRequest, isRemoval bool, done func(*pb.SealResponse, *pb.Error)) {
	if refusal := cmp.Or(pb.RequireFence(request), request.ValidateSelection(isRemoval)); refusal != nil {
		done(nil, refusal)
		return
	}
	operation := &pb.SealChange{Span: request.Span, IsRemoval: isRemoval, Fence: request.Fence.Token, Name: request.Name}
	change := service.newChange(user, request.Id, operation, done)
	if request.Name == "" && !isRemoval { // Every attempt of the call derives the same name.
		operation.Name = fmt.Sprintf("seal-%016x", change.firstID.ClientId)
	}
	// This also keeps a change that an unavailable shard would abort from holding back puts on the others.
	service.FindCutoff([]*pb.Span{request.Span}, func(_ uint64, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		change.tryID(1)
	})
}

// CommitChange commits operation at most once for the call with id, which may be nil. Unless an earlier attempt has a result,
// it first calls admit, which may complete operation.
func (service *Service) CommitChange(user string, id *pb.RequestId, operation *pb.SealChange, allowsLarge bool,
	admit func(done func(*pb.Error)), done func(*pb.SealResponse, *pb.Error),
) {
	change := service.newChange(user, id, operation, done)
	change.admit, change.allowsLarge = admit, allowsLarge
	change.tryID(1)
}

func (service *Service) newChange(user string, id *pb.RequestId, operation *pb.SealChange, done func(*pb.SealResponse, *pb.Error),
) *sealChange {
	change := &sealChange{service: service, user: user, operation: operation, hasCallerID: id != nil, done: done}
	change.firstID = service.options.RequestIDs.DeriveID(id)
	if id != nil {
		unfenced := proto.CloneOf(operation)
		unfenced.Fence = 0
		hash := sha256.Sum256(shardpb.MustMarshal(&pb.WriteRequest{Id: id, SealChange: unfenced}))
		change.firstID.ClientId = binary.LittleEndian.Uint64(hash[:]) | 1
	}
	return change
}
