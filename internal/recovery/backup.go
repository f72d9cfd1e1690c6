package recovery

import (
	"cmp"
	"fmt"
	"slices"
)

// readRepository returns a report of the repository of the nodes of reports, which is empty if they have none.
func (operator *Operator) readRepository(reports []*Report) (*Report, error) {
	newest := slices.MaxFunc(reports, func(left, right *Report) int { return cmp.Compare(left.BackupSequence, right.BackupSequence) })
	attachment := newest.BackupAttachment
	if newest.BackupSequence == 0 { // The nodes of a successor have no setting until its directory answers.
		attachment = newest.Plan.GetBackupReference()
	}
	if len(attachment) == 0 || operator.DetachesBackup {
		return new(Report), nil
	}
	report := operator.SendRequest([]string{newest.Address}, &Request{BackupAttachment: attachment})[0]
	if report == nil || report.BackupError != "" {
		return nil, fmt.Errorf("the successor must take over the backups, or --detach-backup ends them, but node %d cannot read them: %s",
			newest.NodeId, cmp.Or(report.GetBackupError(), "it has not answered within --timeout"))
	}
	return report, nil
}

// addBackupToPlan makes the successor start above the timestamps of its repository, or detach that.
func (operator *Operator) addBackupToPlan(plan *Plan, reports []*Report) error {
	report, err := operator.readRepository(reports)
	plan.StartTimestamp, plan.BackupReference = max(plan.StartTimestamp, report.GetBackupTimestamp()+1), report.GetBackupReference()
	plan.DetachesBackup = operator.DetachesBackup
	return err
}
