package client

import (
	"errors"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// addWriteAfterClaim makes call, a write with claims_only, send the write itself once the name has a cutoff.
// The outcome of a named purge is therefore unknown only if a rerun cannot take a later cutoff.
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
		request := new(pb.Request)
		_ = request.UnmarshalVT(call.payload) // newCall has encoded it. The caller may have reused its batch.
		request.Write.Purge.ClaimsOnly = false
		// The write takes the place of the claim, so no limit of the client refuses it.
		client, size := call.client, request.SizeVT()
		client.pendingBytes.Add(int64(size))
		if client.pendingCalls.Add(1) == 1 && client.monitor.isIdle.Load() {
			notifyChannel(client.monitor.wake)
		}
		write := client.encodeCall(call.ctx, request, size, keyspan.Span{Start: request.Write.GetHomeKey()})
		write.mayHoldName, write.hasClaim = true, true
		write.cutoff, write.startTime, write.done = call.cutoff, call.startTime, finish
		call.cutoff = Timestamp(response.Write.Cutoff) // A failure reports this one, which a rerun has from an earlier run.
		write.dispatch()
	}
}

// reportHeldName makes failure UNAVAILABLE if it is a refusal of the last attempt, but an earlier one may have claimed the purge's name.
// A refused call has changed nothing.
func (call *call) reportHeldName(failure *Error) *Error {
	if failure.Code == pb.ErrorCode_ERROR_CODE_OVERLOADED && call.mayHoldName || failure.Code == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED && call.hasClaim {
		failure.Code = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		failure.Message = "the purge removed nothing, but was interrupted, and its name may keep this run's cutoff: " + failure.Message
	}
	return failure
}
