package tidemarkpb

import "cmp"

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *SealRequest) Validate() *Error {
	return cmp.Or(request.Span.Validate("span"), (&WriteRequest{Id: request.Id}).validateID())
}

// validateSeal checks a write that has purge.seal.
func (request *WriteRequest) validateSeal() *Error {
	switch {
	case request.Cutoff != 0:
		return newInvalidError("cutoff is %d, but with purge.seal the server fixes the cutoff after the seal", request.Cutoff)
	case len(request.Mutations) > 0 || request.Precondition != nil:
		return newInvalidError("purge.seal is set, but the write has mutations or a precondition, expected only range_deletes")
	}
	return nil
}
