package tidemarkpb

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
)

// MaxSealCountPerKey limits the seals with different names that one key can have. Applying a log entry depends on it.
const MaxSealCountPerKey = 64

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *SealRequest) Validate() *Error {
	if len(request.Name) > MaxPurgeNameBytes {
		return NewInvalidError("name has %d bytes, above the limit of %d", len(request.Name), MaxPurgeNameBytes)
	}
	return cmp.Or(request.Span.Validate("span"), ValidateText("name", request.Name), (&WriteRequest{Id: request.Id}).validateID())
}

// ValidateSelection returns an INVALID_ARGUMENT error unless a removal says which seals it ends, and a creation ends none.
func (request *SealRequest) ValidateSelection(isRemoval bool) *Error {
	switch {
	case request.RemovesAll && (!isRemoval || request.Name != ""):
		return NewInvalidError("removes_all is set, but only RemoveSeal without a name accepts it")
	case isRemoval && request.Name == "" && !request.RemovesAll:
		return NewInvalidError("name is empty, expected that of the seal to remove; removes_all (--all) ends every seal in the span")
	}
	return nil
}

// MergeNamedSeals joins the spans of each name that overlap or touch, and sorts the result by start key and then by name.
func MergeNamedSeals(seals []*NamedSeal) (merged []*NamedSeal) {
	spansByName := map[string][]keyspan.Span{}
	for _, seal := range seals {
		spansByName[seal.Name] = append(spansByName[seal.Name], seal.Span.GetKeySpan())
	}
	for name, spans := range spansByName {
		for _, span := range keyspan.Merge(spans) {
			merged = append(merged, &NamedSeal{Name: name, Span: NewSpan(span)})
		}
	}
	slices.SortFunc(merged, func(left, right *NamedSeal) int {
		return cmp.Or(bytes.Compare(left.Span.Start, right.Span.Start), cmp.Compare(left.Name, right.Name))
	})
	return merged
}

// validateSeal checks a write that has purge.seal.
func (request *WriteRequest) validateSeal() *Error {
	switch {
	case request.Cutoff != 0:
		return NewInvalidError("cutoff is %d, but with purge.seal the server fixes the cutoff after the seal", request.Cutoff)
	case len(request.Mutations) > 0 || request.Precondition != nil:
		return NewInvalidError("purge.seal is set, but the write has mutations or a precondition, expected only range_deletes")
	}
	return nil
}
