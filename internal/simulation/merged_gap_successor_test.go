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

func TestSuccessorContinuesTheChangeFilesOfAMergedShard(t *testing.T) {
	for name, merges := range map[string]bool{"with a merge": true, "without a merge": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startConfiguredBackupCluster(t, func(parameters *parameters) {
				configureSevenMachinesWithLongHistory(parameters)
				parameters.erasureDeadline = time.Hour
			})
			source.splitAt(4)
			shards := source.listDataShards()
			source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
			source.assignVoters(shards[0].GetShardID(), 0, 1, 2)
			source.assignVoters(shards[1].GetShardID(), 3, 1, 2)
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putKeys(1, 6))
			source.restartOnDisks(func() { source.machines[3].powerOff(forever) })
			source.runFor(15 * time.Second)
			source.failFiles("changes/") // The neighbor's run must end inside the gap.
			source.machines[3].start()
			source.putKeys(2, 7)
			if merges {
				require.Nil(t, source.tryMerge())
			}
			source.store.InjectError = nil
			source.runFor(70 * time.Second)
			source.failFiles("bases/")
			source.restartOnDisks(func() {})
			source.recoverAmong(source.listRunning())
			commit := source.putKeys(3, 8)
			source.runFor(30 * time.Second)
			periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
			assert.GreaterOrEqual(t, periods[len(periods)-1].EndTimestamp, commit)
		})
	}
}

func TestSuccessorContinuesNoLostWritesOfAMergedShard(t *testing.T) {
	t.Parallel()
	source := startConfiguredBackupCluster(t, configureSevenMachinesWithLongHistory)
	source.splitAt(4)
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	source.assignVoters(firstShard, 0, 1, 2)
	rolledBackID := source.listDataShards()[1].GetShardID()
	source.assignVoters(rolledBackID, 3, 4, 5)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 6))
	oldDisks := copyDisks(source.machines[3:6])
	source.waitForCoverage(source.putKeys(7))
	source.failFiles("bases/")
	source.restartOnDisks(func() {
		for index, disk := range oldDisks {
			source.machines[3+index].disk, source.machines[3+index].isRolledBack = disk, true
		}
		clear(source.observed.descriptors)
		source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
	})
	source.putKeys(2, 8)
	source.assignVoters(rolledBackID, 0, 1, 2)
	require.Nil(t, source.tryMerge())
	source.runFor(10 * time.Second)
	source.recoverWithoutBases()
	require.False(t, source.hasRow(source.machines[0], 7))
	source.requireRestorableRows()
}
