package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrPredecessorRunning refuses a successor that would lack the writes which other nodes of the cluster still acknowledge.
var ErrPredecessorRunning = errors.New("nodes that do not answer still write to the cluster's backup repository, so they serve clients; " +
	"reconnect or stop them")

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
	report := operator.SendRequest([]string{newest.Address}, &Request{ClusterId: newest.GetClusterID(), BackupAttachment: attachment})[0]
	if report == nil || report.BackupError != "" {
		return nil, fmt.Errorf("the successor must take over the backups, or --detach-backup ends them, but node %d cannot use them: %s",
			newest.NodeId, cmp.Or(report.GetBackupError(), "it has not answered within --timeout"))
	}
	return report, nil
}

// addBackupToPlan makes the successor start above the timestamps of its repository, or detach that.
// reports are those of frozen nodes.
func (operator *Operator) addBackupToPlan(plan *Plan, reports []*Report, hasMissingNodes bool) error {
	report, err := operator.readRepository(reports)
	// Old disks may know of no missing node, but the repository is then ahead of them.
	if timestamp := report.GetBackupTimestamp(); timestamp != 0 && (hasMissingNodes || timestamp >= plan.StartTimestamp) {
		err = operator.checkWriterStopped(reports, timestamp)
	}
	plan.StartTimestamp, plan.BackupReference = max(plan.StartTimestamp, report.GetBackupTimestamp()+1), report.GetBackupReference()
	plan.DetachesBackup = operator.DetachesBackup
	return err
}

// checkWriterStopped fails if the repository gets a timestamp above previous. Only a quorum outside the frozen nodes can commit one.
func (operator *Operator) checkWriterStopped(reports []*Report, previous uint64) error {
	if err := operator.WaitForWriter(); err != nil {
		return err
	}
	report, err := operator.readRepository(reports)
	if err == nil && report.BackupTimestamp > previous {
		err = ErrPredecessorRunning
	}
	return err
}
