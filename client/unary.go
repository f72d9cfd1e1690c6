package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/session"
)

const (
	// purgeAttemptTimeout exceeds the time that a node waits for a new receipt. It doubles after each attempt that reaches it.
	purgeAttemptTimeout = 5 * time.Second
	purgeRetryDelay     = 100 * time.Millisecond
)

// callAddress makes one unary call, at the first of addresses that connects. Only the client's cluster serves it, and it
// ends with Close. Every call that is not on a connection's stream goes through it.
func callAddress[Response any](ctx context.Context, client *Client, addresses []string,
	invoke func(context.Context, *grpc.ClientConn) (*Response, error),
) (response *Response, addressIndex int, err error) {
	if cause := client.getEndCause(ctx); cause != nil {
		return nil, 0, cause
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bound := client.getBinding(ctx)
	defer context.AfterFunc(bound.lifetime, cancel)()
	// The next address is tried after a failure or endpointDelay. If all fail, the call reports the error of the last.
	var channels []*grpc.ClientConn
	finishedIndexes := make(chan int, len(addresses))
	for finishedCount := 0; finishedCount < len(addresses); {
		if index := len(channels); index < len(addresses) {
			channel, release, err := client.acquireChannel(ctx, addresses[index])
			if err != nil {
				return nil, index, err
			}
			defer release()
			channels = append(channels, channel)
			go func() {
				recipient.WaitForHandshake(ctx, channel)
				finishedIndexes <- index
			}()
		}
		select {
		case addressIndex = <-finishedIndexes:
			if finishedCount++; channels[addressIndex].GetState() == connectivity.Ready {
				finishedCount = len(addresses)
			}
		case <-time.After(endpointDelay):
		}
	}
	response, err = invoke(recipient.Identity{ClusterID: client.getAncestry(bound).GetClusterID()}.Attach(ctx), channels[addressIndex])
	client.reportMismatch(addresses[addressIndex], err)
	return response, addressIndex, err
}

// serviceMethod is a method expression of a generated client, such as pb.PurgesClient.
type serviceMethod[Stub, Request, Response any] func(Stub, context.Context, Request, ...grpc.CallOption) (*Response, error)

// callPurges is callService for the service Purges.
func callPurges[Request proto.Message, Response any](ctx context.Context, client *Client,
	method serviceMethod[pb.PurgesClient, Request, Response], request Request,
) (*Response, error) {
	return callService(ctx, client, client.listRouteAddresses(), pb.NewPurgesClient, method, request)
}

// callService repeats an idempotent call until a node answers it, and tries addresses first. NOT_FOUND gives nil without an error.
// All attempts of a change have one fence, until a concurrent change makes that stale.
// A change fails with ErrOutcomeUnknown unless no attempt can have taken effect.
func callService[Stub any, Request proto.Message, Response any](ctx context.Context, client *Client, addresses []string,
	newStub func(grpc.ClientConnInterface) Stub, method serviceMethod[Stub, Request, Response], request Request,
) (*Response, error) {
	if failure := pb.ValidateStrings(request); failure != nil {
		return nil, convertError(failure, nil)
	}
	ctx, cancel := client.limitContext(ctx)
	defer cancel()
	fence, sealSpans := pb.FindFenceField(request)
	var outdated outdatedNodes
	for timeout, mayHaveApplied := getFirstAttemptTimeout(request), false; ; {
		if fence != nil && *fence == nil {
			var err error
			if *fence, err = callPurges(ctx, client, pb.PurgesClient.GetFence, &pb.GetFenceRequest{SealSpans: sealSpans}); err != nil {
				if failure, isFailure := errors.AsType[*Error](err); isFailure && (mayHaveApplied || errors.Is(err, ErrClusterReplaced)) {
					err = newUnknownChangeError(failure)
				}
				return nil, err
			}
		}
		var receiver peer.Peer // It has an address once the request has been given to a connection.
		startTime := client.getTime()
		attempt, cancelAttempt := context.WithTimeout(ctx, timeout)
		response, index, err := callAddress(attempt, client, addresses, func(ctx context.Context, channel *grpc.ClientConn) (*Response, error) {
			return method(newStub(channel), ctx, request, grpc.Peer(&receiver))
		})
		cancelAttempt()
		if err == nil || status.Code(err) == codes.NotFound {
			client.getBinding(ctx).received.observeResponse(response)
			client.findSession(ctx).updateToken(func(token *session.Token) { token.ObserveMessage(response) })
			return response, nil
		}
		if client.getTime()-startTime >= timeout {
			timeout *= 2
		}
		if refusal := outdated.recordFailure(client, addresses[index], err); refusal != nil && !mayHaveApplied {
			return nil, refusal
		}
		// The addresses that were tried go last, after any that the client has learned since.
		addresses = slices.Concat(addresses[index+1:], slices.DeleteFunc(client.listRouteAddresses(), func(address string) bool {
			return slices.Contains(addresses, address)
		}), addresses[:index+1])
		failure := decodeFailure(err)
		change, hasID := any(request).(interface{ GetId() *pb.RequestId })
		switch code := pb.GetErrorCode(err); {
		case hasID && !mayHaveApplied && code == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED && uint64(failure.Timestamp) > change.GetId().Timestamp:
			change.GetId().Timestamp = uint64(failure.Timestamp) // The home shard accepts only IDs with this timestamp.
			continue
		case fence != nil && code == pb.ErrorCode_ERROR_CODE_STALE_FENCE:
			// This attempt has not applied. Only for a change of seals or policies can an earlier one still apply with the fence.
			*fence, mayHaveApplied = nil, mayHaveApplied && len(sealSpans) > 0
			continue
		case fence != nil && code == pb.ErrorCode_ERROR_CODE_ABORTED: // A later change has reversed this one.
			return nil, newUnknownChangeError(failure)
		}
		if failure.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			// A change of several shards or records can fail after its first effect.
			mayHaveApplied = mayHaveApplied || fence != nil && receiver.Addr != nil && !recipient.IsMismatch(err) && !isUnknownMethod(err)
			if failure.cause = client.waitForDelay(ctx, purgeRetryDelay); failure.cause == nil {
				continue
			}
		}
		if mayHaveApplied || fence != nil && errors.Is(failure, ErrClusterReplaced) {
			return nil, newUnknownChangeError(failure)
		}
		return nil, failure
	}
}

// decodeFailure classifies the error of one attempt. Only UNAVAILABLE and OVERLOADED permit another.
func decodeFailure(err error) *Error {
	converted := status.Convert(err)
	for _, detail := range converted.Details() {
		if failure, isFailure := detail.(*pb.Error); isFailure && errorKinds[failure.Code] != nil &&
			!routing.IsRouteFailure(failure) && failure.Code != pb.ErrorCode_ERROR_CODE_ABORTED {
			return convertError(failure, nil)
		}
	}
	code := pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	if converted.Code() == codes.InvalidArgument {
		code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	} else if isDenied(err) {
		code = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	}
	return newError(code, "%s", converted.Message())
}

// newUnknownChangeError returns ErrOutcomeUnknown. If the retries ran out, it also matches ErrUnavailable.
func newUnknownChangeError(last *Error) *Error {
	failure := newError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the change may have been applied: %s", last.Message)
	if last.cause != nil {
		failure.cause = fmt.Errorf("%w: %w", ErrUnavailable, last.cause)
	}
	return failure
}
