package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/routing"
)

// sealFenceTimeout replaces the cutoff timeout for a fence, as in the Go client.
const sealFenceTimeout = 10 * time.Second

// stepSender sends one request of a run, with its retries.
type stepSender func(step *pb.WriteRequest, done func(*pb.Response))

// runClaimSteps claims the name of write as the clients do, sends write with keeps_claim, and releases the claim after a refusal.
func runClaimSteps(write *pb.WriteRequest, sendStep stepSender, done func(*pb.Response)) {
	claim, release := proto.CloneOf(write), proto.CloneOf(write)
	claim.Purge.ClaimsOnly, release.Purge.ClaimsOnly, release.Purge.ReleasesClaim = true, true, true
	reportInterruption := func(failure *pb.Error) {
		done(&pb.Response{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the run was interrupted: %s", failure.Message)})
	}
	finish := func(response *pb.Response) {
		if !routing.ReleasesClaim(response.Error.GetCode()) {
			done(response)
			return
		}
		sendStep(release, func(released *pb.Response) {
			if released.Error != nil {
				reportInterruption(response.Error)
			} else {
				done(response)
			}
		})
	}
	sendStep(claim, func(claimed *pb.Response) {
		switch {
		case claimed.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
			reportInterruption(claimed.Error)
		case claimed.Error != nil || claimed.Write.CommitTimestamp != 0:
			finish(claimed)
		default:
			write.Purge.KeepsClaim = true
			sendStep(write, finish)
		}
	})
}

// sendRun is sendWrite with the requests that a client adds for a seal or a name. A purge with a seal ends once its fence is stale.
func (client *client) sendRun(write *pb.WriteRequest, deadline time.Duration, done func(*pb.Response)) {
	if write.Purge.GetName() != "" {
		write.Purge.RunId = client.cluster.random.Uint64() | 1
	}
	switch {
	case pb.RequireFence(write) != nil:
		request := &pb.GetTimestampRequest{Spans: slices.Clone(write.RangeDeletes), CutoffTimeoutNanoseconds: uint64(sealFenceTimeout)}
		request.Spans[0] = proto.CloneOf(request.Spans[0]) // recordCutoffDeadline must not take this for the write's cutoff.
		client.startCall(&pb.Request{GetTimestamp: request}, deadline, func(response *pb.Response) {
			if response.Error != nil {
				done(response)
				return
			}
			write.Purge.Fence = &pb.Fence{Token: response.GetTimestamp.Timestamp}
			client.sendWrite(write, deadline, done)
		})
	case write.Purge.GetName() != "" && !write.Purge.Seal:
		runClaimSteps(write, func(step *pb.WriteRequest, done func(*pb.Response)) { client.sendWrite(step, deadline, done) }, done)
	default:
		client.sendWrite(write, deadline, done)
	}
}
