package simulation

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// maxBackupLag stands for 30 s, because useRepository divides the intervals by 20.
const maxBackupLag = 1500 * time.Millisecond

func requestSchedule(gateway *node.Node, everySeconds, keepSeconds uint64, done func(*pb.BackupStatus, *pb.Error)) {
	schedule := &pb.BackupSchedule{EverySeconds: everySeconds, KeepSeconds: keepSeconds}
	gateway.Backups.ScheduleBackups(&pb.ChangeBackupsRequest{Url: repositoryURL, Schedule: schedule}, done)
}

func startClusterWithHistory(t *testing.T, seed uint64, files map[string][]byte, history time.Duration) *backupCluster {
	return startClusterWithOptions(t, Options{Seed: seed, Log: getEventWriter()}, files, history)
}

func startClusterWithOptions(t *testing.T, options Options, files map[string][]byte, history time.Duration) *backupCluster {
	started := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(options)}}
	started.store = started.useRepository(files)
	started.parameters = getScenarioParameters()
	started.shardCount, started.historyDuration, started.erasureDeadline = 2, history, history+7*time.Second
	started.backupTuning.PageBytes = 300
	started.startMachines()
	started.requireProgress(started.findProblem)
	started.client = started.newClient(true, 10*time.Second)
	return started
}

// startScheduledSource returns a cluster of two shards with its first base.
func startScheduledSource(t *testing.T, history time.Duration, everySeconds, keepSeconds uint64) *backupCluster {
	return startScheduledSourceAtVersion(t, 0, history, everySeconds, keepSeconds)
}

func startScheduledSourceAtVersion(t *testing.T, clusterVersion uint32, history time.Duration, everySeconds, keepSeconds uint64) *backupCluster {
	t.Parallel()
	source := startClusterWithOptions(t, Options{Seed: 1, Log: getEventWriter(), ClusterVersion: clusterVersion}, map[string][]byte{}, history)
	source.putKey(1, 1)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
		requestSchedule(gateway, everySeconds, keepSeconds, done)
	})
	source.putAndWaitForCoverage()
	return source
}

func (scenario *scenario) waitForCoverage(timestamp uint64) {
	scenario.t.Helper()
	scenario.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		periods := status.Repository.Periods
		return len(periods) > 0 && periods[len(periods)-1].EndTimestamp >= timestamp
	})
}

func (scenario *scenario) putAndWaitForCoverage() {
	scenario.t.Helper()
	scenario.putKey(1, 1)
	scenario.waitForCoverage(scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit)
}

// getBackupLag returns how much of span the loss of the cluster would lose.
func (cluster *backupCluster) getBackupLag(span keyspan.Span) time.Duration {
	periods := repository.ComputeCoverage(cluster.readRepository(cluster.store.Files).State.Catalog, span).Periods
	return cluster.world.GetWallTime().Sub(hlc.Timestamp(periods[len(periods)-1].EndTimestamp).ToTime())
}

func (cluster *backupCluster) requireCoverageFor(duration time.Duration, span keyspan.Span) {
	cluster.t.Helper()
	for end := cluster.getTime() + duration; cluster.getTime() < end; cluster.runFor(50 * time.Millisecond) {
		require.Less(cluster.t, cluster.getBackupLag(span), maxBackupLag)
	}
}

// requireExactFiles has the checker compare each covered time with the history.
func (cluster *backupCluster) requireExactFiles() {
	cluster.recordBackupReads(cluster.readRepository(cluster.store.Files))
	require.NoError(cluster.t, cluster.finish().Err)
}

func TestRestoreOfAnyCoveredTimeAppliesTheLaterPurges(t *testing.T) {
	source := startScheduledSource(t, time.Second, 0, 0)
	first, second := source.putRow(), source.putRow()
	deleted := source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1), Delete: true}}}).CommitTimestamp
	source.waitForCoverage(deleted)
	for _, test := range [][2]uint64{{second - 1, first}, {second, second}, {deleted, 0}} {
		require.Equal(t, test[1], source.startTarget().restoreBackup(test[0], false).readRow(0))
	}
	source.purgeRow()
	last := source.putRow()
	source.waitForCoverage(last)
	source.waitForLedger()
	require.Zero(t, source.startTarget().restoreBackup(second, false).readRow(0))

	writer := source.startTarget().restoreBackup(0, true)
	require.Equal(t, last, writer.readRow(0))
	writer.runFor(2 * time.Second)
	last = writer.putRow() // The new writer continues the schedule.
	writer.waitForCoverage(last)
	require.Equal(t, last, writer.startTarget().restoreBackup(0, false).readRow(0))
}

