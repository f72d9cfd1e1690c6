package simulation

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

var absenceSeedCount = flag.Uint64("absence-seeds", 6, "the number of seeds of TestErasedReceiptsAreTrueWhileNodesAreAbsent")

func TestDeadNodeThatNeverHeldAReplicaDelaysNoErasure(t *testing.T) {
	runScenario(t, func(parameters *parameters) { shortenHistory(parameters); addSixthMachine(parameters) }, func(scenario *scenario) {
		spare, put := scenario.machines[founderCount], scenario.makePut(1)
		require.Empty(scenario.t, spare.node.Store.ListReplicas())
		spare.kill(forever)
		require.Nil(scenario.t, scenario.tryWrite(put))
		isErased := scenario.isErasedAfter(scenario.purgeKeys(1, 2), scenario.erasureDeadline)
		require.Zero(scenario.t, scenario.countNodesWithValue(put))
		require.True(scenario.t, isErased)
	})
}

// replaceVoter moves the replica of the shard of keyIndex from one machine to another.
func (scenario *scenario) replaceVoter(keyIndex int, from, to *machine) {
	getShard := func() *pb.ShardDescriptor { return to.node.Routes.Find(makeKey(keyIndex)).Shard }
	scenario.moveReplica(getShard().Id, from.id, to.id)
	require.True(scenario.t, scenario.waitUntil(func() bool { return getShard().FindReplica(from.id) == nil }, time.Minute))
}

// runAbsenceScenario gives the sixth machine a replica of the shard of key 1, but not of that of key 8.
func runAbsenceScenario(t *testing.T, script func(scenario *scenario, absent *machine)) {
	t.Parallel()
	configure := func(parameters *parameters) {
		shortenHistory(parameters)
		addSixthMachine(parameters)
		parameters.shardCount = 2
	}
	runScript(t, 1, configure, func(scenario *scenario) {
		absent := scenario.machines[founderCount]
		scenario.replaceVoter(1, scenario.machines[4], absent)
		scenario.runFor(scenario.erasureDeadline)
		script(scenario, absent)
	})
}

func TestAbsentNodeDelaysOnlyTheReceiptsOfItsShards(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, absent *machine) {
		scenario.putKey(1, 1)
		scenario.putKey(8, 1)
		scenario.runFor(time.Second)
		absent.kill(scenario.erasureDeadline + 5*time.Second)
		own, other := scenario.purgeKeys(1, 2), scenario.purgeKeys(8, 9)
		require.True(t, scenario.isErasedAfter(other, scenario.erasureDeadline))
		require.False(t, scenario.isErasedAfter(own, 3*time.Second))
		for range 40 {
			require.True(t, scenario.isErasedAfter(other, 200*time.Millisecond), "the node's return is no regression")
		}
		scenario.requireErasure(own)
		scenario.requireCondition(func() bool { return absent.node.Directory.GetNode(absent.id).AbsenceWatermark == 0 })
	})
}

// requireDelayedErasure stops absent once it holds the value of put at key 8 outside its replicas, and purges that key.
func (scenario *scenario) requireDelayedErasure(absent *machine, put *pb.WriteRequest) {
	require.True(scenario.t, scenario.runUntil(func() bool { return absent.countValue(put.Mutations[0].Value) > 0 }, time.Minute))
	absent.kill(2*scenario.erasureDeadline + time.Second)
	purged := scenario.purgeKeys(8, 9)
	require.False(scenario.t, scenario.isErasedAfter(purged, 2*scenario.erasureDeadline))
	require.NotZero(scenario.t, absent.countValue(put.Mutations[0].Value))
	scenario.requireErasure(purged)
}

func TestAbsentReplicaOfAHomeShardDelaysTheReceiptsOfItsParticipants(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, absent *machine) {
		batch := scenario.makePuts(8, 1)
		batch.Precondition = &pb.Precondition{Key: makeKey(1), IfAbsent: true} // It selects the home shard.
		require.Nil(t, scenario.tryWrite(batch))
		scenario.requireDelayedErasure(absent, batch)
	})
}

func TestAbsentReplicaOfACancelledMergeDelaysTheReceiptsOfItsSource(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, absent *machine) {
		put, gateway := scenario.makePut(8), scenario.machines[0]
		require.Nil(t, scenario.tryWrite(put))
		source := gateway.node.Routes.Find(makeKey(8)).Shard
		gateway.process.Post(func() { gateway.node.Directory.MergeShard(source, nil, func(*pb.MergeShardResponse, *pb.Error) {}) })
		scenario.requireDelayedErasure(absent, put)
	})
}

// An application sends a conditional batch again, long after its commit. Only the home shard hears of that.
func TestAbsentReplicaOfAHomeShardDelaysTheReceiptsOfARefusedWrite(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, absent *machine) {
		batch := scenario.makePuts(8, 1)
		batch.Precondition = &pb.Precondition{Key: makeKey(1), IfAbsent: true}
		require.Nil(t, scenario.tryWrite(batch))
		scenario.runFor(2 * scenario.erasureDeadline)
		require.Zero(t, absent.countValue(batch.Mutations[0].Value))
		repeated := &pb.WriteRequest{Mutations: batch.Mutations, Precondition: batch.Precondition}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(scenario.machines[0], repeated).Error.GetCode())
		scenario.requireDelayedErasure(absent, batch)
	})
}

