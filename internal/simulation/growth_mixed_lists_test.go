package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// restoreFounderAndLearner grows a cluster from one node to five. It then starts the founder on a disk from the time of two
// voters, and the second node on a disk from its time as a learner. It reports whether they elect a leader.
func restoreFounderAndLearner(t *testing.T, seed uint64) (hasLeader bool) {
	cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
	cluster.parameters = getScenarioParameters()
	cluster.missingFounderCount, cluster.growthDelay = founderCount-1, time.Hour
	cluster.startMachines()
	scenario, pair, laterMachines := &scenario{cluster, t, cluster.newClient(true, 3*time.Second)}, cluster.machines[:2], cluster.machines[2:]
	for _, later := range laterMachines {
		later.scheduleStart(time.Hour)
	}
	scenario.runFor(2 * time.Second)
	founder, learner := pair[0], pair[1]
	founder.joinAddressCount = 2
	founder.kill(time.Millisecond)
	require.True(t, scenario.runUntil(func() bool {
		return founder.node != nil && learner.node != nil && scenario.findShard(firstShard).infos[learner.id].Descriptor.FindReplica(learner.id) != nil
	}, time.Minute))
	require.False(t, scenario.findShard(firstShard).infos[learner.id].Descriptor.FindReplica(learner.id).IsVoter())
	var learnerBackup *memfs.FS
	require.True(t, scenario.runUntil(func() bool {
		isVoter := scenario.findShard(firstShard).infos[learner.id].Descriptor.FindReplica(learner.id).IsVoter()
		if !isVoter {
			learnerBackup = learner.copyDisk()
		}
		return isVoter
	}, time.Minute))
	scenario.requireServingVoters(2)
	scenario.runFor(2 * time.Second)
	backups := []*memfs.FS{founder.copyDisk(), learnerBackup}
	for _, later := range laterMachines {
		later.scheduleStart(0)
	}
	scenario.requireServingVoters(founderCount)
	scenario.purgeKeys(1, 2)

	scenario.isolateMachines(pair...)
	// The election competes with the catch-up, which makes the learner a voter that waits, and with the learner's nominations.
	scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		message, err := replica.DecodeMessage(payload)
		return channel != transport.ChannelReplica || err != nil || message.Kind != replica.KindApplied && message.Kind != replica.KindNomination
	})
	for index, restored := range pair {
		restored.powerOff(time.Second)
		scenario.runFor(time.Millisecond)
		restored.disk, restored.isRolledBack, scenario.damaged[restored.id] = backups[index], true, true
	}
	return scenario.waitForLeaderAmong(pair)
}

func TestKnownBugOldDisksOfAFounderAndItsLearnerElectALeader(t *testing.T) {
	t.Parallel()
	var seedsWithLeader []uint64
	for seed := range uint64(10) {
		if restoreFounderAndLearner(t, seed) {
			seedsWithLeader = append(seedsWithLeader, seed)
		}
	}
	assert.Empty(knownbug.ExpectFailure(t, "learner-copy-votes"), seedsWithLeader, "old disks elected a leader")
}

// The simulation has no Join RPC, so the test calls Store.CheckGrowth, whose error Join returns.
func TestKnownBugFollowerWithAShortListRefusesAThirdNode(t *testing.T) {
	runWithTwoVoters(t, [2]int{2, 1}, func(scenario *scenario, voters []*machine) {
		scenario.runFor(2 * time.Second)
		scenario.transferLeader(identity.DirectoryShardID, voters[0])
		scenario.runFor(2 * time.Second)
		require.Nil(scenario.t, voters[0].node.Store.CheckGrowth())
		scenario.transferLeader(identity.DirectoryShardID, voters[1])
		scenario.runFor(2 * time.Second)
		require.True(scenario.t, scenario.findShard(identity.DirectoryShardID).infos[voters[1].id].IsLeader)
		assert.Nil(knownbug.ExpectFailure(scenario.t, "join-refused"), voters[0].node.Store.CheckGrowth(), "the follower refuses a third node")
	})
}
