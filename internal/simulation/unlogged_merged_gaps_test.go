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

func TestMergeAcrossARaiseKeepsOneBackupPeriod(t *testing.T) {
	t.Parallel()
	source := startBackupClusterAtVersion(t, lastOldRelease, configureSevenMachinesWithLongHistory)
	source.splitAt(4)
	shards := source.listDataShards()
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	source.assignVoters(shards[0].GetShardID(), 3, 1, 2)
	source.assignVoters(shards[1].GetShardID(), 0, 1, 2)
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 6))
	source.restartOnDisks(func() { source.machines[3].powerOff(forever) })
	source.runFor(15 * time.Second)
	source.failFiles("changes/") // The merged shard must write the time of the gap.
	source.machines[3].start()
	source.putKeys(2, 7)
	source.mergeAfterUploadOutage(source.upgradeAllMachines)
	source.requireRestorableRows()
	periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
	assert.Len(t, periods, 1)
}

// The merge waits for the change files, so the raise still finds both gaps in the logs.
func TestShardsOnOldDisksThatMergeAcrossARaiseMixNoRestore(t *testing.T) {
	t.Parallel()
	source := startBackupClusterAtVersion(t, lastOldRelease, configureSevenMachinesWithLongHistory)
	source.splitAt(4)
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	for _, descriptor := range source.listDataShards() {
		source.assignVoters(descriptor.GetShardID(), 3, 4, 5)
	}
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 6))
	oldDisks := copyDisks(source.machines[3:6])
	source.waitForCoverage(source.putKeys(7))
	source.failFiles("changes/") // The merged shard must write the time of the gap.
	source.restartOnDisks(func() {
		for index, disk := range oldDisks {
			source.machines[3+index].disk, source.machines[3+index].isRolledBack = disk, true
		}
		clear(source.observed.descriptors)
		source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
	})
	source.putKeys(2, 8)
	source.mergeAfterUploadOutage(source.upgradeAllMachines)
	source.runFor(30 * time.Second)
	require.False(t, source.hasRow(source.machines[0], 7))
	source.requireRestorableRows()
}
