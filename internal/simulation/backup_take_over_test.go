package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// A plan is chosen once. A default restore has the rows of the last cluster that served, or is refused.

// startLongHistoryCluster returns a cluster whose ledger has few checkpoints.
func startLongHistoryCluster(t *testing.T, seed uint64, files map[string][]byte, wallTime time.Time) *backupCluster {
	return startLongHistoryClusterWithOptions(t, Options{Seed: seed}, files, wallTime)
}

func startLongHistoryClusterWithOptions(t *testing.T, options Options, files map[string][]byte, wallTime time.Time) *backupCluster {
	options.Log = getEventWriter()
	started := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(options)}}
	started.store = started.useRepository(files)
	started.parameters = getScenarioParameters()
	started.shardCount, started.historyDuration, started.erasureDeadline = 2, time.Minute, 67*time.Second
	started.backupTuning.PageBytes, started.backupTuning.CheckpointInterval = 300, 1000
	started.world.AdvanceWallTime(max(wallTime.Sub(started.world.GetWallTime()), 0))
	started.startMachines()
	started.requireProgress(started.findProblem)
	started.runFor(time.Second)
	started.client = started.newClient(true, 10*time.Second)
	return started
}

func startLongHistorySource(t *testing.T) *backupCluster {
	source := startLongHistoryClusterWithOptions(t, Options{Seed: 1}, map[string][]byte{}, time.Time{})
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putRow())
	return source
}

// startCopies returns two clusters with the same state and repository, as if the second ran on snapshots of the first one's disks.
func startCopies(t *testing.T) (original, copied *backupCluster) {
	t.Parallel()
	original, copied = startLongHistorySource(t), startLongHistorySource(t)
	require.Equal(t, original.store.Files, copied.store.Files)
	copied.store.Files = original.store.Files
	return original, copied
}

func (cluster *backupCluster) startNextCluster() *backupCluster {
	return startLongHistoryCluster(cluster.t, cluster.firstClusterID, cluster.store.Files, cluster.world.GetWallTime())
}

func (cluster *backupCluster) completeRestore(selected *pb.RestoreSource, takesOver bool) *pb.Restore {
	require.Nil(cluster.t, cluster.tryRestore(&pb.RestoreClusterRequest{Source: selected, TakeOver: takesOver}))
	restore := cluster.waitForRestore()
	require.Equal(cluster.t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.State, restore.Error)
	return restore
}

// failOwnBases makes the cluster with writerID write no base.
func (cluster *backupCluster) failOwnBases(writerID func() uint64) {
	cluster.store.InjectError = func(name string) error {
		if strings.HasPrefix(name, "bases/") && strings.Contains(name, fmt.Sprintf("-%016x-", writerID())) {
			return errors.New("injected error")
		}
		return nil
	}
}

func (cluster *backupCluster) takeOverWithoutBases(selected *pb.RestoreSource) *backupCluster {
	next := cluster.startNextCluster()
	next.failOwnBases(func() uint64 { return next.firstClusterID })
	next.completeRestore(selected, true)
	return next
}

func (cluster *backupCluster) putKeys(keyIndexes ...int) (commit uint64) {
	return cluster.commitWrite(cluster.makePuts(keyIndexes...)).CommitTimestamp
}

func (cluster *backupCluster) scanAllRows() []checker.Row {
	rows, refusal := cluster.scanRows(keyspan.Span{}, 0)
	require.Nil(cluster.t, refusal)
	return rows
}

func (cluster *backupCluster) waitForAllWrites() {
	commit := cluster.putKeys(0)
	cluster.waitForLedger()
	cluster.runFor(maxBackupLag)
	require.Greater(cluster.t, uint64(cluster.readRepository(cluster.store.Files).GetHighestTimestamp()), commit)
}

func TestChangeFilesContinueATakeOverThatHasNoBase(t *testing.T) {
	t.Parallel()
	first := startLongHistorySource(t)
	good := first.putKeys(1, 2, 3, 8, 9)
	first.putKeys(1, 4)
	first.commitWrite(first.makePurge("", 2))
	undone := first.commitWrite(first.makePurge("", 3))
	first.waitForAllWrites()

	second := first.takeOverWithoutBases(&pb.RestoreSource{Timestamp: good, UndonePurges: []string{undone.Id}})
	second.putKeys(5, 8)
	second.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(9), Delete: true}}})
	second.waitForAllWrites()
	expected := second.scanAllRows()
	require.Len(t, expected, 5)
	requireCall(second.scenario, func(gateway *node.Node, done func(*pb.RestoreSpanResponse, *pb.Error)) {
		gateway.Backups.RestoreSpan("", nil, &pb.RestoreSpanRequest{Source: &pb.RestoreSource{Url: repositoryURL, Span: makeKeySpan(1, 5)}}, done)
	})
	require.Equal(t, expected, second.scanAllRows(), "a live restore has returned a row")

	third := second.takeOverWithoutBases(nil)
	require.Equal(t, expected, third.scanAllRows())
	third.putKeys(2, 9)
	third.commitWrite(third.makePurge("", 5))
	third.waitForAllWrites()
	for _, allowsStale := range []bool{false, true} {
		fourth := third.startNextCluster()
		require.Empty(t, fourth.completeRestore(&pb.RestoreSource{AllowStale: allowsStale}, false).StaleSpans)
		require.Equal(t, third.scanAllRows(), fourth.scanAllRows())
	}
}

