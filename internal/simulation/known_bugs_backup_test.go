package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestLedgerGetsAPurgeWhileTheDirectoryIsUnavailable(t *testing.T) {
	t.Parallel()
	source := startClusterWithHistory(t, 1, map[string][]byte{}, longHistory)
	source.putRow()
	source.createBackup()
	source.dropShardMessages(identity.DirectoryShardID)
	source.runFor(5 * time.Second)
	source.purgeRow()
	hasReceipt := func() bool { return len(source.readRepository(source.store.Files).receipts) > 0 }
	assert.True(knownbug.ExpectFailure(t, "ledger-needs-directory"), source.waitUntil(hasReceipt, 30*time.Second))
	source.world.SetFilter(nil)
	require.True(t, source.waitUntil(hasReceipt, time.Minute))
}

func TestRestoreFinishesWithACutLinkBetweenTwoLeaders(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.createBackup()
	target := &scenario{t: t, cluster: newCluster(Options{Seed: source.firstClusterID})}
	target.useRepository(source.store.Files)
	target.parameters = getScenarioParameters()
	configureThreeVotersOnSevenMachines(&target.parameters)
	target.startMachines()
	target.requireProgress(target.findProblem)
	target.world.AdvanceWallTime(max(source.world.GetWallTime().Sub(target.world.GetWallTime()), 0))
	target.runFor(time.Second)
	target.assignVoters(identity.DirectoryShardID, 0, 1, 2)
	target.assignVoters(firstShard+1, 1, 2, 6)
	target.assignVoters(firstShard, 3, 4, 5)
	target.cutLink(target.machines[0], target.machines[3])
	target.runFor(5 * time.Second)
	require.Nil(t, target.tryRestore(new(pb.RestoreClusterRequest)))
	target.runFor(time.Minute)
	restore := target.waitForBackupStatus(func(*pb.BackupStatus) bool { return true }).Restore
	if restore.State != pb.RestoreState_RESTORE_STATE_COMPLETE {
		require.Contains(t, restore.Error, "call method 150")
	}
	assert.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.State, restore.Error)
	target.world.Heal()
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, target.waitForRestore().State)
}
