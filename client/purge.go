package client

import (
	"context"
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const erasurePollInterval = time.Second

// GetPurge returns the receipt of WriteResult.PurgeID, with its erasure state and what delays it.
// It returns nil, without an error, if the cluster has no such receipt.
func (client *Client) GetPurge(ctx context.Context, purgeID string) (*pb.Purge, error) {
	return callPurges(ctx, client, pb.PurgesClient.GetPurge, &pb.GetPurgeRequest{Id: purgeID, ReadsLedgerState: true})
}

// WaitForErasure returns the receipt once no file of any node holds a version that the purge covers,
// and the ledger of the backups has it.
// That can take the whole erasure deadline, so only ctx limits the wait, which outlasts outages.
// It fails with ErrPreconditionFailed if a recovery may have given the purge up, if it was undone, or if the ledger is fenced.
func (client *Client) WaitForErasure(ctx context.Context, purgeID string) (*pb.Purge, error) {
	ctx = client.BindContext(ctx)
	for {
		purge, err := client.GetPurge(ctx, purgeID)
		switch {
		case purge.GetLedgerState() == pb.LedgerState_LEDGER_STATE_FENCED:
			return nil, newError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "purge %s %s", purgeID, pb.FencedLedgerMessage)
		case purge.IsComplete(), err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded):
			return purge, err
		case purge.GetState() == pb.PurgeState_PURGE_STATE_GIVEN_UP:
			return nil, newError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "a recovery may have given up purge %s; repeat it", purgeID)
		case purge.GetState() == pb.PurgeState_PURGE_STATE_UNDONE:
			return nil, newError(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "purge %s was undone", purgeID)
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
	bound := client.getBinding(ctx)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-bound.lifetime.Done():
		return bound.getEndCause()
	case <-time.After(delay):
		return nil
	}
}
