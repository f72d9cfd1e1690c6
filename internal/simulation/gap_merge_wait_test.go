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
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

// mergeAfterUploadOutage requests the merge of two data shards, calls runSteps and ends the outage. It repeats a refused request.
func (cluster *backupCluster) mergeAfterUploadOutage(runSteps func()) {
	isMerged := len(cluster.listDataShards()) == 1 || cluster.tryMerge() == nil
	runSteps()
	cluster.store.InjectError = nil
	for deadline := cluster.getTime() + maxBackupLag; !isMerged; isMerged = cluster.tryMerge() == nil {
		require.Less(cluster.t, cluster.getTime(), deadline, "the shards have not merged")
	}
}

// makeBoundDue deletes key 4, and waits until the deletion has left the history.
func (cluster *backupCluster) makeBoundDue() {
	cluster.commitWrite(cluster.makePurge("", 4))
	cluster.runFor(cluster.historyDuration * 5 / 4)
}

// getMaxGapWait returns how long a merge that an erasure needs may wait for change files.
func (cluster *backupCluster) getMaxGapWait() time.Duration {
	return (cluster.erasureDeadline - cluster.historyDuration) / 16
}

func TestMergeOfADueBoundKeepsOneBackupPeriod(t *testing.T) {
	for name, outlastsWait := range map[string]bool{"after a short outage of uploads": false, "after a long outage of uploads": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
			source.splitAt(4)
			shards := source.listDataShards()
			source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
			source.assignVoters(shards[0].GetShardID(), 3, 4, 5) // Neither leader has a replica of the other shard.
			source.assignVoters(shards[1].GetShardID(), 0, 1, 2)
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putKeys(1, 6))
			source.makeBoundDue()
			source.restartOnDisks(func() { source.machines[3].powerOff(forever) })
			source.runFor(15 * time.Second)
			source.failFiles("changes/")
			source.machines[3].start()
			source.putKeys(2, 7)
			var periodTest assert.TestingT = t
			if outlastsWait {
				source.runFor(source.getMaxGapWait())
				require.Nil(t, source.tryMerge())
				periodTest = knownbug.ExpectFailure(t, "merge-breaks-backup")
			}
			source.mergeAfterUploadOutage(func() {})
			source.requireRestorableRows()
			assert.Len(periodTest, repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods, 1)
		})
	}
}

func TestDeletedBoundLeavesItsShardInTimeWhileChangeFilesFailAfterPowerLosses(t *testing.T) {
	t.Parallel()
	source := startConfiguredBackupCluster(t, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 1, time.Minute, 5*time.Minute
	})
	source.putEveryKey()
	key := source.splitAtNewRow()
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1))
	source.deleteRow(key)
	deadline := source.getTime() + source.historyDuration + 2*source.getMaxGapWait()
	source.runFor(source.historyDuration * 3 / 4)
	source.failFiles("changes/")
	for string(source.listDataShards()[0].End) == string(key) { // Each power loss adds a gap before the previous one's wait has ended.
		require.Less(t, source.getTime(), deadline)
		source.restartOnDisks(func() {})
		source.runFor(source.getMaxGapWait() / 3)
	}
}