// The new writer can append no segment after those of its take-over, so the ledger's timestamp stays that of the lost cluster.
func TestRepositoryIsRestorableAsSoonAsATakeOverIsComplete(t *testing.T) {
	t.Parallel()
	first := startLongHistorySource(t)
	first.putKeys(1, 2)
	first.waitForAllWrites()
	second := first.startNextCluster()
	second.runFor(time.Minute)
	lostTimestamp := second.readRepository(second.store.Files).State.Summary.LedgerTimestamp
	second.store.InjectError = func(name string) error {
		if !strings.Contains(name, "segments/") {
			return nil
		}
		if ledger := second.readRepository(second.store.Files); ledger.GetLastRestoredTimestamp() != 0 &&
			strings.Contains(name, fmt.Sprintf("segments/%010d", ledger.State.Sequence+1)) {
			return errors.New("injected error")
		}
		return nil
	}
	second.completeRestore(nil, true)
	second.runFor(time.Second)
	require.Equal(t, first.readRepository(first.store.Files).State.Summary.LedgerTimestamp, lostTimestamp)
	third := second.startNextCluster()
	third.requireIntactRepository()
	third.completeRestore(nil, false)
	require.Equal(t, first.scanAllRows(), third.scanAllRows())
}

func TestDefaultRestoreIsRefusedWhileASuccessorHasNoFile(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	source.failSuccessorFiles("bases/", "changes/")
	source.giveUp(func() {}, source.machines[:2], source.machines[2:])
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.GetWriterClusterId() == source.successor.plan.SuccessorId
	})
	target := source.startNextCluster()
	require.ErrorContains(t, target.tryRestore(new(pb.RestoreClusterRequest)), "--allow-stale")
	target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
	require.Equal(t, source.scanAllRows(), target.scanAllRows())
}

func TestHoldThatATakeOverHasShortenedReturnsWithALaterBase(t *testing.T) {
	t.Parallel()
	first := startLongHistorySource(t)
	version := first.readRow(0)
	first.purgeRow()
	beforeHold := first.createBackup()
	held := first.holdRow()
	first.createBackup()
	afterHold := first.putKeys(0, 9) // Under a schedule, the held key's base can be later than the others.
	first.waitForAllWrites()

	second := first.startNextCluster()
	shortened := second.completeRestore(&pb.RestoreSource{Timestamp: beforeHold}, true).ShortenedHolds
	second.waitForAllWrites()
	third := second.startNextCluster()
	require.Empty(t, third.completeRestore(&pb.RestoreSource{Timestamp: afterHold}, false).ShortenedHolds)
	require.Equal(t, version, third.readRow(version))
	require.Len(t, shortened, 1)
	require.Greater(t, shortened[0].Timestamp, held.Timestamp)
}

func TestStaleRestoreKeepsItsTimesWhileTheSourceRuns(t *testing.T) {
	for _, shardCount := range []int{2, 30} { // A status lists 20 spans.
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			t.Parallel()
			source := startLongHistorySource(t)
			for keyIndex := range shardCount - 2 {
				source.splitAt(20 + keyIndex)
			}
			source.putKeys(1, 9, 45)
			source.waitForAllWrites()
			expected, target := source.scanAllRows(), source.startNextCluster()
			source.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
				message, err := replica.DecodeMessage(payload)
				return channel != transport.ChannelReplica || err != nil || message.Shard%2 == 1
			})
			source.runFor(maxBackupLag)
			selected := &pb.RestoreSource{Timestamp: uint64(source.world.GetWallTime().Add(time.Minute).UnixNano()), AllowStale: true}
			require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: selected}))
			source.world.SetFilter(nil)
			source.requireProgress(source.findProblem)
			source.putKeys(1, 9, 45)
			source.waitForAllWrites()
			restore := target.waitForBackupStatus(func(status *pb.BackupStatus) bool {
				return status.Restore.GetHasFailed() || status.Restore.GetState() >= pb.RestoreState_RESTORE_STATE_COMPLETE
			}).Restore
			require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.State, restore.Error)
			require.Equal(t, shardCount > 20, len(restore.StaleSpans) == 20)
			require.Equal(t, expected, target.scanAllRows())
		})
	}
}

