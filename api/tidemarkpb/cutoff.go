package tidemarkpb

import (
	"cmp"
	math "math"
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

// RequireCutoff returns an INVALID_ARGUMENT error if a caller's write leaves its default cutoff to the node, which cannot
// know how long ago the call began. request may be nil.
func (request *WriteRequest) RequireCutoff() *Error {
	purge := request.GetPurge()
	if len(request.GetRangeDeletes()) == 0 || request.Cutoff != 0 || purge.GetSeal() || purge.GetName() != "" && purge.RequiresClaim {
		return nil
	}
	return NewInvalidError("cutoff is 0, but the write has range_deletes; set it to the result of GetTimestamp, "+
		"unless that arrives over %v after the purge began", DefaultCutoffTimeout)
}

// AmbiguousCutoff is 2020-01-01T00:00:00Z. Clients from before loads send it for every earlier time too, because no row was older.
const AmbiguousCutoff = 1_577_836_800_000_000_000

// RequireExactCutoff returns an INVALID_ARGUMENT error if a caller's cutoff may be higher than it intends, and so
// remove loaded rows too early. request may be nil.
func (request *WriteRequest) RequireExactCutoff() *Error {
	if request.GetCutoff() != AmbiguousCutoff || request.Purge.GetIsCutoffExact() {
		return nil
	}
	return NewInvalidError("cutoff is %d (2020-01-01), which earlier clients send for every earlier time, so it could remove "+
		"imported rows too early; upgrade the client, or set purge.is_cutoff_exact", request.Cutoff)
}

// ShortenCutoffTimeout subtracts elapsed, the time since the request's arrival, from the timeout of a GetTimestamp.
func (request *Request) ShortenCutoffTimeout(elapsed time.Duration) {
	if cutoff := request.GetTimestamp; cutoff != nil {
		cutoff.CutoffTimeoutNanoseconds = uint64(max(cutoff.GetCutoffTimeout()-elapsed, 1))
	}
}

// GetTimeout returns TimeoutMilliseconds.
func (request *Request) GetTimeout() time.Duration {
	return time.Duration(request.TimeoutMilliseconds) * time.Millisecond
}

// SetTimeout sets TimeoutMilliseconds to a value that is not zero.
func (request *Request) SetTimeout(timeout time.Duration) {
	request.TimeoutMilliseconds = uint32(min(max(timeout.Milliseconds()+1, 1), math.MaxUint32))
}

// ShortenTimeouts subtracts the time that the request has waited from all of its timeouts. It returns false if its caller has stopped waiting.
func (request *Request) ShortenTimeouts(elapsed time.Duration) bool {
	if request.TimeoutMilliseconds != 0 {
		if elapsed >= request.GetTimeout() {
			return false
		}
		request.TimeoutMilliseconds -= uint32(elapsed.Milliseconds())
	}
	request.ShortenCutoffTimeout(elapsed)
	return true
}

// NewCutoffTimeoutError returns the error of a call whose default cutoff was not fixed within timeout.
func NewCutoffTimeoutError(timeout time.Duration, reason string) *Error {
	return NewError(ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT,
		"the default cutoff was not fixed within %v (%s); nothing was removed, and a new call also covers the rows written since",
		timeout.Round(time.Millisecond), reason)
}

func validateCutoffTimeout(parameter string, nanoseconds uint64) *Error {
	if nanoseconds > uint64(MaxCutoffTimeout) {
		return NewInvalidError("%s is %d, above the limit of %d", parameter, nanoseconds, uint64(MaxCutoffTimeout))
	}
	return nil
}
