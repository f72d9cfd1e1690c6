package tidemarkpb

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	// MaxUndoTimeout is the default and the limit of UndoRequest.TimeoutSeconds.
	MaxUndoTimeout = time.Hour
	// MaxUndoSpanCount limits ClientRows.Spans.
	MaxUndoSpanCount = 1000
)

var undoIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)

// ValidateUndoID returns an INVALID_ARGUMENT error unless id is well-formed.
func ValidateUndoID(id string) *Error {
	if !undoIDPattern.MatchString(id) {
		return NewInvalidError("the undo's ID is %.64q, expected 16 lowercase hexadecimal digits", id)
	}
	return nil
}

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil. It does not read the repository's source.
func (request *UndoRequest) Validate() *Error {
	isMalformed := func(policyID string) bool { _, isValid := ParsePolicyID(policyID); return !isValid }
	switch source, count := request.Repository, len(request.PurgeIds)+len(request.PolicyIds); {
	case request.GetTimeout() > MaxUndoTimeout:
		return NewInvalidError("timeout_seconds is %d, above the limit of %d", request.TimeoutSeconds, MaxUndoTimeout/time.Second)
	case max(len(request.PurgeIds), len(request.PolicyIds)) > MaxUndonePurgeCount:
		return NewInvalidError("purge_ids and policy_ids have %d and %d elements, but the limit is %d",
			len(request.PurgeIds), len(request.PolicyIds), MaxUndonePurgeCount)
	case slices.ContainsFunc(request.PolicyIds, isMalformed):
		return NewInvalidError("policy_ids has %.64q, expected the ID of a retention policy", request.PolicyIds[slices.IndexFunc(request.PolicyIds, isMalformed)])
	case source != nil && (count > 0 || request.ClientRows != nil):
		return NewInvalidError("repository excludes purge_ids, policy_ids and client_rows")
	case source != nil && (source.Timestamp == 0 || len(source.UndonePurges) == 0):
		return NewInvalidError("repository needs a timestamp and undone_purges")
	case source == nil && (count == 0 || request.AllowLostDeletes):
		return NewInvalidError("without repository, the undo needs purge_ids or policy_ids, and takes no allow_lost_deletes")
	case request.ClientRows == nil && source == nil && len(request.PurgeIds) == 0:
		return NewInvalidError("an undo from the history needs purge_ids")
	}
	return cmp.Or(ValidateUndoID(request.Id), request.ClientRows.validate())
}

func (rows *ClientRows) validate() (failure *Error) {
	switch {
	case rows == nil:
		return nil
	case len(rows.Spans) == 0 || len(rows.Spans) > MaxUndoSpanCount:
		return NewInvalidError("client_rows.spans has %d elements, expected 1 to %d", len(rows.Spans), MaxUndoSpanCount)
	case rows.HeldTimestamp != 0 && hlc.Timestamp(rows.HeldTimestamp) < hlc.MinValidTimestamp:
		return NewInvalidError("client_rows.held_timestamp is %d, below the limit of %d", rows.HeldTimestamp, hlc.MinValidTimestamp)
	}
	for _, span := range rows.Spans {
		failure = cmp.Or(failure, span.Validate("client_rows.spans"))
	}
	return failure
}

// GetTimeout applies the default of TimeoutSeconds.
func (request *UndoRequest) GetTimeout() time.Duration {
	return cmp.Or(time.Duration(request.TimeoutSeconds)*time.Second, MaxUndoTimeout)
}

// HasEnded reports whether the state is final.
func (undo *Undo) HasEnded() bool { return undo.GetState() >= UndoState_UNDO_STATE_DONE }

// HasRemoved reports whether purge has removed the row with origin of key, which it covers. A row that it has kept must not
// return with its undo: a later purge that is undone only for other keys may have removed that.
func (purge *Purge) HasRemoved(key []byte, origin uint64) bool {
	_, isListed := slices.BinarySearchFunc(purge.Keys, key, bytes.Compare)
	return isListed || origin <= purge.Cutoff
}
