package client

import (
	"context"
	"errors"
	"time"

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
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, client.options.Timeout)
		defer cancel()
	}
	for {
		purge, err := client.fetchPurge(ctx, client.listRouteAddresses()[0], purgeID)
		message := status.Convert(err).Message()
		switch code := status.Code(err); {
		case err == nil, code == codes.NotFound:
			return purge, nil
		case code == codes.InvalidArgument:
			return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s", message)
		case isDenied(err):
			return nil, newError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%s", message)
		}
		if cause := client.waitForDelay(ctx, purgeRetryDelay); cause != nil {
			return nil, &Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: message, cause: cause}
		}
	}
}

func (client *Client) fetchPurge(ctx context.Context, address, purgeID string) (*pb.Purge, error) {
	ctx, cancel := context.WithTimeout(ctx, purgeAttemptTimeout)
	defer cancel()
	channel, err := client.newChannel(address)
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	return pb.NewPurgesClient(channel).GetPurge(ctx, &pb.GetPurgeRequest{Id: purgeID})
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
