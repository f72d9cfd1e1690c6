package service

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/security"
)

// The token of a fence is a record sequence that its caller read before the first attempt of a change. A change that
// begins after another was abandoned therefore has the higher token. The service logs the token of each change, and
// refuses one whose object has had a change with a higher token.

// maxFenceLogLength bounds the log. A change fails as expired once this many others have overtaken it.
const maxFenceLogLength = 2048

func isRolesCheck(fence *pb.Fence) bool { return fence.Token == 0 && fence.RolesSequence != 0 }

// NewSupersededError returns the failure of a change of object that one with a higher token has replaced.
func NewSupersededError(object string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "a later change of %s has replaced this one", object)
}

// submitChange runs apply in a transaction, unless change is stale or was already applied. change may be nil.
func (service *Service) submitChange(change *directorypb.Change, apply func(*transaction) *pb.Error,
	respond func(*directorypb.ServiceResponse),
) {
	service.submit(operation{respond: respond, apply: func(transaction *transaction) *directorypb.ServiceResponse {
		response := transaction.checkChange(change)
		if response.Error == nil && !response.IsRepeated {
			if response.Error = apply(transaction); response.Error == nil {
				transaction.recordChange(change)
			}
		}
		return response
	}})
}

// submitJob calls start once change is logged. A move or pre-split is not stored, so a repeated change starts it again.
func (service *Service) submitJob(change *directorypb.Change, start func() *directorypb.ServiceResponse,
	respond func(*directorypb.ServiceResponse),
) {
	service.submitChange(change, func(*transaction) *pb.Error { return nil }, func(response *directorypb.ServiceResponse) {
		switch {
		case !service.isServing():
			response = &directorypb.ServiceResponse{Redirect: service.options.GetSeed()}
		case response.Error != nil || response.Redirect != nil:
		case response.IsSuperseded:
			response.Error = NewSupersededError(change.Object)
		default:
			started := start()
			response.Error, response.PreSplit = started.Error, started.PreSplit
		}
		respond(response)
	})
}

func (transaction *transaction) checkRoles(fence *pb.Fence) *pb.Error {
	if fence.RolesSequence == 0 || transaction.get(catalog.GetSettingKey(security.RolesSetting)).GetSequence() <= fence.RolesSequence {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "the roles have changed since the call was authorized")
}

func (transaction *transaction) checkChange(change *directorypb.Change) *directorypb.ServiceResponse {
	response, fence := &directorypb.ServiceResponse{}, change.GetFence()
	if fence == nil {
		return response
	}
	if isRolesCheck(fence) {
		return &directorypb.ServiceResponse{Error: transaction.checkRoles(fence)}
	}
	log := transaction.get(catalog.GetFencesKey()).GetFences()
	objectHash, barrierHash, isBehindBarrier := xxhash.Sum64String(change.Object), xxhash.Sum64String(change.BarrierObject), false
	for index, token := range log.GetTokens() {
		switch hash := log.ObjectHashes[index]; {
		case token < fence.Token || change.IsBarrier:
		case token > fence.Token:
			response.IsSuperseded = response.IsSuperseded || hash == objectHash
			isBehindBarrier = isBehindBarrier || hash == barrierHash
		case hash == objectHash && log.RequestHashes[index] == fence.RequestHash:
			response.IsRepeated = true
		}
	}
	switch {
	case response.IsRepeated:
	case fence.Token > transaction.lastSequence:
		response.Error = newInvalidError("fence.token is %d, expected a result of GetFence without seal_spans", fence.Token)
	case fence.Token <= log.GetExpiredToken():
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED,
			"%d changes are later than the fence, so it is unknown whether this change of %s was applied", maxFenceLogLength, change.Object)
	case response.IsSuperseded || isBehindBarrier:
		response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_STALE_FENCE, "%s has a change that is later than the fence", change.Object)
	default:
		response.Error = transaction.checkRoles(fence)
	}
	return response
}

func (transaction *transaction) recordChange(change *directorypb.Change) {
	fence, key := change.GetFence(), catalog.GetFencesKey()
	if fence == nil || isRolesCheck(fence) {
		return
	}
	if transaction.records[key] == nil {
		log := &directorypb.FenceLog{}
		proto.Merge(log, transaction.get(key).GetFences())
		transaction.put(&directorypb.Record{Fences: log})
	}
	log, objectHash := transaction.get(key).Fences, xxhash.Sum64String(change.Object)
	if index := slices.Index(log.ObjectHashes, objectHash); index >= 0 && change.IsBarrier {
		if log.Tokens[index] >= fence.Token {
			return
		}
		deleteFenceEntry(log, index)
	}
	index, _ := slices.BinarySearch(log.Tokens, fence.Token)
	log.Tokens = slices.Insert(log.Tokens, index, fence.Token)
	log.ObjectHashes = slices.Insert(log.ObjectHashes, index, objectHash)
	log.RequestHashes = slices.Insert(log.RequestHashes, index, fence.RequestHash)
	if len(log.Tokens) > maxFenceLogLength {
		log.ExpiredToken = log.Tokens[0]
		deleteFenceEntry(log, 0)
	}
}

func deleteFenceEntry(log *directorypb.FenceLog, index int) {
	log.Tokens = slices.Delete(log.Tokens, index, index+1)
	log.ObjectHashes = slices.Delete(log.ObjectHashes, index, index+1)
	log.RequestHashes = slices.Delete(log.RequestHashes, index, index+1)
}
