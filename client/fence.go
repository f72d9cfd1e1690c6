package client

import (
	"context"
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// sealFenceTimeout replaces Options.CutoffTimeout for a fence, which removes no rows however late it is.
const sealFenceTimeout = 10 * time.Second

func hasErrorCode(err error, code pb.ErrorCode) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && failure.Code == code
}

// writeWithSeal sends a purge with a seal. All attempts have one fence, until a concurrent removal of a seal makes that stale.
func (client *Client) writeWithSeal(ctx context.Context, write *pb.WriteRequest, done func(WriteResult, error)) {
	if failure := write.Validate(); failure != nil {
		done(WriteResult{}, convertError(failure, nil))
		return
	}
	ctx, cancel := client.limitContext(ctx)
	finish := func(response *pb.Response, err error) {
		cancel()
		done(convertWriteResponse(response.GetWrite()), err)
	}
	var requestFence func()
	// sendRequest starts again after a failure with restartCode.
	sendRequest := func(request *pb.Request, restartCode pb.ErrorCode, handleResponse func(*pb.Response)) {
		call, err := client.newCall(ctx, request, keyspan.Span{Start: write.GetHomeKey()})
		if err != nil {
			finish(nil, err)
			return
		}
		call.done = func(response *pb.Response, err error) {
			switch {
			case hasErrorCode(err, restartCode):
				requestFence()
			case err != nil:
				finish(nil, err)
			default:
				handleResponse(response)
			}
		}
		call.dispatch()
	}
	requestFence = func() {
		request := &pb.GetTimestampRequest{Spans: write.RangeDeletes, CutoffTimeoutNanoseconds: uint64(sealFenceTimeout)}
		sendRequest(&pb.Request{GetTimestamp: request}, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, func(response *pb.Response) {
			write.Purge.Fence = &pb.Fence{Token: response.GetTimestamp.Timestamp}
			sendRequest(&pb.Request{Write: write}, pb.ErrorCode_ERROR_CODE_STALE_FENCE, func(response *pb.Response) { finish(response, nil) })
		})
	}
	requestFence()
}
