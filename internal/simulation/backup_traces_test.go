package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// These tests are the shortest histories that break a promise if one rule of docs/backups.md is left out.

// backupCluster is a scripted cluster with a short history. Its time passes only while the test uses it.
type backupCluster struct {
	*scenario
	store *objectstore.Memory
}

func startBackupCluster(t *testing.T, seed uint64, files map[string][]byte, wallTime time.Time) *backupCluster {
	started := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: seed})}}
	started.store = started.useRepository(files)
	started.parameters = getScenarioParameters()
	started.shardCount, started.historyDuration, started.erasureDeadline = 2, time.Second, 8*time.Second
	started.startMachines()
	started.requireProgress(started.findProblem)
	started.runFor(time.Second)
	started.client = started.newClient(true, 3*time.Second)
	started.world.AdvanceWallTime(max(wallTime.Sub(started.world.GetWallTime()), 0))
	return started
}

func startSource(t *testing.T) *backupCluster {
	t.Parallel()
	return startBackupCluster(t, 1, map[string][]byte{}, time.Time{})
}

// startTarget returns a new cluster whose GC thresholds and watermarks are above all that this one has done.
func (cluster *backupCluster) startTarget() *backupCluster {
	target := startBackupCluster(cluster.t, cluster.firstClusterID, cluster.store.Files, cluster.world.GetWallTime())
	target.runFor(2 * target.erasureDeadline)
	return target
}

func (cluster *backupCluster) restoreBackup(timestamp uint64, takesOver bool) *backupCluster {
	model := cluster.readRepository(cluster.store.Files)
	require.Nil(cluster.t, cluster.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: timestamp}, TakeOver: takesOver}))
	cluster.requireRestored(model, func(keyspan.Span, uint64, []checker.Row) {})
	return cluster
}

func (cluster *backupCluster) commitWrite(write *pb.WriteRequest) *pb.Purge {
	response := cluster.serveWrite(cluster.listRunning()[0], write)
	require.Nil(cluster.t, response.Error)
	return &pb.Purge{Id: response.Write.PurgeId, Spans: write.RangeDeletes, Cutoff: response.Write.Cutoff,
		CommitTimestamp: response.Write.CommitTimestamp}
}

func (cluster *backupCluster) putRow() (commit uint64) {
	return cluster.commitWrite(cluster.makePut(1)).CommitTimestamp
}

func (cluster *backupCluster) purgeRow() *pb.Purge {
	return cluster.commitWrite(cluster.makePurge("", 1))
}

func (cluster *backupCluster) holdRow() *pb.Hold {
	return requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.Hold, *pb.Error)) {
		gateway.Purges.Holds.CreateHold(&pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.FromKey(makeKey(1)))}, hold.Owner{},
			done)
	})
}

// readRow returns the timestamp of the row's version, or zero.
func (cluster *backupCluster) readRow(timestamp uint64) uint64 {
	rows, refusal := cluster.scanRows(keyspan.FromKey(makeKey(1)), timestamp)
	if require.Nil(cluster.t, refusal); len(rows) == 0 {
		return 0
	}
	return rows[0].Timestamp
}

// tryUndo is "purge undo" for the row of put, which committed at origin.
func (cluster *backupCluster) tryUndo(receipt *pb.Purge, put *pb.WriteRequest, origin uint64) *pb.Error {
	load := &pb.LoadRequest{AsOf: receipt.CommitTimestamp - 1, Rows: []*pb.Row{{Key: makeKey(1), Value: put.Mutations[0].Value, Timestamp: origin}}}
	load.UndonePurgeIds = requireCall(cluster.scenario, func(gateway *node.Node, done func([]string, *pb.Error)) {
		gateway.Purges.Receipts.MarkUndone(receipt, "", nil, done)
	})
	return cluster.waitForCall(func(done func(*pb.Error)) {
		cluster.runOnAnyNode(func(gateway *node.Node) {
			gateway.Coordinator.LoadRows(load, "", func(_ *pb.LoadResponse, failure *pb.Error) { done(failure) })
		})
	})
}

// waitForPurge is "purge wait".
func (cluster *backupCluster) waitForPurge(receipt *pb.Purge) *pb.Purge {
	cluster.waitForBackupStatus(func(*pb.BackupStatus) bool { return cluster.describeErasure(receipt).IsComplete() })
	return cluster.describeErasure(receipt)
}

