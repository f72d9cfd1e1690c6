package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

func startConfiguredBackupCluster(t *testing.T, configure func(*parameters)) *backupCluster {
	return startBackupClusterAtVersion(t, 0, configure)
}

// startBackupClusterAtVersion uses the latest version if clusterVersion is zero.
func startBackupClusterAtVersion(t *testing.T, clusterVersion uint32, configure func(*parameters)) *backupCluster {
	started := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: 1, Log: getEventWriter(), ClusterVersion: clusterVersion})}}
	started.store = started.useRepository(map[string][]byte{})
	started.parameters = getScenarioParameters()
	configure(&started.parameters)
	started.startMachines()
	started.requireProgress(started.findProblem)
	started.runFor(time.Second)
	started.client = started.newClient(true, 10*time.Second)
	return started
}

func TestChangeFilesContinueAfterAStopThatOutlastsTheHistory(t *testing.T) {
	for _, repositoryDelay := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("the repository returns after ", repositoryDelay), func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, 30*time.Second, 150*time.Second
			})
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putRow())
			source.runFor(2 * source.historyDuration)
			outage := 3 * source.historyDuration
			returnTime := source.getTime() + outage + repositoryDelay
			source.store.InjectError = func(name string) error {
				if strings.HasPrefix(name, "bases/") || source.getTime() < returnTime {
					return errors.New("injected error")
				}
				return nil
			}
			commit := source.putKeys(1, 8)
			source.killAllProcesses(outage)
			source.runFor(outage + repositoryDelay + 15*time.Second)
			_, refusal := source.scanRows(keyspan.Span{}, commit)
			require.NotNil(t, refusal, "the GC threshold has not followed the change files")
			source.putKeys(2, 9)
			source.requireRestorableRows()
		})
	}
}

func TestChangeFilesContinueAfterAQuorumLossThatOutlastsTheHistory(t *testing.T) {
	const history = 30 * time.Second
	for _, outage := range []time.Duration{history / 6, 3 * history} {
		t.Run(fmt.Sprint("the quorum returns after ", outage), func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				parameters.historyDuration, parameters.erasureDeadline = history, 5*history
			})
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putRow())
			source.runFor(2 * history)
			source.failFiles("bases/")
			survivor := source.machines[0]
			source.transferLeader(firstShard, survivor)
			source.putKeys(1, 8)
			for _, stopped := range source.machines[1:] {
				stopped.powerOff(outage)
			}
			source.runFor(outage)
			source.failFiles("") // The first GC threshold races with the first change file. This decides the race.
			source.runFor(5 * time.Second)
			source.failFiles("bases/")
			require.Same(t, survivor, source.findLeadingMachine(firstShard))
			source.putKeys(2, 9)
			source.runFor(2 * maxBackupLag)

			target := source.startNextCluster()
			require.Nil(t, target.tryRestore(new(pb.RestoreClusterRequest)))
			require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
			require.Equal(t, source.scanAllRows(), target.scanAllRows())
		})
	}
}

// diskRollback describes a return of all voters of the data shard to disks that lack a write of the change files.
type diskRollback struct {
	// includesDirectory gives the directory old disks too, and no quorum. They are newer than the shard's by directoryCopyDelay.
	includesDirectory  bool
	directoryCopyDelay time.Duration
	// losesSegments makes the ledger continue after the copies. Otherwise only the change files do.
	losesSegments bool
	// runLostOperations, unless it is nil, runs after the shard's disks are copied.
	runLostOperations func(*backupCluster)
	// clusterVersion is the latest if it is zero.
	clusterVersion uint32
}

// startShardOnOldDisks returns a cluster whose data shard has served after rollback, and the commit timestamp of a lost write.
func startShardOnOldDisks(t *testing.T, rollback diskRollback) (_ *backupCluster, lostCommit uint64) {
	t.Parallel()
	source := startBackupClusterAtVersion(t, rollback.clusterVersion, configureSevenMachinesThatGiveUpEntries)
	source.assignVoters(identity.DirectoryShardID, 3, 4, 5)
	source.assignVoters(firstShard, 0, 1, 2)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 2))
	source.runFor(5 * time.Second)
	if !rollback.losesSegments {
		source.machines[4].powerOff(forever)
		source.machines[5].powerOff(forever)
		source.runFor(time.Second)
	}

	oldDisks := copyDisks(source.machines)
	lostCommit = source.putKeys(2, 3)
	if rollback.runLostOperations != nil {
		rollback.runLostOperations(source)
	}
	if rollback.directoryCopyDelay > 0 {
		source.runFor(rollback.directoryCopyDelay)
		copy(oldDisks[3:], copyDisks(source.machines[3:]))
	}
	source.runFor(maxBackupLag)
	require.Greater(t, uint64(source.readRepository(source.store.Files).GetHighestTimestamp()), lostCommit)
	for index, restored := range source.machines {
		restored.powerOff(time.Second)
		if index < 3 || rollback.includesDirectory {
			restored.disk, restored.isRolledBack = oldDisks[index], true
		}
	}
	source.machines[5].powerOff(forever)
	clear(source.observed.descriptors)
	source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
	source.runFor(5 * time.Second)
	source.servePut(source.machines[0], 4)
	source.runFor(time.Second)
	return source, lostCommit
}

