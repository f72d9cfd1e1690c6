package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

func TestChangeFilesOfOneKeyAreAsSmallAsThoseOfManyKeys(t *testing.T) {
	t.Parallel()
	measureLargestFile := func(keyCount int) (maxBytes int) {
		source, random := startClusterWithHistory(t, 1, map[string][]byte{}, longHistory), rand.NewChaCha8([32]byte{})
		requireCall(source.scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
			requestSchedule(gateway, 3600, 7200, done)
		})
		source.putAndWaitForCoverage()
		source.failFiles("")
		var commit uint64
		for index := range 400 {
			put := &pb.Mutation{Key: makeKey(index % keyCount), Value: make([]byte, 1<<10)}
			_, _ = random.Read(put.Value)
			commit = source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}).CommitTimestamp
		}
		source.runFor(10 * time.Second)
		source.store.InjectError = nil
		source.waitForCoverage(commit)
		for _, contents := range source.store.Files {
			maxBytes = max(maxBytes, len(contents))
		}
		return maxBytes
	}
	assert.Less(knownbug.ExpectFailure(t, "change-file-unbounded"), measureLargestFile(1), 2*measureLargestFile(400))
}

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