func (cluster *backupCluster) hasReceipt(receipt *pb.Purge) bool {
	return cluster.findReceipt(receipt.Id) != nil
}

func (cluster *backupCluster) detachRepository() {
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
		gateway.Backups.DetachRepository(&pb.ChangeBackupsRequest{Url: repositoryURL}, done)
	})
}

func (cluster *backupCluster) shortenReceiptRetention() {
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.PurgeSettings, *pb.Error)) {
		gateway.Purges.ChangeSettings(&pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 1}, "", done)
	})
}

// failFiles makes the cluster's operations on the files whose name contains text fail.
func (cluster *backupCluster) failFiles(text string) {
	cluster.store.InjectError = func(name string) error {
		if strings.Contains(name, text) {
			return errors.New("injected error")
		}
		return nil
	}
}

func (cluster *backupCluster) countFiles(text string) int {
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(cluster.store.Files)), func(name string) bool {
		return !strings.Contains(name, text)
	}))
}

// startStalledBackup requests a base whose uploads arrive, but are reported as failed.
func (cluster *backupCluster) startStalledBackup() {
	cluster.store.InjectError = func(name string) error {
		if strings.HasSuffix(name, "-base") || strings.Contains(name, "-base/") && cluster.store.Files[name] != nil {
			return errors.New("injected error")
		}
		return nil
	}
	requireCall(cluster.scenario, requestBackup)
	cluster.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.DueShardCount > 0 && status.Error != "" })
}

// skipKeep lets the default --keep pass while the processes are stopped and their machines run.
func (cluster *backupCluster) skipKeep() {
	const keep = 30 * 24 * time.Hour
	cluster.world.AdvanceWallTime(keep)
	for _, running := range cluster.listRunning() {
		running.kill(time.Millisecond)
		running.lastBoot.StartUptime += keep
	}
	cluster.runFor(3 * cluster.erasureDeadline)
}

func TestRestoreAppliesLaterPurgesAndNamedPointDeletes(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.commitWrite(source.makePut(9))
	base, deletion := source.createBackup(), source.makePurge("user")
	deletion.Mutations, deletion.Cutoff = []*pb.Mutation{{Key: makeKey(1), Delete: true}}, 0
	source.commitWrite(deletion)
	source.waitForPurge(source.commitWrite(source.makePurge("", 9)))
	rows, _ := source.startTarget().restoreBackup(base, false).scanRows(keyspan.Span{}, 0)
	require.Empty(t, rows)
}

func TestRestoredHoldKeepsAPurgedRowHiddenAndReadableUntilItsRelease(t *testing.T) {
	source := startSource(t)
	put := source.makePut(1)
	version := source.commitWrite(put).CommitTimestamp
	source.holdRow()
	base, receipt := source.createBackup(), source.purgeRow()
	source.waitForLedger()
	target := source.startTarget().restoreBackup(base, false)
	require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, target.describeErasure(receipt).State)
	target.waitForPurge(target.commitWrite(target.makePurge("", 2)))
	target.powerOffAll()
	require.Zero(t, target.readRow(0))
	require.Equal(t, version, target.readRow(receipt.CommitTimestamp-1))
	require.Equal(t, "case", target.describeErasure(receipt).Delays[0].HoldName)
	require.Nil(t, target.waitForCall(func(done func(*pb.Error)) { target.releaseHold("case", done) }))
	target.waitForPurge(receipt)
	require.Zero(t, target.countNodesWithValue(put))
}

func TestLaterHoldExemptsNoPurgeBelowItsTimestamp(t *testing.T) {
	source := startSource(t)
	put := source.makePut(1)
	source.commitWrite(put)
	base, receipt := source.createBackup(), source.waitForPurge(source.purgeRow())
	require.GreaterOrEqual(t, source.holdRow().Timestamp, receipt.CommitTimestamp)
	source.waitForLedger()
	require.Zero(t, source.startTarget().restoreBackup(base, false).countNodesWithValue(put))
}

func TestHoldThatTheBackupLacksStartsAtTheBackup(t *testing.T) {
	source := startSource(t)
	first := source.putRow()
	source.putRow()
	base := source.createBackup()
	require.Less(t, source.holdRow().Timestamp, first)
	source.waitForLedger()
	target := source.startTarget().restoreBackup(base, false)
	require.Equal(t, base, target.listLegalHolds()[0].Timestamp)
	_, refusal := target.scanRows(keyspan.FromKey(makeKey(1)), first)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, refusal.GetCode())
}

