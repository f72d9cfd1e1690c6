package tidemarkpb

import (
	"fmt"
	"slices"
	"strings"
)

// DescribeProgress returns a phrase such as "copying rows (40%)".
func (restore *Restore) DescribeProgress() string {
	text := strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(restore.GetState().String(), "RESTORE_STATE_")), "_", " ")
	if restore.GetState() == RestoreState_RESTORE_STATE_COPYING_ROWS {
		text += fmt.Sprintf(" (%d%%)", min(100*restore.RestoredRowBytes/max(restore.BaseRowBytes, 1), 99))
	}
	if restore.GetHasFailed() {
		text = "stopped"
	}
	if restore.GetError() != "" {
		text += ": " + restore.Error
	}
	return text
}

// FencedLedgerMessage says what LEDGER_STATE_FENCED means for a purge.
const FencedLedgerMessage = "may not apply to the backups, because another cluster has taken over their repository"

// IsComplete reports whether the purge is erased, and no restore from the attached repository returns its rows.
func (purge *Purge) IsComplete() bool {
	return purge.GetState() == PurgeState_PURGE_STATE_ERASED &&
		(purge.LedgerState == LedgerState_LEDGER_STATE_UNSPECIFIED || purge.LedgerState == LedgerState_LEDGER_STATE_RECORDED)
}

// IsHeldBy reports whether one of holds that does not expire keeps versions that the purge covers.
func (purge *Purge) IsHeldBy(holds []*Hold) bool {
	return slices.ContainsFunc(holds, func(hold *Hold) bool {
		return hold.ExpirationTimestamp == 0 && hold.Timestamp < purge.CommitTimestamp && purge.OverlapsSpan(hold.Span.GetKeySpan())
	})
}
