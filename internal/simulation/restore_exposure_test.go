package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The restored cluster has two shards. The absent node has a replica of the first, and has never had one of the second.
func TestErasedPurgeHasNoRestoredRowOnAnAbsentReplicaOfAnotherShard(t *testing.T) {
	t.Parallel()
	countValuesAtErasure := func(sourceShardCount int) int {
		source := startConfiguredBackupCluster(t, func(parameters *parameters) { parameters.shardCount = sourceShardCount })
		put := source.makePut(8)
		require.Nil(t, source.tryWrite(source.makePut(1)))
		require.Nil(t, source.tryWrite(put))
		source.createBackup()

		target := &backupCluster{scenario: &scenario{t: t, cluster: newCluster(Options{Seed: source.firstClusterID, Log: getEventWriter()})}}
		target.store, target.parameters = target.useRepository(source.store.Files), getScenarioParameters()
		shortenHistory(&target.parameters)
		addSixthMachine(&target.parameters)
		target.shardCount, target.backupTuning.PageBytes = 2, 1<<20
		target.world.AdvanceWallTime(max(source.world.GetWallTime().Sub(target.world.GetWallTime()), 0))
		target.startMachines()
		target.requireProgress(target.findProblem)
		target.runFor(time.Second)
		target.client = target.newClient(true, 10*time.Second)
		absent := target.machines[founderCount]
		target.replaceVoter(1, target.machines[4], absent)
		target.completeRestore(nil, false)
		absent.kill(forever)

		rows, refusal := target.scanRows(keyspan.Span{}, 0)
		require.Nil(t, refusal)
		require.Len(t, rows, 2)
		require.True(t, target.isErasedAfter(target.purgeKeys(8, 9), 2*target.erasureDeadline))
		return absent.countValue(put.Mutations[0].Value)
	}
	require.Zero(t, countValuesAtErasure(2), "no command has rows of both shards")
	assert.Zero(t, countValuesAtErasure(1), "copies of a value whose purge is %s",
		pb.PurgeState_PURGE_STATE_ERASED)
}
