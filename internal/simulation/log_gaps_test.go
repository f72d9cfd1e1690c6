package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/version"
)

// restartOnDisks reboots all machines, and calls replaceDisks while they are off.
func (cluster *backupCluster) restartOnDisks(replaceDisks func()) {
	for _, restarted := range cluster.machines {
		restarted.powerOff(time.Second)
	}
	replaceDisks()
	cluster.runFor(5 * time.Second)
}

// The directory keeps its disks, and so the purge's receipt. No repository is attached.
func TestRecoveryGivesUpOnlyThePurgeThatAShardHasLostOnOldDisks(t *testing.T) {
	for name, test := range map[string]struct {
		isRolledBack bool
		// runLaterSteps precedes the recovery.
		runLaterSteps func(*backupCluster)
	}{
		"at once":       {true, func(*backupCluster) {}},
		"after a split": {true, func(source *backupCluster) { source.splitAt(2) }},
		"after a split and a merge": {true, func(source *backupCluster) {
			source.splitAt(2)
			require.Nil(source.t, source.tryMerge())
		}},
		"after a power loss":             {true, func(source *backupCluster) { source.restartOnDisks(func() {}) }},
		"after checkpoints":              {true, func(source *backupCluster) { source.runFor(10 * time.Second) }},
		"without the return, it is kept": {false, func(*backupCluster) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				configureSevenMachinesThatGiveUpEntries(parameters)
				parameters.historyDuration, parameters.erasureDeadline = time.Minute, 5*time.Minute
			})
			source.assignVoters(identity.DirectoryShardID, 3, 4, 5)
			source.assignVoters(firstShard, 0, 1, 2)
			source.putKeys(1, 2, 3, 4)
			earlier := source.commitWrite(source.makePurge("earlier", 3))
			source.runFor(time.Second)
			oldDisks := copyDisks(source.machines[:3])
			exposed := source.commitWrite(source.makePurge("exposed", 2))
			source.runFor(time.Second)
			source.restartOnDisks(func() {
				if test.isRolledBack {
					for index, disk := range oldDisks {
						source.machines[index].disk, source.machines[index].isRolledBack = disk, true
					}
					clear(source.observed.descriptors)
					source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
				}
			})
			later := source.commitWrite(source.makePurge("later", 4))
			source.runFor(time.Second)
			test.runLaterSteps(source)
			source.recoverAmong(source.listRunning())
			source.runFor(10 * time.Second)

			gateway := source.machines[0]
			require.Equal(t, test.isRolledBack, source.hasRow(gateway, 2))
			for purge, isLost := range map[*pb.Purge]bool{earlier: false, exposed: test.isRolledBack, later: false} {
				assert.Equal(t, isLost, source.getPurgeState(gateway, purge.Id) == pb.PurgeState_PURGE_STATE_GIVEN_UP, purge.Id)
			}
		})
	}
}

func TestLostWritesStayRestorableAndTheLaterOnesGetANewBase(t *testing.T) {
	var lostRows []checker.Row
	source, lostCommit := startShardOnOldDisks(t, diskRollback{losesSegments: true, runLostOperations: func(source *backupCluster) {
		lostRows = source.scanAllRows()
		source.failFiles("bases/")
	}})
	source.runFor(maxBackupLag)
	require.ErrorContains(t, source.startNextCluster().tryRestore(new(pb.RestoreClusterRequest)), "a shard has lost writes")
	target := source.startNextCluster()
	target.completeRestore(&pb.RestoreSource{Timestamp: lostCommit}, false)
	require.Equal(t, lostRows, target.scanAllRows())

	source.store.InjectError = nil
	source.machines[5].start() // The directory needs it.
	source.runFor(20 * time.Second)
	source.requireRestorableRows()
}

func TestSuccessorContinuesTheChangeFilesFromBeforeAShardsLostWrites(t *testing.T) {
	source, lostCommit := startShardOnOldDisks(t, diskRollback{losesSegments: true, runLostOperations: func(source *backupCluster) {
		source.failFiles("bases/")
	}})
	source.recoverWithoutBases()
	assert.NotNil(t, source.readRepository(source.store.Files).CheckWriterHistory(keyspan.Span{}, lostCommit))
	source.requireRestorableRows()
}

func TestDirectoryLimitsTheContinuedChangeFilesBeforeTheGateOfLogGaps(t *testing.T) {
	source, lostCommit := startShardOnOldDisks(t, diskRollback{includesDirectory: true, clusterVersion: uint32(version.LogGaps) - 1})
	require.Empty(t, source.machines[0].findReplica(firstShard).GetState().LogGaps)
	source.recoverWithoutBases()
	assert.NotNil(t, source.readRepository(source.store.Files).CheckWriterHistory(keyspan.Span{}, lostCommit))
	source.requireRestorableRows()
}

func TestShardForgetsALogGapOnceTheClusterHasErasedItsTime(t *testing.T) {
	t.Parallel()
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = 20*time.Second, time.Minute
	})
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.putKeys(1)
	source.restartOnDisks(func() {})
	hasGap := func() bool { return len(source.machines[0].node.Store.FindReplica(firstShard).GetState().LogGaps) > 0 }
	require.True(t, hasGap())
	require.True(t, source.waitUntil(func() bool { return !hasGap() }, 3*source.erasureDeadline))
}
