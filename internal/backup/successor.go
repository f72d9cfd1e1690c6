package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/watermark"
)

// ReportRepository answers a recovery.Request that has backup_attachment. It blocks, and needs no running node.
func ReportRepository(ctx context.Context, openStore func(context.Context, string) (objectstore.Store, error), keys *objectstore.Keyring,
	request *recovery.Request,
) *recovery.Report {
	var attachment backuppb.Attachment
	var objects objectstore.Store
	var opened *repository.Repository
	var ledger *repository.Ledger
	err := attachment.UnmarshalVT(request.BackupAttachment)
	url := attachment.GetStatus().GetRepository().GetUrl()
	if err == nil {
		objects, err = openStore(ctx, url)
	}
	if err == nil {
		opened, err = repository.OpenWithID(objects, keys, attachment.RepositoryId)
	}
	if err == nil {
		ledger, err = opened.LoadLedger()
	}
	if err == nil {
		_, err = ledger.AddChangeFiles(0)
	}
	if err != nil {
		return &recovery.Report{BackupError: convertError(addURL(url, err)).Message}
	}
	if successorID := findSuccessor(ledger.State.Catalog, request.ClusterId); successorID != 0 {
		return &recovery.Report{BackupError: fmt.Sprintf("%s: cluster %d has already succeeded this one; empty these nodes, and join that", url, successorID)}
	}
	report := &recovery.Report{BackupTimestamp: getOwnTimestamp(ledger, request.ClusterId, attachment.GetStatus().GetRepository().GetWriterClusterId())}
	if attachment.AppendSequence != 0 { // It is zero if the last append preceded cluster version 4.
		report.BackupReference = shardpb.MustMarshal(&backuppb.Attachment{
			RepositoryId: attachment.RepositoryId, AppendSequence: attachment.AppendSequence, Status: &pb.BackupStatus{Repository: &pb.Repository{Url: url}},
		})
	}
	return report
}

// getOwnTimestamp returns the highest timestamp of ledger. If a restore has taken it over from one of writerIDs,
// it omits what the later writers have added, which says nothing about the nodes of writerIDs.
func getOwnTimestamp(ledger *repository.Ledger, writerIDs ...uint64) uint64 {
	catalog := ledger.State.Catalog
	index := slices.IndexFunc(catalog.TakeOvers, func(takeOver *backuppb.TakeOver) bool {
		return takeOver.Restored != nil && slices.Contains(writerIDs, takeOver.PreviousWriterClusterId) &&
			!slices.Contains(writerIDs, takeOver.WriterClusterId)
	})
	if index < 0 || slices.Contains(writerIDs, ledger.State.Summary.WriterClusterId) {
		return uint64(ledger.GetHighestTimestamp())
	}
	timestamp := catalog.TakeOvers[index].PreviousEndTimestamp
	for _, run := range catalog.Runs {
		if slices.Contains(writerIDs, repository.Stream(run.Stream).GetWriterID()) {
			timestamp = max(timestamp, run.EndTimestamp)
		}
	}
	return timestamp
}

// listPlansSince returns the recoveries that have led from the cluster writerID to this one.
func (service *Service) listPlansSince(writerID uint64) recovery.History {
	history := service.Directory.GetRecoveries()
	if index := slices.Index(history.ListPredecessorIDs(), writerID); index >= 0 {
		return history[index:]
	}
	return nil
}

// isDetachedByRecovery reports whether the cluster has inherited its attachment through "recover --detach-backup".
func (service *Service) isDetachedByRecovery() bool {
	plans := service.listPlansSince(service.attachment.Status.Repository.WriterClusterId)
	return slices.ContainsFunc(plans, (*recovery.Plan).GetDetachesBackup)
}