func TestChangeFilesContinueThroughFailuresWithoutANewBase(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	baseFileCount := source.countFiles("bases/")
	for _, machine := range source.machines {
		machine.kill(3 * time.Second)
		source.putKey(1, 3)
		source.requireCoverageFor(5*time.Second, keyspan.Span{})
	}
	source.putKey(1, 3)
	source.powerOffAll()
	source.runFor(5 * time.Second)
	source.requireProgress(source.findProblem)
	source.putAndWaitForCoverage()

	source.failFiles("changes/")
	for range 300 {
		source.putKey(source.random.IntN(source.keyCount), 1)
	}
	source.runFor(5 * time.Second)
	source.store.InjectError = nil
	source.putAndWaitForCoverage()
	source.requireCoverageFor(2*time.Second, keyspan.Span{})
	require.Len(t, source.readRepository(source.store.Files).periods, 1)
	require.Equal(t, baseFileCount, source.countFiles("bases/"))
	source.requireExactFiles()
}

func TestSteadyChangeFilesDoNotGrowTheCatalog(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.runFor(time.Second)
	expected := len(source.readRepository(source.store.Files).State.Catalog.Runs)
	fileCount, startTime := source.countFiles("changes/"), source.getTime()
	for index := range 300 {
		value := make([]byte, 250)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(index % source.keyCount), Value: value}}})
		source.runFor(10 * time.Millisecond)
	}
	require.Len(t, source.readRepository(source.store.Files).State.Catalog.Runs, expected)
	roundCount := int((source.getTime() - startTime) / (400 * time.Millisecond))
	require.Greater(t, source.countFiles("changes/")-fileCount, roundCount+2, "a round needs several files")
}

func TestUnavailableShardDelaysOnlyItsOwnChangeFiles(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.dropShardMessages(identity.DirectoryShardID)
	source.requireCoverageFor(4*time.Second, keyspan.Span{})
	source.dropShardMessages(firstShard + 1)
	source.requireCoverageFor(4*time.Second, source.findShard(firstShard).descriptor.GetKeySpan())
	require.Greater(t, source.getBackupLag(keyspan.Span{}), maxBackupLag)
}

// leavePreparedWrite returns once the first shard has prepared a put of key 1, whose home shard then stops.
func (scenario *scenario) leavePreparedWrite() {
	homeKey := makeKey(scenario.keyCount - 1)
	write := scenario.makePut(1)
	write.Mutations, write.HomePosition = append(write.Mutations, &pb.Mutation{Key: homeKey, Value: scenario.drawValue()}), 2
	require.Equal(scenario.t, homeKey, write.GetHomeKey())
	scenario.client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
	require.True(scenario.t, scenario.runUntil(func() bool {
		for _, machine := range scenario.listRunning() {
			if local := machine.node.Store.FindReplica(firstShard); local.IsLeader() && len(local.GetState().Prepared) > 0 {
				return true
			}
		}
		return false
	}, time.Second))
	scenario.dropShardMessages(firstShard + 1)
}

func TestUnresolvedWriteDelaysOnlyTheChangeFilesOfItsKeys(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.leavePreparedWrite()
	source.requireCoverageFor(5*time.Second, keyspan.FromKey(makeKey(2)))
	require.Greater(t, source.getBackupLag(keyspan.FromKey(makeKey(1))), 4*time.Second)
	source.world.SetFilter(nil)
	source.runFor(10 * time.Second)
	source.requireCoverageFor(time.Second, keyspan.Span{})
	require.Len(t, source.readRepository(source.store.Files).periods, 1)
	source.requireExactFiles()
}

