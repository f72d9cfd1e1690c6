package tidemarkpb

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// DescribeProgress returns a phrase such as "copying ledger".
func (restore *Restore) DescribeProgress() string {
	text := strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(restore.GetState().String(), "RESTORE_STATE_")), "_", " ")
	if restore.GetState() == RestoreState_RESTORE_STATE_COPYING_ROWS {
		// The size of the change files' rows is unknown, so there is no percentage.
		text += fmt.Sprintf(" (%d MiB, from %d MiB of bases and their changes)", restore.RestoredRowBytes>>20, restore.BaseRowBytes>>20)
	}
	if restore.GetHasFailed() {
		text = "stopped"
	}
	if restore.GetError() != "" {
		text += ": " + restore.Error
	}
	return text
}

// GetLowestTimestamp returns the earliest time at which a key is restored.
func (restore *Restore) GetLowestTimestamp() uint64 {
	lowest := restore.GetSource().GetTimestamp()
	for _, stale := range restore.GetStaleSpans() {
		lowest = min(lowest, stale.Timestamp)
	}
	return lowest
}

// IsLaterPurge reports whether purge covers a key of restore, and commits after the time at which that key is restored.
func (restore *Restore) IsLaterPurge(purge *Purge) bool {
	return purge.CommitTimestamp > restore.Source.Timestamp && purge.OverlapsSpan(restore.Source.Span.GetKeySpan()) ||
		slices.ContainsFunc(restore.StaleSpans, func(stale *StaleSpan) bool {
			return purge.CommitTimestamp > stale.Timestamp && purge.OverlapsSpan(stale.Span.GetKeySpan())
		})
}

// GetAge returns the time from the newest restorable timestamp until now. Without one, it counts from the attachment.
func (status *BackupStatus) GetAge(now uint64) time.Duration {
	if status.GetRepository() == nil {
		return 0
	}
	newest := status.AttachedTimestamp
	if periods := status.Repository.Periods; len(periods) > 0 {
		newest = periods[len(periods)-1].EndTimestamp
	}
	return time.Duration(now - min(now, newest))
}

// ListLaggingSpans returns the stale spans of scheduled backups, except those that wait for their first base.
func (status *BackupStatus) ListLaggingSpans() []*StaleSpan {
	if status.GetRepository().GetSchedule().GetEverySeconds() == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(status.Repository.StaleSpans), func(stale *StaleSpan) bool { return stale.Timestamp == 0 })
}

// DescribeBackupAge returns a phrase such as "12s old", or "" if no repository is attached.
func (cluster *ClusterStatus) DescribeBackupAge() string {
	switch repository := cluster.Backup.GetRepository(); {
	case repository == nil:
		return ""
	case len(repository.Periods) == 0:
		return "none restorable"
	}
	return time.Duration(cluster.BackupAgeNanoseconds).Round(time.Second).String() + " old"
}

// FencedLedgerMessage says what LEDGER_STATE_FENCED means for a purge.
const FencedLedgerMessage = "may not apply to the backups, because another cluster has taken over their repository"

// DescribeDetachment says what a detached repository means for the purge, without its URL.
func (backup *PurgeBackup) DescribeDetachment() string {
	if backup.LacksPurge {
		return "is detached and may lack the purge, so a restore from it may return the rows"
	}
	return "is detached, and may hold the rows until its files are deleted"
}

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