func TestWriteOfARestoredClusterWithLateClocksSurvivesTheOldPurges(t *testing.T) {
	source := startSource(t)
	source.world.AdvanceWallTime(time.Minute)
	source.runFor(5 * time.Second)
	base, receipt := source.createBackup(), source.purgeRow()
	source.waitForLedger()
	target := startBackupCluster(t, 2, source.store.Files, time.Time{}).restoreBackup(base, true)
	require.Less(t, uint64(hlc.FromTime(target.world.GetWallTime())), receipt.Cutoff)
	put := target.makePut(1)
	put.Id = &pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(source.world.GetWallTime().Add(time.Second)))}
	version := target.commitWrite(put).CommitTimestamp
	base = target.createBackup()
	require.Equal(t, version, target.startTarget().restoreBackup(base, false).readRow(0))
}

func TestRestoredClusterRefusesTheRetryOfAPurgedPut(t *testing.T) {
	source := startSource(t)
	put := source.makePut(1)
	put.Id = source.makePurge("").Id
	source.commitWrite(put)
	source.purgeRow()
	base := source.createBackup()
	target := source.startTarget().restoreBackup(base, true)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, target.serveWrite(target.machines[0], put).Error.GetCode())
}

func TestTakeOverAppliesEveryPurgeThatThePreviousWriterHasConfirmed(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.createBackup()
	target, isPurged := source.startTarget(), false
	// The purge comes between the take-over's last read of the ledger and its append.
	var previousName string
	target.store.InjectError = func(name string) error {
		isPlanning := func(machine *machine) bool {
			return machine.node.Backups.GetStatus().Restore.GetState() == pb.RestoreState_RESTORE_STATE_CLOSING
		}
		if strings.HasPrefix(name, "segments/") && target.store.Files[name] == nil && slices.ContainsFunc(target.machines, isPlanning) {
			if name == previousName && !isPurged {
				isPurged = source.waitForPurge(source.purgeRow()).IsComplete()
			}
			previousName = name
		}
		return nil
	}
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	require.True(t, isPurged)
	require.Zero(t, target.readRow(0))

	// By now a checkpoint has replaced the segment that fenced the source, so its name is free again.
	target.runFor(30 * time.Second)
	late := source.purgeRow()
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		require.Less(t, status.Repository.LedgerTimestamp, late.CommitTimestamp)
		return status.IsFenced
	})
	require.Len(t, source.readRepository(source.store.Files).receipts, 1)
	require.Equal(t, pb.LedgerState_LEDGER_STATE_FENCED, source.describeErasure(late).LedgerState)
	source.detachRepository()
	source.waitForPurge(late)
}

func TestLedgerHasTheSealAndTheHoldNoLaterThanTheReceipt(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	checkedCount := 0
	source.store.InjectError = func(string) error {
		if model := source.readRepository(source.store.Files); len(model.receipts) > 0 {
			checkedCount++
			require.Len(t, model.ListRules(keyspan.Span{}).Seals, 1)
			require.Len(t, model.State.Settings.LegalHolds, 1)
		}
		return nil
	}
	source.holdRow()
	source.commitWrite(newSealedPurge("", pb.NewSpan(keyspan.FromKey(makeKey(1)))))
	source.waitForLedger()
	require.Positive(t, checkedCount)
}

func TestPurgeWaitsForAnUnreachableRepositoryUntilItIsDetached(t *testing.T) {
	source := startSource(t)
	source.shortenReceiptRetention()
	source.createBackup()
	source.failFiles("")
	receipt := source.purgeRow()
	source.runFor(3 * source.erasureDeadline)
	described := source.describeErasure(receipt)
	require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, described.State)
	require.False(t, described.IsComplete())
	source.detachRepository()
	source.waitForPurge(receipt)

	// The ledger can no longer be completed.
	source.store.InjectError = nil
	source.waitForBackupStatus(func(*pb.BackupStatus) bool { return !source.hasReceipt(receipt) })
	_, refusal := tryCall(source.scenario, requestBackup)
	require.Contains(t, refusal.GetMessage(), "was detached")
}

