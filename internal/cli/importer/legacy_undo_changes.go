package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/client"
)

// UndoChanges records what the undo of one command may have changed, and so decides about its holds and its error.
// The zero value has no change. It is not safe for concurrent use.
type UndoChanges struct {
	holdReleases []func(isInterrupted bool)
	// holdsRows is set if the holds may keep the only copy of the rows, so that no failure releases them.
	holdsRows bool
	// policyIDs are the policies that may be stopped.
	policyIDs []string
	// isConfirmed has the purges whose marks were requested, by ID. A request that has failed may have stored its mark in an earlier attempt.
	isConfirmed map[string]bool
}

// AddHold makes Finish call release.
func (changes *UndoChanges) AddHold(release func(isInterrupted bool)) {
	changes.holdReleases = append(changes.holdReleases, release)
}

// BeginMarks must precede each request that can mark purgeIDs.
func (changes *UndoChanges) BeginMarks(purgeIDs ...string) { changes.recordMarks(purgeIDs, false) }

// ConfirmMarks records that purgeIDs are marked.
func (changes *UndoChanges) ConfirmMarks(purgeIDs ...string) { changes.recordMarks(purgeIDs, true) }

func (changes *UndoChanges) recordMarks(purgeIDs []string, isConfirmed bool) {
	if changes.isConfirmed == nil {
		changes.isConfirmed = map[string]bool{}
	}
	for _, purgeID := range purgeIDs {
		changes.isConfirmed[purgeID] = changes.isConfirmed[purgeID] || isConfirmed
	}
}

// recordPolicyStop takes the result of the request that stops policyID.
func (changes *UndoChanges) recordPolicyStop(policyID string, err error) {
	if err == nil || errors.Is(err, client.ErrOutcomeUnknown) {
		changes.policyIDs = append(changes.policyIDs, policyID)
	}
}

// Finish takes the result of the undo, and ends the renewals of its holds. If err may follow a change, it leaves
// the holds for a rerun, by any user, and returns an IncompleteUndoError. Otherwise it returns err, and releases them
// unless a rerun may need them for its rows.
func (changes *UndoChanges) Finish(err error) error {
	isIncomplete := err != nil && len(changes.isConfirmed)+len(changes.policyIDs) > 0
	// A refusal for the history means that the rows are lost already.
	keepsRows := err != nil && changes.holdsRows && !errors.Is(err, client.ErrBelowGCThreshold) && len(changes.holdReleases) > 0
	for _, release := range changes.holdReleases {
		release(isIncomplete || keepsRows)
	}
	changes.holdReleases = nil
	if !isIncomplete && keepsRows {
		return fmt.Errorf("%w; no purge was marked, and the undo's holds remain for an hour", err)
	} else if !isIncomplete {
		return err
	}
	var confirmedIDs, unconfirmedIDs, parts []string
	for _, purgeID := range slices.Sorted(maps.Keys(changes.isConfirmed)) {
		if changes.isConfirmed[purgeID] {
			confirmedIDs = append(confirmedIDs, purgeID)
		} else {
			unconfirmedIDs = append(unconfirmedIDs, purgeID)
		}
	}
	addPart := func(label string, ids []string) {
		if len(ids) > 0 {
			parts = append(parts, label+": "+FormatIDs(ids))
		}
	}
	addPart("these policies may be stopped", changes.policyIDs)
	addPart("these purges are marked undone", confirmedIDs)
	addPart("these purges may be marked undone", unconfirmedIDs)
	return &IncompleteUndoError{cause: err, changes: strings.Join(parts, "; ") + "; " + rerunAdvice}
}