// succeedWriter takes over the ledger of a predecessor. It first stores the receipts and marks that plans may have lost.
func (task *task) succeedWriter(ledger *repository.Ledger, url string, plans recovery.History) error {
	if err := task.mergeSettingsOnce(ledger); err != nil {
		return err
	}
	keptThrough := hlc.Timestamp(task.attachment.GetStatus().GetRepository().GetLedgerTimestamp())
	lowestKept := keptThrough
	for _, plan := range plans {
		keptThrough = min(keptThrough, hlc.Timestamp(plan.SystemResolvedThrough))
		if plan.Trimmed != nil {
			keptThrough = min(keptThrough, hlc.Timestamp(plan.Trimmed.KeptThrough))
		}
		for _, shard := range plan.ListDataShards() {
			keptThrough, lowestKept = min(keptThrough, hlc.Timestamp(shard.KeptThrough)), min(lowestKept, hlc.Timestamp(shard.GetLowestKeptTimestamp()))
		}
	}
	// A receipt is published after its commit. The erasure deadline covers that delay.
	deadline := task.Purges.Holds.GetRetention().ErasureDeadline
	keptThrough, lowestKept = keptThrough.Add(-deadline), min(keptThrough, lowestKept).Add(-deadline)
	var recent []*backuppb.LedgerReceipt
	err := task.runBlocking(func() error {
		_, err := ledger.AddChangeFiles(0)
		return cmp.Or(err, ledger.VisitReceipts(uint64(lowestKept), func(next *backuppb.LedgerReceipt) {
			// A log gap can be older than receipts that have expired.
			if next.Receipt.CommitTimestamp > uint64(keptThrough) || plans.MayHaveGivenUp(next.Receipt.ToPurge()) {
				recent = append(recent, next)
			}
		}))
	})
	if err != nil {
		return err
	}
	var marks []*backuppb.PurgeMark
	recovered := task.describeRecoveries(ledger, plans)
	start := plans[0].StartTimestamp
	return task.takeOver(&source{Ledger: ledger, url: url}, func(segment *backuppb.Segment, record *backuppb.TakeOver, added []*backuppb.LedgerReceipt) error {
		added, recent = append(recent, added...), nil
		for _, next := range added {
			purge := next.Receipt.ToPurge()
			state := task.getRecoveredState(purge)
			// The predecessor has continued without the members, or a trimmed plan never saw the receipt.
			if purge.CommitTimestamp > start || state == 0 && plans.MayHaveGivenUp(purge) {
				state = pb.PurgeState_PURGE_STATE_GIVEN_UP
			}
			if state != 0 {
				marks = append(marks, &backuppb.PurgeMark{PurgeId: purge.Id, State: state})
			}
		}
		marks = slices.DeleteFunc(marks, func(mark *backuppb.PurgeMark) bool { return ledger.GetMarkedState(mark.PurgeId) != 0 })
		// Its files and its ledger_timestamp may then have passed purges of the successor, which they lack.
		segment.Marks, segment.Summary.LedgerTimestamp, record.PreviousEndTimestamp = marks, min(segment.Summary.LedgerTimestamp, start-1), start-1
		segment.Summary.HighestTimestamp = uint64(ledger.GetHighestTimestamp())
		record.Recovered = recovered
		return runInOrder(func() error { return task.storeMarks(convertMarks(slices.Concat(ledger.State.Marks, marks))) },
			func() error { return task.storeMissingReceipts(added) })
	})
}

// describeRecoveries gives each key the timestamp through which all of plans have kept exactly its writes.
//
// A plan's resolved_through does not show that alone: a shard that has served on old disks has advanced it past the writes that
// those lack. So it counts only through the time for which the recovered directory knows the backups. If that directory is older than
// ledger, a log that continues beyond ledger may have served after a rollback of any length, and has no common timestamp.
// Whatever the directory knows, a gap of the log ends the common time if ledger has files from that gap.
func (service *Service) describeRecoveries(ledger *repository.Ledger, plans recovery.History) *backuppb.RecoveredState {
	status := service.attachment.GetStatus()
	knownThrough := status.GetRepository().GetLedgerTimestamp()
	for _, period := range status.GetRepository().GetPeriods() {
		knownThrough = max(knownThrough, period.EndTimestamp)
	}
	isDirectoryOld := service.mayPrecedeLedger(ledger) || status.GetIsFenced()
	builder, limits := watermark.NewBuilder(hlc.MaxTimestamp), watermark.NewBuilder(hlc.MaxTimestamp)
	limits.AddAllKeys(hlc.Timestamp(knownThrough))
	for _, plan := range plans {
		if plan.Trimmed != nil { // The cluster had no repository at the trimming.
			builder.AddAllKeys(0)
		}
		for _, shard := range plan.ListDataShards() {
			builder.AddSpan(shard.Shard.GetKeySpan(), hlc.Timestamp(shard.ResolvedThrough))
			for _, gap := range shard.LogGaps {
				if ledger.HasLostRun(shard.Shard.GetKeySpan(), gap) {
					limits.AddSpan(shard.Shard.GetKeySpan(), hlc.Timestamp(gap.StartTimestamp))
				}
			}
		}
	}
	for _, resolved := range divideByHolds(keyspan.Span{}, builder.BuildMap()) {
		if isDirectoryOld && uint64(resolved.Timestamp) > ledger.State.Summary.LedgerTimestamp {
			resolved.Timestamp = 0
		}
		limits.AddSpan(resolved.Span, resolved.Timestamp)
	}
	recovered := &backuppb.RecoveredState{StartTimestamp: plans.GetLastPlan().StartTimestamp}
	for _, common := range divideByHolds(keyspan.Span{}, limits.BuildMap()) {
		recovered.CommonSpans = append(recovered.CommonSpans, &pb.StaleSpan{Span: pb.NewSpan(common.Span), Timestamp: uint64(common.Timestamp)})
	}
	return recovered
}

