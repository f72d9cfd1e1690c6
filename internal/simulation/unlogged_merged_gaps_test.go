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
	"github.com/wilvane/tidemark/internal/version"
)

func TestMergeBeforeTheFinalizationKeepsOneBackupPeriod(t *testing.T) {
	t.Parallel()
	source := startBackupClusterAtVersion(t, uint32(version.LogGaps)-1, configureSevenMachinesWithLongHistory)
	for _, upgraded := range source.machines {
		upgraded.installRelease(newRelease)
		source.runFor(2 * time.Second)
	}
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
	source.mergeAfterUploadOutage(source.finalizeNewRelease)
	source.requireRestorableRows()
	periods := repository.ComputeCoverage(source.readRepository(source.store.Files).State.Catalog, keyspan.Span{}).Periods
	assert.Len(t, periods, 1)
}

// A merge that cannot wait drops the source's unlogged gap, so only the target's keeps its lost writes out of a restore.
func TestShardsOnOldDisksThatMergeBeforeTheFinalizationMixNoRestore(t *testing.T) {
	for name, isErasureDue := range map[string]bool{"the merge waits": false, "an erasure needs the merge": true} {
		t.Run(name, func(t *testing.T) { mergeUnfinalizedShardsOnOldDisks(t, isErasureDue) })
	}
}

func mergeUnfinalizedShardsOnOldDisks(t *testing.T, isErasureDue bool) {
	t.Parallel()
	source := startBackupClusterAtVersion(t, uint32(version.LogGaps)-1, configureSevenMachinesWithLongHistory)
	for _, upgraded := range source.machines {
		upgraded.installRelease(newRelease)
		source.runFor(2 * time.Second)
	}
	source.splitAt(4)
	source.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	for _, descriptor := range source.listDataShards() {
		source.assignVoters(descriptor.GetShardID(), 3, 4, 5)
	}
	requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
	source.waitForCoverage(source.putKeys(1, 6))
	if isErasureDue {
		source.makeBoundDue()
	}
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
	if isErasureDue {
		source.runFor(source.getMaxGapWait())
		require.Nil(t, source.tryMerge())
	}
	source.mergeAfterUploadOutage(source.finalizeNewRelease)
	source.runFor(30 * time.Second)
	require.False(t, source.hasRow(source.machines[0], 7))
	source.requireRestorableRows()
}
