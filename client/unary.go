package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/routing"
)

const (
	// purgeAttemptTimeout exceeds the time that a node waits for a new receipt. It doubles after each attempt that reaches it.
	purgeAttemptTimeout = 5 * time.Second
	purgeRetryDelay     = 100 * time.Millisecond
)

// callAddress makes one unary call, which only the client's cluster serves, and which ends with Close.
// Every call that is not on a connection's stream goes through it.
func callAddress[Response any](ctx context.Context, client *Client, address string,
	invoke func(context.Context, *grpc.ClientConn) (*Response, error),
) (*Response, error) {
	if cause := client.getEndCause(ctx); cause != nil {
		return nil, cause
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(client.lifetime, cancel)()
	channel, err := client.newChannel(address)
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	return invoke(recipient.Identity{ClusterID: identity.ClusterID(client.GetClusterID())}.Attach(ctx), channel)
}

// purgesMethod is a method expression of pb.PurgesClient.
type purgesMethod[Request proto.Message, Response any] func(pb.PurgesClient, context.Context, Request, ...grpc.CallOption) (*Response, error)

// callPurges repeats an idempotent call until a node answers it. NOT_FOUND gives nil without an error.
// All attempts of a change have one fence, until a concurrent change makes that stale.
// A change fails with ErrOutcomeUnknown unless no attempt can have taken effect.
func callPurges[Request proto.Message, Response any](ctx context.Context, client *Client, method purgesMethod[Request, Response],
	request Request,
) (*Response, error) {
	if failure := pb.ValidateStrings(request); failure != nil {
		return nil, convertError(failure, nil)
	}
	ctx, cancel := client.limitContext(ctx)
	defer cancel()
	var addresses []string
	fence, sealSpans := pb.FindFenceField(request)
	for timeout, mayHaveApplied := purgeAttemptTimeout, false; ; addresses = addresses[1:] {
		if len(addresses) == 0 {
			addresses = client.listRouteAddresses()
		}
		if fence != nil && *fence == nil {
			var err error
			if *fence, err = callPurges(ctx, client, pb.PurgesClient.GetFence, &pb.GetFenceRequest{SealSpans: sealSpans}); err != nil {
				if failure, isFailure := errors.AsType[*Error](err); isFailure && mayHaveApplied {
					err = newUnknownChangeError(failure)
				}
				return nil, err
			}
		}
		var receiver peer.Peer // It has an address once the request has been given to a connection.
		startTime := client.getTime()
		response, err := callAddress(ctx, client, addresses[0], func(ctx context.Context, channel *grpc.ClientConn) (*Response, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return method(pb.NewPurgesClient(channel), ctx, request, grpc.Peer(&receiver))
		})
		if err == nil || status.Code(err) == codes.NotFound {
			return response, nil
		}
		if client.getTime()-startTime >= timeout {
			timeout *= 2
		}
		failure := decodeFailure(err)
		switch code := pb.GetErrorCode(err); {
		case fence != nil && code == pb.ErrorCode_ERROR_CODE_STALE_FENCE: // Only a change of seals can have had an effect.
			*fence, mayHaveApplied = nil, len(sealSpans) > 0
			continue
		case fence != nil && code == pb.ErrorCode_ERROR_CODE_ABORTED: // A later change has reversed this one.
			return nil, newUnknownChangeError(failure)
		}
		if failure.Code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			// A change of several shards or records can fail after its first effect.
			mayHaveApplied = mayHaveApplied || fence != nil && receiver.Addr != nil && !recipient.IsMismatch(err)
			if failure.cause = client.waitForDelay(ctx, purgeRetryDelay); failure.cause == nil {
				continue
			}
		}
		if mayHaveApplied {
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