func TestSpanGetsANewBaseWhenTheGCThresholdPassesItsLastFile(t *testing.T) {
	source := startScheduledSource(t, time.Second, 0, 0)
	source.failFiles("")
	lost := source.putRow()
	source.runFor(2 * source.erasureDeadline)
	require.Greater(t, uint64(source.observed.erasedThrough), lost, "an unreachable repository delays no erasure")
	source.store.InjectError = nil
	source.runFor(10 * time.Second)
	baseFileCount := source.countFiles("bases/")
	source.requireCoverageFor(5*time.Second, keyspan.Span{})
	require.Equal(t, baseFileCount, source.countFiles("bases/"))
	target := source.startTarget()
	require.NotNil(t, target.tryRestore(&pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: lost}}))
	require.Equal(t, lost, target.restoreBackup(0, false).readRow(0))
}

func TestPurgedRowLeavesTheChangeFilesBeforeItsReceiptSaysSo(t *testing.T) {
	const keepSeconds = 20
	source := startScheduledSource(t, time.Second, 5, keepSeconds)
	put := source.makePut(1)
	source.waitForCoverage(source.commitWrite(put).CommitTimestamp)
	hasRow := func() bool {
		for data := range maps.Values(source.store.Files) {
			if bytes.Contains(data, put.Mutations[0].Value[:8]) {
				return true
			}
		}
		return false
	}
	receipt, startTime := source.purgeRow(), source.getTime()
	require.NotEmpty(t, source.waitForPurge(receipt).Backups)
	require.True(t, hasRow())
	for len(source.describeErasure(receipt).Backups) > 0 {
		require.Less(t, source.getTime()-startTime, (keepSeconds+3)*time.Second)
		source.requireCoverageFor(100*time.Millisecond, keyspan.Span{})
	}
	require.False(t, hasRow())
	periods := source.readRepository(source.store.Files).periods
	if periods[0].StartTimestamp == periods[0].EndTimestamp { // The oldest base outlives the change file that continued it.
		periods = periods[1:]
	}
	require.Len(t, periods, 1)
	require.Greater(t, time.Duration(periods[0].EndTimestamp-periods[0].StartTimestamp), (keepSeconds-5)*time.Second-maxBackupLag)
	source.requireRestorablePeriodFor(5*time.Second, (keepSeconds-5)*time.Second)
}

func TestRestartJustAfterANewBaseLeavesNoGap(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.runFor(3 * time.Second)
	source.failFiles("-changes/")
	source.putKey(1, 1)
	source.runFor(time.Second)
	source.createBackup()
	source.powerOffAll()
	source.store.InjectError = nil
	source.requireProgress(source.findProblem)
	source.putAndWaitForCoverage()
	require.Len(t, source.readRepository(source.store.Files).periods, 1)
	source.requireExactFiles()
}

func TestChangeFilesOfATakeOverContinueItsFirstBase(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	for seed := range uint64(6) { // The first round follows the first base in some of them.
		target := startClusterWithHistory(t, 2+seed, maps.Clone(source.store.Files), time.Minute)
		target.runFor(source.getTime() + time.Duration(seed)*70*time.Millisecond)
		require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{TakeOver: true}))
		target.waitForRestore()
		target.runFor(time.Second)
		target.requireCoverageFor(3*time.Second, keyspan.Span{})
	}
}

// If each node read the recent files of every other one, the requests would grow with the square of the cluster's size.
func TestChangeFilesResumeAfterAPowerLossWithoutReadingTheLedger(t *testing.T) {
	source := startScheduledSource(t, time.Minute, 0, 0)
	source.runFor(3 * time.Second)
	for _, outage := range []time.Duration{time.Millisecond, 10 * time.Second} {
		source.putAndWaitForCoverage()
		source.putKey(1, 1)
		for _, machine := range source.machines {
			machine.powerOff(outage)
		}
		source.failFiles("checkpoints")
		source.runFor(outage)
		source.requireProgress(source.findProblem)
		source.runFor(maxBackupLag / 2)
		source.requireCoverageFor(time.Second, keyspan.Span{})
		source.store.InjectError = nil
	}
	require.Len(t, source.readRepository(source.store.Files).periods, 1)
	source.requireExactFiles()
}