func TestTakeOverFencesAWriterThatAppendsDuringEachLoad(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	target, purgeCount := source.startNextCluster(), 0
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
	target.store.InjectError = func(name string) error {
		if name == "changes" && source.readRepository(source.store.Files).State.Summary.WriterClusterId == source.firstClusterID {
			purgeCount++
			require.Less(t, purgeCount, 5, "the take-over loses every race")
			source.purgeRow()
			source.waitForLedger()
		}
		return nil
	}
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
	require.Positive(t, purgeCount)
	require.Zero(t, target.readRow(0))
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.IsFenced })
	target.startNextCluster().completeRestore(nil, false)
}

func TestPredecessorThatRunsOnDoesNotOutdateAPurgeOfItsSuccessor(t *testing.T) {
	predecessor, successor := startCopies(t)
	successor.store.InjectError = func(string) error {
		if successor.successor.plan != nil {
			return errors.New("injected error")
		}
		return nil
	}
	successor.giveUp(func() {}, successor.machines[:2], successor.machines[2:])
	receipt := successor.purgeRow()
	predecessor.runFor(successor.getTime() - predecessor.getTime() + 3*time.Second)
	predecessor.waitForCoverage(receipt.CommitTimestamp)
	successor.runFor(5 * time.Second)
	successor.store.InjectError = nil
	successor.createBackup()
	successor.waitForLedger()
	periods := successor.readRepository(successor.store.Files).periods
	require.Equal(t, predecessor.firstClusterID, periods[0].WriterClusterId)
	target := successor.startNextCluster()
	target.completeRestore(&pb.RestoreSource{Timestamp: periods[0].EndTimestamp}, false)
	require.Zero(t, target.readRow(0))
}

func TestCopyOfAClusterWritesNothingToTheRepository(t *testing.T) {
	original, copied := startCopies(t)
	copied.powerOffAll()
	original.waitForAllWrites()
	fileCount := original.countFiles("")
	copied.requireProgress(copied.findProblem)
	copied.putKeys(2)
	copied.purgeRow()
	copied.runFor(10 * time.Second)
	require.Equal(t, fileCount, original.countFiles(""))
	copied.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.IsFenced })

	original.runFor(10 * time.Second)
	original.waitForAllWrites()
	target := original.startNextCluster()
	target.completeRestore(nil, false)
	require.Equal(t, original.scanAllRows(), target.scanAllRows())
}

func TestSecondRecoveryKnowsTheRepositoryBeforeTheDirectoryHasServed(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	source.dropShardMessages(identity.DirectoryShardID)
	source.recoverAmong(source.machines)
	source.failFiles("")
	operator := source.newOperator(source.machines, func(delay time.Duration) bool {
		source.runFor(delay)
		return true
	})
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	_, err = operator.FoundSuccessor(survey, 7)
	require.ErrorContains(t, err, "--detach-backup")
	operator.DetachesBackup = true
	_, err = operator.FoundSuccessor(survey, 7)
	require.NoError(t, err)
	source.store.InjectError = nil
	source.world.SetFilter(nil)
	source.runFor(5 * time.Second)
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Repository == nil })
}

func TestRestoreSplitsAtNoPurgedKey(t *testing.T) {
	t.Parallel()
	source := startLongHistoryCluster(t, 1, map[string][]byte{}, time.Time{})
	write := new(pb.WriteRequest)
	for keyIndex := range 10 {
		key := append(makeKey(keyIndex), "/private"...)
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: key, Value: slices.Repeat([]byte{'v'}, 10<<10)})
		if keyIndex > 0 && keyIndex != 5 {
			source.splitAt(keyIndex)
		}
	}
	source.commitWrite(write)
	require.Nil(t, source.waitForCall(func(done func(*pb.Error)) { source.createHold("case", keyspan.Span{}, 0, done) }))
	purge := source.makePurge("")
	purge.RangeDeletes = []*pb.Span{makeKeySpan(0, 7)}
	source.commitWrite(purge)
	source.createBackup()
	target := source.startNextCluster()
	target.completeRestore(nil, false)
	var bounds []string
	for _, shard := range target.listShards() {
		bounds = append(bounds, string(shard.descriptor.Start))
	}
	require.Contains(t, bounds, string(makeKey(8)))
	require.NotContains(t, fmt.Sprint(bounds), "private")
}

func TestTokenThatAnOlderReleaseHasInheritedFencesNoWriter(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	source.powerOffAll()
	opened, err := repository.Open(source.store, nil)
	require.NoError(t, err)
	ledger, err := opened.LoadLedger()
	require.NoError(t, err)
	ledger.State.Summary.AppendToken = ^source.firstClusterID
	require.NoError(t, ledger.AppendSegment(&backuppb.Segment{Summary: ledger.State.Summary}, 1, 1000))
	source.requireProgress(source.findProblem)
	source.createBackup()
}
