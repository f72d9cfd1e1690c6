package client

import (
	"errors"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const interruptionMessage = "the purge removed nothing, but was interrupted, and its name may keep this run's cutoff: "

// releasingCodes are the refusals after which a named purge releases its claim.
var releasingCodes = []pb.ErrorCode{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
	pb.ErrorCode_ERROR_CODE_SEALED, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD,
}

// addWriteAfterClaim makes call, a write with claims_only, send the write itself once the name has a cutoff.
// The outcome of a named purge is therefore unknown only if a rerun cannot take a later cutoff.
// A node cannot tell whether its refusal arrives, so the claim lasts until the client releases it.
func (call *call) addWriteAfterClaim() {
	finish := call.done
	call.done = func(response *pb.Response, err error) {
		if failure, isFailure := errors.AsType[*Error](err); isFailure && errors.Is(err, ErrOutcomeUnknown) {
			failure.Code, failure.Message = pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the purge removed nothing, because the claim of its name is not confirmed"
			failure.Message += ": " + call.retry.GetLastFailure().GetMessage()
		}
		if err != nil || response.Write.CommitTimestamp != 0 {
			finish(response, err)
			return
		}
		write := call.makeNextStep(func(options *pb.PurgeOptions) { options.ClaimsOnly, options.KeepsClaim = false, true })
		write.done = func(response *pb.Response, err error) {
			if refusal, isFailure := errors.AsType[*Error](err); isFailure && slices.Contains(releasingCodes, refusal.Code) {
				write.releaseClaim(refusal, finish)
			} else {
				finish(response, err)
			}
		}
		call.cutoff = Timestamp(response.Write.Cutoff) // A failure reports this one, which a rerun has from an earlier run.
		write.dispatch()
	}
}

// makeNextStep returns the call of the claim's request with the options that setOptions has changed.
// It takes the place of the finished step, so no limit of the client refuses it.
func (call *call) makeNextStep(setOptions func(*pb.PurgeOptions)) *call {
	request := new(pb.Request)
	_ = request.UnmarshalVT(call.payload) // newCall has encoded it. The caller may have reused its batch.
	setOptions(request.Write.Purge)
	client, size := call.client, request.SizeVT()
	client.pendingBytes.Add(int64(size))
	if client.pendingCalls.Add(1) == 1 && client.monitor.isIdle.Load() {
		notifyChannel(client.monitor.wake)
	}
	step := client.encodeCall(call.ctx, request, size, keyspan.Span{Start: request.Write.GetHomeKey()})
	step.mayHoldName, step.hasClaim = true, true
	step.cutoff, step.startTime = call.cutoff, call.startTime
	return step
}

// releaseClaim reports the refusal of call, a write with keeps_claim, once its name is as before the run.
func (call *call) releaseClaim(refusal *Error, finish func(*pb.Response, error)) {
	release := call.makeNextStep(func(options *pb.PurgeOptions) { options.ClaimsOnly, options.ReleasesClaim = true, true })
	release.done = func(_ *pb.Response, err error) {
		if failure, isFailure := errors.AsType[*Error](err); isFailure {
			failure.Code, failure.Message = pb.ErrorCode_ERROR_CODE_UNAVAILABLE, interruptionMessage+refusal.Message
			refusal = failure
		}
		finish(nil, refusal)
	}
	release.dispatch()
}

// reportHeldName makes failure UNAVAILABLE if it is a refusal of the last attempt, but an earlier one may have claimed the purge's name.
// A refused call has changed nothing.
func (call *call) reportHeldName(failure *Error) *Error {
	if failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED && call.mayHoldName || failure.Code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && call.hasClaim {
		failure.Code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		failure.Message = interruptionMessage + failure.Message
	}
	return failure
}
