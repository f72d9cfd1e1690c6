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
		write, err := call.client.newCall(call.ctx, request, keyspan.Span{Start: request.Write.GetHomeKey()})
		if err != nil {
			finish(nil, err)
			return
		}
		write.cutoff, write.startTime, write.done = call.cutoff, call.startTime, finish
		write.dispatch()
	}
}
