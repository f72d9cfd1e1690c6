package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/version"
)

func TestShardOnDisksFromBeforeTheFinalizationRecordsItsGap(t *testing.T) {
	for name, directoryDelay := range map[string]time.Duration{"with the directory": 0, "before the directory": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := startBackupClusterAtVersion(t, uint32(version.LogGaps)-1, configureSevenMachinesWithLongHistory)
			source.assignVoters(identity.DirectoryShardID, 3, 4, 5)
			source.assignVoters(firstShard, 0, 1, 2)
			requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) })
			source.waitForCoverage(source.putKeys(1, 2))
			for _, upgraded := range source.machines {
				upgraded.installRelease(newRelease)
				source.runFor(2 * time.Second)
			}
			oldDisks := copyDisks(source.machines[:3])
			source.requireSuccess("the finalization", func(done func(*pb.Error)) {
				source.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.FinalizeVersion(newRelease, nil, done) })
			})
			source.runFor(5 * time.Second)
			lost := source.commitWrite(source.makePurge("lost", 1))
			source.waitForCoverage(source.putKeys(3))
			source.restartOnDisks(func() {
				for index, disk := range oldDisks {
					source.machines[index].disk, source.machines[index].isRolledBack = disk, true
				}
				clear(source.observed.descriptors)
				source.replication = replicationModel{resetCount: source.replication.resetCount + 1}
				if directoryDelay > 0 {
					source.machines[5].powerOff(forever)
				}
			})
			var restoreTest assert.TestingT = t
			if directoryDelay > 0 {
				source.runFor(directoryDelay)
				source.machines[5].start()
				restoreTest = knownbug.ExpectFailure(t, "unfinalized-disks-record-no-gap")
			}
			source.runFor(20 * time.Second)
			source.putKeys(4)
			source.waitForAllWrites()
			target := source.startNextCluster()
			target.completeRestore(nil, false)
			assert.False(restoreTest, target.hasRow(target.machines[0], 3))

			source.restartOnDisks(func() {})
			source.recoverAmong(source.listRunning())
			source.runFor(10 * time.Second)
			require.Equal(t, pb.PurgeState_PURGE_STATE_GIVEN_UP, source.getPurgeState(source.machines[0], lost.Id))
		})
	}
}