func (cluster *backupCluster) recoverWithoutBases() {
	cluster.failSuccessorFiles("bases/")
	cluster.recoverAmong(cluster.listRunning())
	cluster.runFor(10 * time.Second)
	cluster.putKeys(5)
	cluster.runFor(maxBackupLag)
	require.Equal(cluster.t, cluster.successor.plan.SuccessorId, cluster.readRepository(cluster.store.Files).State.Summary.WriterClusterId)
}

func TestShardThatHasServedOnOldDisksContinuesNoChangeFiles(t *testing.T) {
	for name, delay := range map[string]time.Duration{"copies of one time": 0, "a later copy of the directory": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			source, lostCommit := startShardOnOldDisks(t, diskRollback{includesDirectory: true, directoryCopyDelay: delay, losesSegments: true})
			source.recoverWithoutBases()
			assert.NotNil(t, source.readRepository(source.store.Files).CheckWriterHistory(keyspan.Span{}, lostCommit))
			require.ErrorContains(t, source.startNextCluster().tryRestore(new(pb.RestoreClusterRequest)), "--allow-stale")
			source.store.InjectError = nil
			source.runFor(time.Minute)
			source.requireRestorableRows()
		})
	}
}

func TestPurgeIsGivenUpIfItsShardHasServedOnOldDisks(t *testing.T) {
	var lost *pb.Purge
	source, _ := startShardOnOldDisks(t, diskRollback{includesDirectory: true, losesSegments: true, runLostOperations: func(source *backupCluster) {
		lost = source.commitWrite(source.makeKeyPurge("job", 1))
		source.waitForLedger()
	}})
	source.recoverWithoutBases()
	rows, refusal := source.scanRows(keyspan.Span{Start: makeKey(1), End: makeKey(2)}, 0)
	require.Nil(t, refusal)
	require.Len(t, rows, 1, "the recovery has lost the purge")
	state := source.getPurgeState(source.machines[0], lost.Id)
	assert.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP.String(), state.String())
}

func TestSuccessorContinuesOnlyTheChangeFilesThatItsDirectoryKnows(t *testing.T) {
	source, lostCommit := startShardOnOldDisks(t, diskRollback{includesDirectory: true})
	source.recoverWithoutBases()
	assert.NotNil(t, source.readRepository(source.store.Files).CheckWriterHistory(keyspan.Span{}, lostCommit))
	source.requireRestorableRows()
}

func TestRestoreLacksTheWritesThatAShardHasLostUnderACurrentDirectory(t *testing.T) {
	for name, recovers := range map[string]bool{"without a recovery": false, "after a recovery": true} {
		t.Run(name, func(t *testing.T) {
			source, _ := startShardOnOldDisks(t, diskRollback{losesSegments: true})
			if recovers {
				source.recoverWithoutBases()
			}
			source.runFor(maxBackupLag)
			target := source.startNextCluster()
			if target.tryRestore(new(pb.RestoreClusterRequest)) == nil {
				require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
				assert.Equal(t, source.scanAllRows(), target.scanAllRows())
			}
		})
	}
}

func TestRecoveryIgnoresTheWritesOfAClusterThatHasTakenOver(t *testing.T) {
	t.Parallel()
	source := startLongHistorySource(t)
	commit := source.putKeys(1)
	for index, stopped := range source.machines {
		if index < 2 {
			stopped.powerOff(forever)
		} else {
			stopped.powerOff(time.Millisecond)
		}
	}
	target := source.startNextCluster()
	target.completeRestore(nil, true)
	source.runFor(time.Second)
	operator := source.newOperator(source.listRunning(), func(delay time.Duration) bool {
		source.runFor(delay)
		target.runFor(delay)
		return true
	})
	survey, err := operator.SurveyCluster()
	require.NoError(t, err)
	require.NoError(t, survey.Refusal)
	_, err = operator.FoundSuccessor(survey, 7)
	require.NoError(t, err)
	source.runFor(10 * time.Second)
	require.Equal(t, commit, source.readRow(0))
	source.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.IsFenced })
	target.requireRestorableRows()
}
