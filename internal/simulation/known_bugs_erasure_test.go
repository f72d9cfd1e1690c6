package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func (scenario *scenario) isErasedAfter(receipt *pb.Purge, duration time.Duration) bool {
	scenario.runFor(duration)
	return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED
}

func TestPurgeIsErasedWithoutTheLinkBetweenALeaderAndAFollower(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		scenario.transferLeader(identity.DirectoryShardID, scenario.machines[0])
		scenario.transferLeader(firstShard, scenario.machines[1])
		scenario.putKey(1, 1)
		scenario.cutLink(scenario.machines[1], scenario.machines[2])
		receipt := scenario.purgeKeys(1, 2)
		assert.True(scenario.t, scenario.isErasedAfter(receipt, scenario.erasureDeadline))
		scenario.world.Heal()
		scenario.requireErasure(receipt)
	})
}

func TestReceiptWaitsForARestoredDiskThatNeverReachedTheDirectory(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restored, put := scenario.machines[4], scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(put))
		scenario.runFor(time.Second)
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(1, 2)
		scenario.requireErasure(receipt)
		scenario.isolateMachines(restored)
		restored.kill(time.Millisecond)
		restored.disk, restored.isRolledBack, scenario.damaged[restored.id] = backup, true, true
		require.True(scenario.t, scenario.runUntil(func() bool { return restored.node != nil }, time.Second))
		scenario.runFor(time.Second)
		restored.kill(forever)
		isErased := scenario.isErasedAfter(receipt, scenario.erasureDeadline)
		require.Equal(scenario.t, 1, scenario.countNodesWithValue(put))
		assert.False(knownbug.ExpectFailure(scenario.t, "unreported-restored-disk"), isErased)
	})
}

func TestShardBoundKeepsNoKeyOfAnErasedRow(t *testing.T) {
	runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
		prefix, leader := append(makeKey(1), "/customer-name/"...), scenario.listVoters()[0]
		for suffix := range byte(4) {
			put := &pb.Mutation{Key: append(bytes.Clone(prefix), suffix), Value: []byte("value")}
			require.Nil(scenario.t, scenario.serveWrite(leader, &pb.WriteRequest{Mutations: []*pb.Mutation{put}}).Error)
		}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			leader.process.Post(func() {
				leader.node.Store.FindSplitKey(firstShard, func(key []byte) { leader.node.Directory.SplitShard(key, done) })
			})
		}))
		scenario.putKey(5, 1) // The shard must split again before it merges.
		scenario.requireErasure(scenario.purgeKeys(1, 2))
		assert.Zero(scenario.t, leader.countValue(prefix[len(prefix)-len(marker{}):]))
	})
}

func TestErasureMeetsItsDeadlineAfterAnOutageThatEndsBeforeIt(t *testing.T) {
	assert.Zero(t, countCopiesAtDeadlineAfterOutage(t, (*machine).kill))
}

func TestErasureMeetsItsDeadlineAfterAPowerLossThatEndsBeforeIt(t *testing.T) {
	nodeCount := countCopiesAtDeadlineAfterOutage(t, (*machine).powerOff)
	assert.Zero(knownbug.ExpectFailure(t, "erasure-late-after-outage"), nodeCount)
}

func countCopiesAtDeadlineAfterOutage(t *testing.T, stopMachine func(*machine, time.Duration)) (nodeCount int) {
	configure := func(parameters *parameters) {
		shortenHistory(parameters)
		parameters.historyDuration, parameters.erasureDeadline = 30*time.Second, 150*time.Second
	}
	t.Parallel()
	runScript(t, 0, configure, func(scenario *scenario) {
		const remainingTime = 25 * time.Second
		scenario.runFor(10 * time.Second)
		put := scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(put))
		scenario.purgeKeys(1, 2)
		for _, machine := range scenario.machines {
			stopMachine(machine, scenario.erasureDeadline-remainingTime)
		}
		scenario.runFor(scenario.erasureDeadline)
		require.NoError(t, scenario.findProblem())
		nodeCount = scenario.countNodesWithValue(put)
		require.True(t, scenario.waitUntil(func() bool { return scenario.countNodesWithValue(put) == 0 }, scenario.erasureDeadline))
	})
	return nodeCount
}