func TestReceiptOutlivesItsBackupsWhichExpireWithoutASchedule(t *testing.T) {
	source := startSource(t)
	source.shortenReceiptRetention()
	source.putRow()
	_, receipt := source.createBackup(), source.purgeRow()
	source.runFor(3 * source.erasureDeadline)
	require.True(t, source.hasReceipt(receipt))
	require.Len(t, source.waitForPurge(receipt).Backups, 1)

	source.skipKeep()
	require.Zero(t, source.countFiles("bases/"))
	require.False(t, source.hasReceipt(receipt))
	require.Empty(t, source.readRepository(source.store.Files).receipts)
}

func TestReceiptNamesALaterBackupThatHasItsHeldRows(t *testing.T) {
	source := startSource(t)
	source.shortenReceiptRetention()
	source.holdRow()
	put := source.makePut(1)
	source.commitWrite(put)
	receipt, base := source.purgeRow(), source.createBackup()
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
	source.runFor(3 * source.erasureDeadline)
	source.createBackup()
	require.True(t, source.hasReceipt(receipt))
	require.Len(t, source.waitForPurge(receipt).Backups, 1)
	require.Zero(t, source.startTarget().restoreBackup(base, false).countNodesWithValue(put))
}

func TestReceiptNamesTheRepositoryUntilFailedUploadsAreRemoved(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.startStalledBackup()
	receipt := source.purgeRow()
	source.runFor(2 * time.Minute)
	require.Len(t, source.waitForPurge(receipt).Backups, 1)
	source.store.InjectError = nil
	source.createBackup()
	source.waitForBackupStatus(func(*pb.BackupStatus) bool { return len(source.describeErasure(receipt).Backups) == 0 })
	model := source.readRepository(source.store.Files)
	streams, err := model.ListStreams()
	require.NoError(t, err)
	require.Greater(t, uint64(streams[0].GetTimestamp()), receipt.CommitTimestamp)
}

func TestUnfinishedUploadDelaysErasure(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.createBackup()
	requireCall(source.scenario, requestBackup)
	var uploader *machine
	for _, running := range source.machines {
		running.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: time.Millisecond, Max: time.Millisecond})
	}
	// The node's next task uploads the page that it is reading.
	source.runUntil(func() bool {
		return slices.ContainsFunc(source.machines, func(running *machine) bool {
			uploader = running
			return running.node.Backups.GetStats().UploadCount > 0
		})
	}, time.Minute)
	uploader.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Min: time.Minute, Max: time.Minute})
	receipt := source.commitWrite(source.makePurge("", 1, 9))
	source.runFor(3 * source.erasureDeadline)
	require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, source.describeErasure(receipt).State)
	uploader.process.SetTaskLatency(env.TaskBackup, simenv.Latency{Max: time.Millisecond})
	source.runFor(time.Minute)
	source.waitForPurge(receipt)
}

func TestUnavailableShardDelaysOnlyItsOwnReceipts(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	source.dropShardMessages(firstShard + 1)
	source.runFor(time.Second)
	receipt := source.purgeRow()
	source.runFor(2 * time.Second)
	model := source.readRepository(source.store.Files)
	require.Len(t, model.receipts, 1)
	require.Less(t, model.State.Summary.LedgerTimestamp, receipt.CommitTimestamp)
}

func TestOnlyATakeOverWritesToTheRepositoryAndStartsANewBase(t *testing.T) {
	source := startSource(t)
	version := source.putRow()
	base := source.createBackup()
	// A point delete is no promise.
	source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1), Delete: true}}})
	source.waitForLedger()
	expected := maps.Clone(source.store.Files)
	staging := source.startTarget().restoreBackup(base, false)
	staging.waitForPurge(staging.purgeRow())
	require.Equal(t, expected, source.store.Files)

	target := staging.startTarget().restoreBackup(base, true)
	require.Equal(t, version, target.readRow(0))
	_, refusal := target.scanRows(keyspan.Span{}, version) // It cannot know what its source has served.
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, refusal.GetCode())
	status := target.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp > base })
	require.Len(t, status.Repository.Periods, 3, "expected the first base, the restored rows and the new base")
}

