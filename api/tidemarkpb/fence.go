package tidemarkpb

import (
	"errors"

	"google.golang.org/grpc/status"
)

// FindFenceField returns the address of a request's fence, or nil if the request needs none. The spans are
// those that GetFenceRequest needs.
func FindFenceField(message any) (field **Fence, sealSpans []*Span) {
	switch request := message.(type) {
	case *WriteRequest:
		if request.Purge.GetSeal() {
			return &request.Purge.Fence, request.RangeDeletes
		}
	case *SealRequest:
		return &request.Fence, []*Span{request.Span}
	case *CreateHoldRequest:
		return &request.Fence, nil
	case *ReleaseHoldRequest:
		return &request.Fence, nil
	case *ChangePurgeSettingsRequest:
		return &request.Fence, nil
	case *ChangeRoleRequest:
		return &request.Fence, nil
	case *SetNodeStateRequest:
		return &request.Fence, nil
	case *DrainNodeRequest:
		return &request.Fence, nil
	case *MoveReplicaRequest:
		return &request.Fence, nil
	case *TransferLeaderRequest:
		return &request.Fence, nil
	}
	return nil, nil
}

// GetErrorCode returns the code of an Error, or of the Error in the details of a gRPC status.
func GetErrorCode(err error) ErrorCode {
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		return failure.GetCode()
	}
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*Error); isFailure {
			return failure.Code
		}
	}
	return ErrorCode_ERROR_CODE_UNSPECIFIED
}
