package tidemarkpb

import (
	"context"
	"errors"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// FindFenceField returns the address of a request's fence, or nil if the request needs none. Every request with a
// field named fence needs one. The spans are those that GetFenceRequest needs.
func FindFenceField(message any) (field **Fence, sealSpans []*Span) {
	switch request := message.(type) {
	case *WriteRequest:
		if request.Purge.GetSeal() {
			return &request.Purge.Fence, request.RangeDeletes
		}
	case *SealRequest:
		return &request.Fence, []*Span{request.Span}
	case *ChangeRetentionRequest:
		return &request.Fence, []*Span{request.Span}
	case interface{ GetFence() *Fence }:
		return reflect.ValueOf(request).Elem().FieldByName("Fence").Addr().Interface().(**Fence), nil
	}
	return nil, nil
}

// RequireFence returns an INVALID_ARGUMENT error if a request needs a fence and has none. A fence that a node fixed
// instead could be later than changes which began after the caller had gone.
func RequireFence(request any) *Error {
	field, _ := FindFenceField(request)
	if field == nil || (*field).GetToken() != 0 {
		return nil
	}
	return NewInvalidError("fence.token is 0, expected a result of Purges.GetFence; upgrade the client, or call GetFence before the change")
}

// InterceptWithFence is a grpc.UnaryClientInterceptor for callers of the generated stubs. It gets a fence for each change
// that has none, and another after STALE_FENCE. Each call is a new change, so a caller that retries one sets the fence itself.
func InterceptWithFence(ctx context.Context, method string, request, response any, channel *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if field, _ := FindFenceField(request); field == nil || *field != nil {
		return invoke(ctx, method, request, response, channel, options...)
	}
	fenced := proto.Clone(request.(proto.Message))
	field, sealSpans := FindFenceField(fenced)
	for {
		*field = &Fence{}
		err := invoke(ctx, Purges_GetFence_FullMethodName, &GetFenceRequest{SealSpans: sealSpans}, *field, channel, options...)
		if err == nil {
			err = invoke(ctx, method, fenced, response, channel, options...)
		}
		if GetErrorCode(err) != ErrorCode_ERROR_CODE_STALE_FENCE {
			return err
		}
	}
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