func TestAbsentFormerReplicaDelaysReceiptsUntilItsFilesAreRewritten(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, target *machine) {
		put, former := scenario.makePut(8), scenario.machines[3]
		require.Nil(t, scenario.tryWrite(put))
		scenario.replaceVoter(8, former, target)
		scenario.requireDelayedErasure(former, put)

		scenario.runFor(scenario.erasureDeadline)
		former.kill(forever)
		require.True(t, scenario.isErasedAfter(scenario.purgeKeys(8, 9), scenario.erasureDeadline))
	})
}

func TestOlderDiskOfAnAbsentNodeIsARegression(t *testing.T) {
	runAbsenceScenario(t, func(scenario *scenario, target *machine) {
		former := scenario.machines[3]
		scenario.putKey(8, 1)
		scenario.runFor(time.Second)
		backup := former.copyDisk()
		scenario.replaceVoter(8, former, target)
		scenario.runFor(scenario.erasureDeadline + 5*time.Second)
		former.kill(scenario.erasureDeadline + 2*time.Second)
		purged := scenario.purgeKeys(8, 9)
		require.True(t, scenario.isErasedAfter(purged, scenario.erasureDeadline))
		former.disk, former.isRolledBack, scenario.damaged[former.id] = backup, true, true
		require.True(t, scenario.runUntil(func() bool { return scenario.observed.isReportedDisk[backup] }, time.Minute))
		former.kill(10 * time.Second)
		require.False(t, scenario.isErasedAfter(purged, 9*time.Second))
	})
}

// The periodic inspection searches the disks of all machines for the values of the purges that are reported erased.
func TestErasedReceiptsAreTrueWhileNodesAreAbsent(t *testing.T) {
	t.Parallel()
	configure := func(parameters *parameters) {
		shortenHistory(parameters)
		parameters.machineCount, parameters.shardCount, parameters.keyCount, parameters.repairDelay = 9, 8, 40, 15*time.Second
	}
	var erasedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d purges were erased while a node was absent", erasedCount.Load())
		require.Positive(t, erasedCount.Load())
	})
	for seed := range *absenceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScript(t, seed, configure, func(scenario *scenario) {
				scenario.runRandomSteps(40)
				if absent := drawElement(scenario.random, scenario.machines[founderCount-1:]...); seed%2 == 0 {
					absent.kill(forever)
				} else { // It keeps receiving entries and snapshots.
					if scenario.findShard(identity.DirectoryShardID).infos[absent.id].IsLeader { // It would stay the leader, and answer no call.
						scenario.transferLeader(identity.DirectoryShardID, scenario.machines[0])
					}
					resume := scenario.dropChannel(transport.ChannelRPC, []*machine{absent}, scenario.machines)
					defer resume()
				}
				for _, purged := range scenario.runRandomSteps(50) {
					if scenario.describeErasure(purged).State == pb.PurgeState_PURGE_STATE_ERASED {
						erasedCount.Add(1)
					}
				}
			})
		})
	}
}

// runRandomSteps writes, purges, moves, splits and merges for about stepCount seconds, and returns the purges. It ignores refusals.
func (scenario *scenario) runRandomSteps(stepCount int) (purges []*pb.Purge) {
	random, gateway := scenario.random, scenario.machines[0]
	for range stepCount {
		for range 4 {
			_ = scenario.tryWrite(scenario.makePut(random.IntN(scenario.keyCount)))
		}
		index := random.IntN(scenario.keyCount - 5)
		shard, other := gateway.node.Routes.Find(makeKey(index)).GetShard(), drawElement(random, scenario.machines...).id
		switch choice := random.IntN(20); {
		case choice < 10:
			spans := []*pb.Span{makeKeySpan(index, index+3)}
			if scenario.tryWrite(&pb.WriteRequest{RangeDeletes: spans}) == nil {
				last := scenario.history.acknowledged[len(scenario.history.acknowledged)-1]
				purges = append(purges, &pb.Purge{Spans: spans, CommitTimestamp: last.Commit})
			}
		case choice < 12:
			_ = scenario.tryWrite(scenario.makePuts(index, index+1+random.IntN(2)))
		case shard == nil:
		case choice < 18:
			from := drawElement(random, shard.Replicas...).GetNode()
			request := &pb.MoveReplicaRequest{ShardId: shard.Id, FromNodeId: uint32(from), ToNodeId: uint32(other)}
			gateway.process.Post(func() { gateway.node.Directory.MoveReplica(request, func(*pb.Error) {}) })
		case choice == 18:
			gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(index), func(*pb.Error) {}) })
		default:
			gateway.process.Post(func() { gateway.node.Directory.MergeShard(shard, nil, func(*pb.MergeShardResponse, *pb.Error) {}) })
		}
		scenario.runFor(time.Second)
	}
	return purges
}
