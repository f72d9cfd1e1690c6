package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// startUnfinalizedSource runs a release below the gate of log gaps. The data shard is on machines 0 to 2, and the directory on 3 to 5.
func startUnfinalizedSource(t *testing.T) *backupCluster {
	source := startBackupClusterAtVersion(t, lastOldRelease, configureSevenMachinesWithLongHistory)
	source.assignVoters(identity.DirectoryShardID, 3, 4, 5)
	source.assignVoters(firstShard, 0, 1, 2)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 2))
	source.runFor(14 * time.Second)
	return source
}

// returnToUnfinalizedDisks loses a purge and the row 3. If delaysDirectory is set, the directory has no quorum until machine 5 starts.
func (cluster *backupCluster) returnToUnfinalizedDisks(delaysDirectory bool) (lost *pb.Purge) {
	oldDisks := copyDisks(cluster.machines[:3])
	cluster.upgradeAllMachines()
	cluster.runFor(3 * time.Second)
	lost = cluster.commitWrite(cluster.makePurge("lost", 1))
	cluster.waitForCoverage(cluster.putKeys(3))
	cluster.restartOnDisks(func() {
		for index, disk := range oldDisks {
			cluster.machines[index].disk, cluster.machines[index].isRolledBack = disk, true
		}
		clear(cluster.observed.descriptors)
		cluster.replication = replicationModel{resetCount: cluster.replication.resetCount + 1}
		if delaysDirectory {
			cluster.machines[5].powerOff(forever)
		}
	})
	return lost
}

// isLostRowRestored restores a time after the next write.
func (cluster *backupCluster) isLostRowRestored() bool {
	cluster.runFor(20 * time.Second)
	cluster.putKeys(4)
	cluster.waitForAllWrites()
	target := cluster.startNextCluster()
	target.completeRestore(nil, false)
	require.True(cluster.t, target.hasRow(target.machines[0], 4))
	return target.hasRow(target.machines[0], 3)
}

func TestShardOnDisksFromBeforeTheFinalizationRecordsItsGap(t *testing.T) {
	for name, directoryDelay := range map[string]time.Duration{"with the directory": 0, "before the directory": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startUnfinalizedSource(t)
			lost := source.returnToUnfinalizedDisks(directoryDelay > 0)
			if directoryDelay > 0 {
				source.runFor(directoryDelay)
				source.machines[5].start()
			}
			assert.False(t, source.isLostRowRestored())

			source.restartOnDisks(func() {})
			source.recoverAmong(source.listRunning())
			source.runFor(10 * time.Second)
			require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, source.getPurgeState(source.machines[0], lost.Id))
		})
	}
}

func TestShardOnUnfinalizedDisksContinuesNoLostWritesWithoutTheDirectory(t *testing.T) {
	for name, failsLedger := range map[string]bool{"with the ledger": false, "with an unreadable ledger": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startUnfinalizedSource(t)
			source.returnToUnfinalizedDisks(true)
			if failsLedger {
				source.failFiles("checkpoints")
			}
			source.putKeys(4)
			source.runFor(maxBackupLag)
			source.store.InjectError = nil
			target := source.startNextCluster()
			require.ErrorContains(t, target.tryRestore(new(pb.RestoreClusterRequest)), "a shard has lost writes")
			target.completeRestore(&pb.RestoreSource{AllowStale: true}, false)
			require.True(t, target.hasRow(target.machines[0], 3))
			require.False(t, target.hasRow(target.machines[0], 4))
		})
	}
}

func TestUnfinalizedClusterContinuesItsChangeFilesWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	source := startUnfinalizedSource(t)
	source.restartOnDisks(func() {
		source.machines[5].powerOff(forever)
		for _, upgraded := range source.machines {
			upgraded.maxVersion = newRelease
		}
	})
	commit := source.putKeys(4)
	source.runFor(maxBackupLag)
	require.False(t, source.machines[0].node.Directory.IsSynced())
	periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
	require.Len(t, periods, 1)
	require.Greater(t, periods[0].EndTimestamp, commit)
}

func TestShardOnUnfinalizedDisksKeepsItsGapThroughARestart(t *testing.T) {
	t.Parallel()
	source := startUnfinalizedSource(t)
	source.returnToUnfinalizedDisks(true)
	source.putKeys(5)
	for _, voter := range source.machines[:3] {
		voter.node.Store.FindReplica(firstShard).RequestCheckpoint()
	}
	source.runFor(5 * time.Second)
	source.restartOnDisks(func() {})
	assert.False(t, source.isLostRowRestored())
}
