package recovery

import (
	"cmp"
	"fmt"
	"slices"
)

// readBackupTimestamp returns the highest timestamp in the repository of the nodes of reports, or zero if they have none.
func (operator *Operator) readBackupTimestamp(reports []*Report) (uint64, error) {
	newest := slices.MaxFunc(reports, func(left, right *Report) int { return cmp.Compare(left.BackupSequence, right.BackupSequence) })
	if len(newest.BackupAttachment) == 0 || operator.DetachesBackup {
		return 0, nil
	}
	report := operator.SendRequest([]string{newest.Address}, &Request{BackupAttachment: newest.BackupAttachment})[0]
	if report == nil || report.BackupError != "" {
		return 0, fmt.Errorf("the successor must take over the backups, or --detach-backup ends them, but node %d cannot read them: %s",
			newest.NodeId, cmp.Or(report.GetBackupError(), "it has not answered within --timeout"))
	}
	return report.BackupTimestamp, nil
}

// addBackupToPlan makes the successor start above the timestamps of its repository, or detach that.
func (operator *Operator) addBackupToPlan(plan *Plan, reports []*Report) error {
	timestamp, err := operator.readBackupTimestamp(reports)
	plan.StartTimestamp = max(plan.StartTimestamp, timestamp+1)
	plan.DetachesBackup = operator.DetachesBackup && slices.ContainsFunc(reports, func(report *Report) bool { return report.BackupSequence != 0 })
	return err
}
