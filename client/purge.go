package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// purgeAttemptTimeout exceeds the time that a node waits for a new receipt.
	purgeAttemptTimeout = 5 * time.Second
	purgeRetryDelay     = 100 * time.Millisecond
	erasurePollInterval = time.Second
)

// GetPurge returns the receipt of WriteResult.PurgeID, with its erasure state and what delays it.
// It returns nil, without an error, if the cluster has no such receipt.
func (client *Client) GetPurge(ctx context.Context, purgeID string) (*pb.Purge, error) {
	return callPurges(ctx, client, pb.PurgesClient.GetPurge, &pb.GetPurgeRequest{Id: purgeID})
}

// purgesMethod is a method expression of pb.PurgesClient.
type purgesMethod[Request, Response any] func(pb.PurgesClient, context.Context, *Request, ...grpc.CallOption) (*Response, error)

// callPurges repeats an idempotent call until a node answers it. NOT_FOUND gives nil without an error.
func callPurges[Request, Response any](ctx context.Context, client *Client, method purgesMethod[Request, Response],
	request *Request,
) (*Response, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, client.options.Timeout)
		defer cancel()
	}
	for {
		response, err := attemptPurgesCall(ctx, client, method, request)
		message := status.Convert(err).Message()
		switch code := status.Code(err); {
		case err == nil, code == codes.NotFound:
			return response, nil
		case code == codes.InvalidArgument:
			return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s", message)
		case code == codes.OutOfRange:
			for _, detail := range status.Convert(err).Details() {
				if failure, isFailure := detail.(*pb.Error); isFailure {
					return nil, convertError(failure, nil)
				}
			}
		case isDenied(err):
			return nil, newError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%s", message)
		}
		if cause := client.waitForDelay(ctx, purgeRetryDelay); cause != nil {
			return nil, &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: message, cause: cause}
		}
	}
}

func attemptPurgesCall[Request, Response any](ctx context.Context, client *Client, method purgesMethod[Request, Response],
	request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, purgeAttemptTimeout)
	defer cancel()
	channel, err := client.newChannel(client.listRouteAddresses()[0])
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	return method(pb.NewPurgesClient(channel), ctx, request)
}

// WaitForErasure returns the receipt once no file of any node holds a version that the purge covers.
// That can take the whole erasure deadline, so only ctx limits the wait, which outlasts outages.
func (client *Client) WaitForErasure(ctx context.Context, purgeID string) (*pb.Purge, error) {
	for {
		purge, err := client.GetPurge(ctx, purgeID)
		switch {
		case purge.GetState() == pb.PurgeState_PURGE_STATE_ERASED, err != nil && !errors.Is(err, ErrUnavailable):
			return purge, err
		case purge == nil && err == nil:
			return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "no receipt has the ID %q", purgeID)
		}
		if cause := client.waitForDelay(ctx, erasurePollInterval); cause != nil {
			return nil, &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: "purge " + purgeID + " is not reported erased yet", cause: cause}
		}
	}
}

// waitForDelay returns nil after delay, or earlier why the call may not continue.
func (client *Client) waitForDelay(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-client.lifetime.Done():
		return ErrClosed
	case <-time.After(delay):
		return nil
	}
}
