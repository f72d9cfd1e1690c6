package simulation

import (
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

func TestRecoveryIsNotFinishedWhileShardsDisagreeAboutAPolicy(t *testing.T) {
	scenario, gateway := loseExemption(t)
	finishRecovery := func() *pb.Error {
		return scenario.waitForCall(func(done func(*pb.Error)) { gateway.process.Post(func() { gateway.node.FinishRecovery(nil, done) }) })
	}
	assert.Contains(t, finishRecovery().GetMessage(), "only some shards")
	scenario.runFor(time.Minute)
	require.True(t, scenario.hasRow(gateway, 4))
	scenario.setRetention(3, 8, 0)
	require.Nil(t, finishRecovery())
	scenario.runFor(time.Minute)
	require.Equal(t, []bool{false, true, true}, []bool{scenario.hasRow(gateway, 1), scenario.hasRow(gateway, 4), scenario.hasRow(gateway, 6)})
}
