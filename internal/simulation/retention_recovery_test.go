package simulation

import (
	"bytes"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// loseExemption returns two shards that meet at key 5, with a policy of 30 s, and rows at the keys 1, 4 and 6.
// A recovery has removed the exemption of the last two rows from the first shard.
func loseExemption(t *testing.T) (_ *scenario, gateway *machine) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Hour)
	scenario.splitAt(5)
	for index, founder := range scenario.machines[:founderCount] {
		source := scenario.machines[founderCount+index]
		scenario.moveReplica(scenario.listDataShards()[0].Id, source.id, founder.id)
		require.True(t, scenario.waitUntil(func() bool { return scenario.listDataShards()[0].FindReplica(source.id) == nil }, time.Minute))
		scenario.runFor(time.Second)
	}
	scenario.setRetention(1, 9, 30*time.Second)
	for _, keyIndex := range []int{1, 4, 6} {
		scenario.servePut(gateway, keyIndex)
	}
	giveUp(func() { scenario.setRetention(3, 8, 0) })
	return scenario, gateway
}

func TestPoliciesRemoveNoRowUntilARecoveryIsFinished(t *testing.T) {
	scenario, gateway := loseExemption(t)
	scenario.runFor(time.Minute)
	require.True(t, scenario.hasRow(gateway, 4))
	require.Positive(t, scenario.countOverdueShards())
	scenario.setRetention(3, 8, 0)
	scenario.finishRecoveryThrough(gateway)
	scenario.runFor(10 * time.Second)
	require.False(t, scenario.hasRow(gateway, 1))
	require.True(t, scenario.hasRow(gateway, 4))
	require.Zero(t, scenario.countOverdueShards())
}

func TestShardsThatDisagreeAboutAPolicyDoNotMerge(t *testing.T) {
	scenario, gateway := loseExemption(t)
	scenario.finishRecoveryThrough(gateway)
	failure := scenario.tryMerge()
	scenario.runFor(time.Minute)
	require.True(t, scenario.hasRow(gateway, 6))
	require.ErrorContains(t, failure, "different retention policies")
	scenario.setRetention(3, 8, 0)
	require.Nil(t, scenario.tryMerge())
}

func (scenario *scenario) tryFinishRecovery(gateway *machine) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { gateway.process.Post(func() { gateway.node.FinishRecovery(nil, done) }) })
}

func TestRecoveryIsNotFinishedWhileShardsDisagreeAboutAPolicy(t *testing.T) {
	scenario, gateway := loseExemption(t)
	assert.Contains(t, scenario.tryFinishRecovery(gateway).GetMessage(), "only some shards")
	scenario.runFor(time.Minute)
	require.True(t, scenario.hasRow(gateway, 4))
	scenario.setRetention(3, 8, 0)
	require.Nil(t, scenario.tryFinishRecovery(gateway))
	scenario.runFor(time.Minute)
	require.Equal(t, []bool{false, true, true}, []bool{scenario.hasRow(gateway, 1), scenario.hasRow(gateway, 4), scenario.hasRow(gateway, 6)})
}

// recoverWithoutMiddleShard removes all logs and the table of the shard of key 4, and recovers the cluster.
func (scenario *scenario) recoverWithoutMiddleShard(gateway *machine) {
	lostID := gateway.node.Routes.Find(makeKey(4)).Shard.GetShardID()
	scenario.loseAllLogs()
	for _, damaged := range scenario.machines {
		for _, name := range damaged.disk.ListFiles() {
			if path.Ext(name) == ".table" && bytes.Contains(damaged.disk.ReadFile(name), makeKey(4)) {
				replaceFile(damaged.disk, name, nil)
			}
		}
	}
	scenario.runFor(3 * time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(10 * time.Second)
	require.Nil(scenario.t, gateway.node.Store.FindReplica(lostID))
}

// Only the middle shard has a table, and every node loses that.
func TestRecoveryIsFinishedWithoutAShardThatHasNoCopy(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.givesUpEntries = 1, true })
	gateway := scenario.machines[0]
	scenario.splitAt(3)
	scenario.splitAt(6)
	scenario.setRetention(1, 9, 30*time.Second)
	scenario.setRetention(2, 5, time.Hour)
	scenario.servePut(gateway, 4)
	scenario.checkpointAllShards()
	scenario.recoverWithoutMiddleShard(gateway)
	scenario.servePut(gateway, 7)

	require.Nil(t, scenario.tryFinishRecovery(gateway))
	scenario.runFor(time.Minute)
	require.False(t, scenario.hasRow(gateway, 7))
}
