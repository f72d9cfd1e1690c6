package tidemarkpb

import (
	"cmp"
	"time"
)

// The default and the limit of the time in which a default cutoff must be fixed.
const (
	DefaultCutoffTimeout = 250 * time.Millisecond
	MaxCutoffTimeout     = time.Minute
)

// GetCutoffTimeout returns the timeout of a validated request.
func (request *GetTimestampRequest) GetCutoffTimeout() time.Duration {
	return cmp.Or(time.Duration(request.GetCutoffTimeoutNanoseconds()), DefaultCutoffTimeout)
}

// NewCutoffRequest returns the request for the default cutoff of the write.
func (request *WriteRequest) NewCutoffRequest() *Request {
	return &Request{GetTimestamp: &GetTimestampRequest{
		Spans: request.RangeDeletes, CutoffTimeoutNanoseconds: request.Purge.GetCutoffTimeoutNanoseconds(),
	}}
}

// ShortenCutoffTimeout subtracts elapsed, the time since the request's arrival, from its cutoff
// timeout. It does nothing to a request that needs no default cutoff.
func (request *Request) ShortenCutoffTimeout(elapsed time.Duration) {
	getRemaining := func(cutoff *GetTimestampRequest) uint64 { return uint64(max(cutoff.GetCutoffTimeout()-elapsed, 1)) }
	if write := request.Write; request.GetTimestamp != nil {
		request.GetTimestamp.CutoffTimeoutNanoseconds = getRemaining(request.GetTimestamp)
	} else if len(write.GetRangeDeletes()) > 0 && write.Cutoff == 0 {
		write.Purge = cmp.Or(write.Purge, &PurgeOptions{})
		write.Purge.CutoffTimeoutNanoseconds = getRemaining(write.NewCutoffRequest().GetTimestamp)
	}
}

// NewCutoffTimeoutError returns the error of a call whose default cutoff was not fixed within timeout.
func NewCutoffTimeoutError(timeout time.Duration, reason string) *Error {
	return NewError(ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT,
		"the default cutoff was not fixed within %v (%s); nothing was removed, and a new call also covers the rows written since",
		timeout.Round(time.Millisecond), reason)
}

func validateCutoffTimeout(parameter string, nanoseconds uint64) *Error {
	if nanoseconds > uint64(MaxCutoffTimeout) {
		return newInvalidError("%s is %d, above the limit of %d", parameter, nanoseconds, uint64(MaxCutoffTimeout))
	}
	return nil
}
