package simulation

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// recoverWithSetAsideLogs returns a successor without the table of the keys from 3 to 6. The first three nodes have started on old
// disks, and so set aside their logs. Those have the keys 5 and 7, and the entries of a shard that was merged since.
// put wrote key 7, and restoreTables puts the tables back.
func recoverWithSetAsideLogs(t *testing.T) (_ *scenario, put *pb.WriteRequest, restoreTables func()) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		configureHolds(parameters)
		parameters.shardCount, parameters.givesUpEntries = 1, true
	})
	gateway := scenario.machines[0]
	for _, keyIndex := range []int{2, 3, 6} {
		scenario.splitAt(keyIndex)
	}
	scenario.servePut(gateway, 4)
	scenario.runFor(time.Second)
	scenario.checkpointAllShards()
	scenario.servePut(gateway, 2)
	scenario.servePut(gateway, 5)
	put = scenario.makePut(7)
	require.Nil(t, scenario.serveWrite(gateway, put).Error)
	scenario.runFor(time.Second)
	oldDisks := copyDisks(scenario.machines[:3])
	require.Nil(t, scenario.tryMerge())
	scenario.runFor(2 * time.Second)

	var restorations []func()
	for index, damaged := range scenario.machines {
		damaged.kill(time.Millisecond)
		disk := damaged.copyDisk()
		if index < len(oldDisks) {
			disk = oldDisks[index]
		}
		for _, name := range disk.ListFiles() {
			if table := disk.ReadFile(name); path.Ext(name) == ".table" && bytes.Contains(table, makeKey(4)) {
				restorations = append(restorations, func() { replaceFile(damaged.disk, name, table) })
				replaceFile(disk, name, nil)
			}
		}
		damaged.disk, damaged.isCorrupt, damaged.isRolledBack, scenario.damaged[damaged.id] = disk, true, true, true
	}
	clear(scenario.observed.descriptors)
	scenario.runFor(3 * time.Second)
	require.True(t, gateway.node.Store.Repair.HasKeptFiles())
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(10 * time.Second)
	require.Nil(t, gateway.node.Store.FindReplica(gateway.node.Routes.Find(makeKey(4)).Shard.GetShardID()))
	return scenario, put, func() {
		for _, restoreTable := range restorations {
			restoreTable()
		}
	}
}

func TestSuccessorWithALostShardRestoresNoDiscardedLog(t *testing.T) {
	scenario, _, _ := recoverWithSetAsideLogs(t)
	for range 2 {
		require.True(t, scenario.hasRow(scenario.machines[0], 2))
		require.True(t, scenario.hasRow(scenario.machines[0], 7))
		scenario.servePut(scenario.machines[0], 1)
		for _, member := range scenario.machines {
			require.Empty(t, member.node.Store.Repair.ListOrphanLogKeys())
			member.kill(time.Millisecond)
		}
		scenario.runFor(5 * time.Second)
	}
	require.NoError(t, scenario.failure)
}

// Only the logs that were set aside have key 5 on the members of the second recovery.
func TestLostShardKeepsItsLogUntilItsTableReturns(t *testing.T) {
	scenario, _, restoreTables := recoverWithSetAsideLogs(t)
	scenario.runFor(2 * scenario.erasureDeadline)
	for _, stopped := range scenario.machines {
		stopped.kill(forever)
	}
	scenario.runFor(time.Second)
	restoreTables()
	members := scenario.machines[:3]
	for _, member := range members {
		member.scheduleStart(0)
	}
	scenario.runFor(3 * time.Second)
	scenario.recoverAmong(members)
	scenario.runFor(10 * time.Second)
	require.True(t, scenario.hasRow(members[0], 4))
	require.True(t, scenario.hasRow(members[0], 5))
	require.NoError(t, scenario.failure)
}

func TestLogsThatAreSetAsideBesideALostShardKeepNoPurgedValue(t *testing.T) {
	scenario, put, _ := recoverWithSetAsideLogs(t)
	require.Nil(t, scenario.tryFinishRecovery(scenario.machines[0]))
	receipt := scenario.purgeKeys(7, 8)
	scenario.runFor(scenario.erasureDeadline)
	require.Zero(t, scenario.countNodesWithValue(put))
	require.NoError(t, scenario.failure)
	// The missing table may hold any key.
	assert.Equal(knownbug.ExpectFailure(t, "lost-shard-replica-blocks-erasure"), pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
}
