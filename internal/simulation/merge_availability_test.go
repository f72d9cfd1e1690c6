package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// measureFreezeUnderWrites offers a merge while sourceShard gets a put of valueBytes at each interval. It returns how long the
// source was frozen until the target had finished, or zero if the merge was given up.
func measureFreezeUnderWrites(t *testing.T, configure func(*parameters), valueBytes int, interval time.Duration) time.Duration {
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.shardCount = 2
		configure(parameters)
	})
	scenario.runFor(2 * time.Second)
	leader, putCount := scenario.separateLeaders(), 0
	runWithPuts := func(isDone func() bool) {
		for deadline := scenario.getTime() + 30*time.Second; !isDone(); scenario.runFor(interval) {
			require.Less(t, scenario.getTime(), deadline)
			putCount++
			put := &pb.Mutation{Key: fmt.Appendf(makeKey(9), "/%06d", putCount), Value: make([]byte, valueBytes)}
			leader.process.Post(func() {
				leader.node.Serve(&pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{put}}}, func(*pb.Response) {})
			})
		}
	}
	source, target := leader.findReplica(sourceShard), scenario.machines[0].node.Directory.Merges
	runWithPuts(func() bool { return putCount == 20 })
	scenario.offerMerge()
	runWithPuts(func() bool { return source.GetState().IsFrozen() || target.GetStats().CancelledCount > 0 })
	scenario.requireCondition(func() bool { return target.GetStats().FinishedCount+target.GetStats().CancelledCount > 0 })
	return target.GetStats().FrozenTime
}

// maxFreezeDuration is that of TestMergeDelaysWritesAndCutoffsBriefly.
const maxFreezeDuration = 100 * time.Millisecond

// The source gets 1 MB/s, which is twice the rate of snapshots.
func TestMergeCatchesUpWithASourceThatExceedsTheSnapshotRate(t *testing.T) {
	t.Parallel()
	frozenTime := measureFreezeUnderWrites(t, func(parameters *parameters) {
		parameters.budgets.SnapshotBytesPerSecond, parameters.budgets.MergeChunkBytes = 500_000, 20_000
	}, 5000, 5*time.Millisecond)
	require.Positive(t, frozenTime)
	require.Less(t, frozenTime, maxFreezeDuration)
}

// The source gets more than one chunk in each round of the target's log.
func TestMergeFreezesNoSourceThatOutpacesItsCopy(t *testing.T) {
	t.Parallel()
	frozenTime := measureFreezeUnderWrites(t, func(parameters *parameters) { parameters.budgets.MergeChunkBytes = 1000 }, 100, time.Millisecond)
	assert.Less(t, frozenTime, maxFreezeDuration)
}

// The target has fewer voters, as after an upgrade from release 0.5.0 during a growth.
func TestMergeKeepsTheVoterCountOfItsSource(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.shardCount, parameters.givesUpEntries = 2, true // The invariants of replication expect equal voter counts.
	})
	scenario.runFor(2 * time.Second)
	scenario.separateLeaders()
	leader, descriptor := scenario.machines[0], scenario.findShard(firstShard).descriptor
	change := &shardpb.ChangeReplicas{Generation: descriptor.Generation, Replicas: descriptor.Replicas[:founderCount-1]}
	scenario.runFor(time.Second)
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
		leader.process.Post(func() {
			command := &shardpb.Command{Kind: &shardpb.Command_ChangeReplicas{ChangeReplicas: change}}
			leader.findReplica(firstShard).Propose(command, func(result shard.Result) { done(result.Error) })
		})
	}))
	scenario.runFor(time.Second)
	require.Equal(t, founderCount-1, scenario.findShard(firstShard).descriptor.CountVoters())
	scenario.offerMerge()
	scenario.runFor(3 * time.Second)
	require.NoError(t, scenario.failure)
	shards := scenario.listDataShards()
	assert.Equal(t, founderCount, shards[len(shards)-1].CountVoters())
}

// A voter misses the end of a merge, and skips it and a split of the source's keys by snapshots. No disk is lost, and no machine reboots.
func TestVoterThatSkippedAMergeElectsALeaderOfALaterChild(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2, 2<<10, 1<<10
	})
	scenario.runFor(2 * time.Second)
	scenario.separateLeaders()
	late := scenario.machines[4]
	scenario.offerMerge()
	scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
	scenario.isolateMachines(late)
	scenario.runFor(3 * time.Second)
	require.Zero(t, late.findReplica(firstShard).GetState().Descriptor.MergeGeneration)
	scenario.splitAt(7)
	scenario.putKey(1, 60) // Truncates the log.
	scenario.runFor(time.Second)
	scenario.machines[2].kill(forever)
	scenario.machines[3].kill(forever)
	scenario.runFor(3 * time.Second)
	scenario.world.Heal()
	scenario.runFor(10 * time.Second)
	scenario.putKey(1, 1)
	require.Zero(t, late.node.Store.GetStats().Replicas.Splits)
	childID := late.node.Store.FindShardIn(false, makeKey(9))
	assert.NoError(knownbug.ExpectFailure(t, "child-after-missed-merge-unproven"), scenario.tryPutUnlessWaiting(9, childID, unprovenReason))
}
