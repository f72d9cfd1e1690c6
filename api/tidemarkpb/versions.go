package tidemarkpb

import "cmp"

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *ScanVersionsRequest) Validate() *Error {
	if request.StartTimestamp == 0 || request.StartTimestamp > request.ReadTimestamp {
		return NewInvalidError("start_timestamp is %d, expected a timestamp at or below read_timestamp %d",
			request.StartTimestamp, request.ReadTimestamp)
	}
	if request.OlderThan != 0 && request.OlderThan <= request.StartTimestamp {
		return NewInvalidError("older_than is %d, expected 0 or a timestamp above start_timestamp %d",
			request.OlderThan, request.StartTimestamp)
	}
	return cmp.Or(request.Span.Validate("span"), validateTimestamp("start_timestamp", request.StartTimestamp))
}