func TestUndoLoadsNoRowBeforeTheLedgerHasItsMark(t *testing.T) {
	source := startSource(t)
	source.holdRow()
	put := source.makePut(1)
	origin, base, receipt := source.commitWrite(put).CommitTimestamp, source.createBackup(), source.purgeRow()
	source.waitForLedger()
	source.failFiles("segments/")
	require.NotNil(t, source.tryUndo(receipt, put, origin))
	require.Zero(t, source.readRow(0))
	source.store.InjectError = nil
	require.Nil(t, source.tryUndo(receipt, put, origin))
	target := source.startTarget()
	require.ErrorContains(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: base}}), receipt.Id)
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: base, UndonePurges: []string{receipt.Id}}}))
	target.waitForRestore()
	require.Equal(t, origin, target.readRow(0))
}

func TestTakeOverRecordsItsUndoBeforeItServes(t *testing.T) {
	source := startSource(t)
	origin, _, receipt := source.putRow(), source.createBackup(), source.purgeRow()
	source.waitForLedger()
	target := source.startTarget()
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{UndonePurges: []string{receipt.Id}}, TakeOver: true}))
	require.True(t, target.runUntil(func() bool {
		return slices.ContainsFunc(target.machines, func(running *machine) bool {
			return running.node.Store.FindReplica(firstShard).GetState().Restore.GetIsFinished()
		})
	}, time.Minute))
	require.Equal(t, pb.PurgeState_PURGE_STATE_UNDONE, target.readRepository(target.store.Files).GetMarkedState(receipt.Id))
	require.Equal(t, origin, target.readRow(0))
}

func TestClusterServesNothingUntilItsRestoreIsComplete(t *testing.T) {
	source := startSource(t)
	version := source.putRow()
	source.createBackup()
	target := source.startTarget()
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{}))
	target.failFiles("-base/")
	target.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Restore.State > pb.RestoreState_RESTORE_STATE_CLOSING
	})
	target.powerOffAll()
	target.requireProgress(target.findProblem)
	for _, request := range []*pb.Request{
		newFullScan(0), {Get: &pb.GetRequest{Key: makeKey(9)}}, {Write: target.makePut(1)}, {Write: target.makePurge("", 1)},
	} {
		response := requireCall(target.scenario, func(gateway *node.Node, done func(*pb.Response, *pb.Error)) {
			gateway.Serve(request, func(response *pb.Response) { done(response, nil) })
		})
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode(), "%v", request)
	}
	require.NotNil(t, target.waitForCall(func(done func(*pb.Error)) { target.createHold("early", keyspan.Span{}, 0, done) }))
	target.store.InjectError = nil
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	require.Equal(t, version, target.readRow(0))
}

func TestUndoAfterARestoreSkipsThePointDeletesInTheBackup(t *testing.T) {
	deletion := []*pb.Mutation{{Key: makeKey(1), Delete: true}}
	for name, test := range map[string]struct{ withPurge, afterPurge []*pb.Mutation }{
		"none": {}, "with the purge": {withPurge: deletion}, "after the purge": {afterPurge: deletion},
	} {
		t.Run(name, func(t *testing.T) {
			source := startSource(t)
			source.holdRow()
			put := source.makePut(1)
			origin := source.commitWrite(put).CommitTimestamp
			write := source.makePurge("", 1)
			write.Mutations = test.withPurge
			receipt := source.commitWrite(write)
			if test.afterPurge != nil {
				source.commitWrite(&pb.WriteRequest{Mutations: test.afterPurge})
			}
			base := source.createBackup()
			target := source.startTarget().restoreBackup(base, false)
			require.Nil(t, target.tryUndo(receipt, put, origin))
			require.Equal(t, test.afterPurge == nil, target.readRow(0) != 0)
		})
	}
}

func TestRestoredClusterRefusesTheRetryOfAClientWhoseClockIsAhead(t *testing.T) {
	source := startSource(t)
	put := source.makePut(1)
	put.Id = source.makePurge("").Id
	put.Id.Timestamp += uint64(9 * time.Minute)
	source.commitWrite(put)
	source.waitForPurge(source.purgeRow())
	source.powerOffAll() // The erasure has replaced the put's log entry with a checkpoint.
	source.requireProgress(source.findProblem)
	base := source.createBackup()
	target := source.startTarget().restoreBackup(base, true)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, target.serveWrite(target.machines[0], put).Error.GetCode())
	put.Id.Timestamp++
	target.commitWrite(put)
}