// IsSettingsMergePending reports whether the cluster has yet to read the legal holds and roles in the ledger of a predecessor.
func (service *Service) IsSettingsMergePending() bool {
	return service.IsSuccessionPending() && service.attachment.MergedSettingsClusterId != uint64(service.ClusterID)
}

// mergeSettingsOnce records the merge in the directory, so that users need not wait for a repository that refuses the take-over's segment.
func (task *task) mergeSettingsOnce(ledger *repository.Ledger) error {
	err := task.awaitCall(task.Directory.SyncRecords)
	if err != nil || !task.IsSettingsMergePending() {
		return err
	}
	id := task.attachment.Id
	if err := task.mergeSettings(ledger); err != nil {
		return err
	}
	var keepSeconds uint64
	if task.mayPrecedeLedger(ledger) { // Either can have the later value, and the longer one deletes nothing.
		keepSeconds = ledger.State.Summary.Schedule.GetKeepSeconds()
	}
	err = updateSetting(task, attachmentSetting, nil, func(attachment *backuppb.Attachment) *pb.Error {
		if attachment.Id == id && attachment.MergedSettingsClusterId != uint64(task.ClusterID) {
			schedule := attachment.Status.Repository.Schedule
			attachment.MergedSettingsClusterId, schedule.KeepSeconds = uint64(task.ClusterID), max(schedule.KeepSeconds, keepSeconds)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return task.syncSetting(attachmentSetting)
}

// mayPrecedeLedger reports whether the directory can lack a setting of ledger. It stores each of these sequences after that
// segment's settings were read from it.
func (service *Service) mayPrecedeLedger(ledger *repository.Ledger) bool {
	return max(service.attachment.GetSequence(), service.attachment.GetAppendSequence()) < ledger.State.Sequence
}

// mergeSettings repairs a directory that may be older than ledger. Either can have the later change, so a hold of either stays,
// and a permission needs both.
func (task *task) mergeSettings(ledger *repository.Ledger) (err error) {
	settings := ledger.State.Settings
	if !task.mayPrecedeLedger(ledger) || settings == nil {
		return nil
	}
	recorded := new(pb.RoleList)
	for _, setting := range settings.Values {
		if string(setting.Key) == security.RolesSetting {
			err = recorded.UnmarshalVT(setting.Value)
		}
	}
	if err == nil && len(settings.LegalHolds) > 0 {
		err = task.awaitCall(func(done func(*pb.Error)) { task.Purges.Holds.RecreateHolds(settings.LegalHolds, done) })
	}
	if err != nil || len(task.Directory.GetSetting(security.RolesSetting)) == 0 {
		return err
	}
	return updateSetting(task, security.RolesSetting, nil, func(roles *pb.RoleList) *pb.Error {
		security.IntersectRoles(roles, recorded)
		return nil
	})
}

// storeMissingReceipts also restores their names and claims, unless the successor's clients have used those again.
func (task *task) storeMissingReceipts(recorded []*backuppb.LedgerReceipt) (err error) {
	for batch := range slices.Chunk(recorded, pb.MaxValueBytes/(4*pb.MaxKeyBytes)) {
		var receipts []*shardpb.Receipt
		claims := map[string][]byte{}
		for _, next := range batch {
			receipts, claims[next.Receipt.GetPurgeID()] = append(receipts, next.Receipt), next.Claim
		}
		if err == nil {
			err = task.awaitCall(func(done func(*pb.Error)) { task.Purges.Receipts.StoreMissingReceipts(slices.Clone(receipts), done) })
		}
		if err == nil {
			err = task.awaitCall(func(done func(*pb.Error)) { task.Purges.Receipts.RestoreNames(receipts, claims, done) })
		}
	}
	return err
}
