package client

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

const interruptionMessage = "the purge removed nothing, but was interrupted, and its name may keep this run's cutoff: "

// claimingCodes are the answers of a node, beside OUTCOME_UNKNOWN, that can follow its claim of a name.
var claimingCodes = []pb.ErrorCode{pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_ABORTED, pb.ErrorCode_ERROR_CODE_CONFLICT}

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
			call.finishRun(response, err, finish)
			return
		}
		write := call.makeNextStep(func(options *pb.PurgeOptions) { options.ClaimsOnly, options.KeepsClaim = false, true })
		write.done = func(response *pb.Response, err error) { write.finishRun(response, err, finish) }
		call.cutoff = Timestamp(response.Write.Cutoff) // A failure reports this one, which a rerun has from an earlier run.
		write.dispatch()
	}
}

// finishRun reports the result of call, the last step of a run. A refusal first releases any claim that the run may hold.
func (call *call) finishRun(response *pb.Response, err error, finish func(*pb.Response, error)) {
	refusal, isFailure := errors.AsType[*Error](err)
	if isFailure && call.mayHoldName && routing.ReleasesClaim(refusal.Code) {
		call.releaseClaim(refusal, finish)
	} else {
		finish(response, err)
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

// releaseClaim reports the refusal of call once its name is as before the run.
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
	if call.mayHoldName && (failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED || failure.Code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED) {
		failure.Code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		failure.Message = interruptionMessage + failure.Message
	}
	return failure
}
