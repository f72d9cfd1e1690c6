package simulation

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/transport"
)

// firstShard holds every key of a scenario that does not split.
const firstShard identity.ShardID = 2

// forever is a restart delay that outlasts every scenario.
const forever = time.Hour

// scenario is a cluster that a test drives step by step, with no random faults or load.
type scenario struct {
	*cluster
	t      *testing.T
	client *client
}

// runScenario runs script on several seeds, each followed by the usual recovery and checks.
// configure may be nil.
func runScenario(t *testing.T, configure func(*parameters), script func(*scenario)) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			cluster := newCluster(Options{Seed: seed, Log: getEventWriter()})
			cluster.parameters = parameters{
				machineCount: founderCount, shardCount: 1, keyCount: 10, budgets: store.DivideMemory(64 << 20),
				historyDuration: longHistory, erasureDeadline: 6 * longHistory, repairDelay: time.Hour, clockResolution: 1,
			}
			if configure != nil {
				configure(&cluster.parameters)
			}
			cluster.startMachines()
			scenario := &scenario{cluster, t, cluster.newClient(true, 5*time.Second)}
			cluster.requireProgress(cluster.findProblem)
			cluster.runFor(time.Second)
			script(scenario)
			cluster.world.Heal()
			cluster.world.SetFilter(nil)
			cluster.endFaults()
			cluster.checkRecovery()
			require.NoError(t, cluster.finish().Err)
		})
	}
}

// waitForCall runs one call to its end, and returns its error.
func (scenario *scenario) waitForCall(start func(done func(*pb.Error))) (failure *pb.Error) {
	isDone := false
	start(func(result *pb.Error) { isDone, failure = true, result })
	scenario.runUntil(func() bool { return isDone }, 2*time.Minute)
	require.NoError(scenario.t, scenario.failure)
	require.True(scenario.t, isDone)
	return failure
}

func (scenario *scenario) makePut(keyIndex int) *pb.WriteRequest {
	return &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(keyIndex), Value: scenario.drawValue()}}}
}

func (scenario *scenario) tryWrite(write *pb.WriteRequest) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runWrite(write, cutoffFromClient, done) })
}

func (scenario *scenario) putKey(keyIndex, count int) {
	for range count {
		require.Nil(scenario.t, scenario.tryWrite(scenario.makePut(keyIndex)))
	}
}

func (scenario *scenario) tryScan() *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runRead(newFullScan(0), done) })
}

func (scenario *scenario) findShard(id identity.ShardID) *shardReplicas {
	shards := scenario.listShards()
	return shards[slices.IndexFunc(shards, func(shard *shardReplicas) bool { return shard.descriptor.GetShardID() == id })]
}

// listVoters returns the machines of firstShard, its leader first.
func (scenario *scenario) listVoters() (voters []*machine) {
	shard := scenario.findShard(firstShard)
	for _, member := range shard.descriptor.Replicas {
		if voter := scenario.findMachine(member.GetNode()); shard.infos[voter.id].IsLeader {
			voters = slices.Insert(voters, 0, voter)
		} else {
			voters = append(voters, voter)
		}
	}
	return voters
}

func (scenario *scenario) isolateMachines(isolated ...*machine) {
	for _, from := range scenario.machines {
		for _, to := range scenario.machines {
			scenario.world.SetBlocked(from.id, to.id, slices.Contains(isolated, from) != slices.Contains(isolated, to))
		}
	}
}

func (scenario *scenario) dropShardMessages(id identity.ShardID) {
	scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel != transport.ChannelReplica {
			return true
		}
		message, err := replica.DecodeMessage(payload)
		return err != nil || message.Shard != id
	})
}

func (scenario *scenario) powerOffAll() {
	for _, machine := range scenario.machines {
		machine.powerOff(time.Millisecond)
	}
}

// startMove replaces a follower of firstShard with the sixth node, and returns that follower.
func (scenario *scenario) startMove() *machine {
	voters := scenario.listVoters()
	leader, shard := voters[0].node, scenario.findShard(firstShard).descriptor
	leader.Loop.Post(func() {
		leader.Store.AddReplica(firstShard, shard.Generation, scenario.machines[founderCount].id, shard.FindReplica(voters[1].id).GetReplicaID(),
			func(failure *pb.Error) { require.Nil(scenario.t, failure) })
	})
	return voters[1]
}

func addSixthMachine(parameters *parameters) { parameters.machineCount++ }

func TestShardWaitsWhenOnlyAnOldDiskCanCompleteAMajority(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		oldDisk := voters[2].disk.Clone()
		scenario.isolateMachines(voters[3], voters[4])
		scenario.putKey(1, 1)

		voters[0].kill(forever)
		voters[1].kill(forever)
		voters[2].kill(time.Millisecond)
		voters[2].disk = oldDisk
		scenario.world.Heal()
		require.NotNil(scenario.t, scenario.tryWrite(scenario.makePut(2)))
		require.NotNil(scenario.t, scenario.tryScan())
		require.Contains(scenario.t, scenario.findShard(firstShard).infos[voters[2].id].WaitReason, "old copy")
	})
}

func TestShardResumesAfterAProcessRestartWithTwoNodesDead(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[3].powerOff(forever)
		voters[4].powerOff(forever)
		scenario.putKey(1, 1)
		voters[0].kill(time.Millisecond)
		scenario.putKey(2, 1)
		require.Nil(scenario.t, scenario.tryScan())
	})
}

func TestRecoverProceedsWithoutTwoDeadNodesAfterAPowerLoss(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		scenario.powerOffAll()
		voters[0].scheduleStart(forever)
		voters[1].scheduleStart(forever)
		require.NotNil(scenario.t, scenario.tryScan())
		scenario.allowRecovery()
		scenario.runFor(2 * time.Second)
		require.Nil(scenario.t, scenario.tryScan())
	})
}

// The lagging voter gets the parent by snapshot, so it never creates the child, whose recovery
// election needs all five voters.
func TestChildRecoversAlthoughAVoterSkippedTheSplit(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2<<10, 1<<10
	}, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[4].powerOff(forever)
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			voters[0].process.Post(func() { voters[0].node.Store.Split(firstShard, [][]byte{makeKey(5)}, []identity.ShardID{100}, done) })
		}))
		scenario.putKey(1, 50)
		scenario.runFor(2 * time.Second)
		scenario.powerOffAll()
	})
}

// After the power loss no replica may know that the step was committed, except one that it erased.
func TestMoveSurvivesAPowerLossAtEachStep(t *testing.T) {
	for name, hasReachedStep := range map[string]func(scenario *scenario, outgoing *machine) bool{
		"learner": func(scenario *scenario, _ *machine) bool {
			return scenario.findShard(firstShard).descriptor.Generation == 2
		},
		"joint": func(scenario *scenario, _ *machine) bool {
			return scenario.findShard(firstShard).descriptor.Generation == 3
		},
		"left": func(scenario *scenario, _ *machine) bool {
			return scenario.findShard(firstShard).descriptor.Generation == 4
		},
		"erased": func(_ *scenario, outgoing *machine) bool { return outgoing.node.Store.GetStats().RemovedReplicas > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addSixthMachine, func(scenario *scenario) {
				scenario.putKey(1, 1)
				outgoing := scenario.startMove()
				require.True(scenario.t, scenario.runUntil(func() bool { return hasReachedStep(scenario, outgoing) }, time.Minute))
				scenario.powerOffAll()
			})
		})
	}
}

// Without the erased voter and the two lost disks, the old half of the joint configuration has no majority.
func TestMoveSurvivesTwoLostDisksAfterTheOutgoingVoterIsErased(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		voters := scenario.listVoters()
		outgoing := scenario.startMove()
		require.True(scenario.t, scenario.runUntil(func() bool { return outgoing.node.Store.GetStats().RemovedReplicas > 0 }, time.Minute))
		scenario.powerOffAll()
		for _, lost := range []*machine{voters[0], voters[4]} {
			scenario.damaged[lost.id] = true
			lost.replaceDisk()
		}
	})
}

func TestRestartedVoterRejoinsALeaderThatItsDescriptorLacks(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		scenario.listVoters()[4].powerOff(forever)
		scenario.startMove()
		scenario.runFor(2 * time.Second)
		leader, added := scenario.listVoters()[0].node, scenario.machines[founderCount]
		require.True(scenario.t, scenario.waitUntil(func() bool {
			leader.Loop.Post(func() { _ = leader.Store.TransferLeader(firstShard, added.id) })
			return scenario.listVoters()[0] == added
		}, time.Minute))
		scenario.putKey(1, 5)
	})
}

func TestCorruptFollowerOfAnIdleShardIsRebuilt(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.runFor(time.Second)
		follower := scenario.listVoters()[1].node
		follower.Loop.Post(func() {
			follower.Store.WaitForTimestamp(firstShard, keyspan.Span{}, 1, func(machine *shard.Machine, _ *pb.Error) {
				follower.Store.ReportStorageError(machine, lsm.ErrCorruption)
			})
		})
		require.True(scenario.t, scenario.waitUntil(func() bool { return follower.Store.GetStats().InstalledSnapshots > 0 }, 5*time.Second))
	})
}

func TestLogOutlastsASlowSnapshot(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.machineCount++
		parameters.historyDuration, parameters.erasureDeadline, parameters.budgets.SnapshotBytesPerSecond = 100*time.Millisecond, time.Second, 2<<10
	}, func(scenario *scenario) {
		write := scenario.makePut(1)
		for range 6 << 10 {
			write.Mutations[0].Value = append(write.Mutations[0].Value, byte(scenario.random.Uint32()))
		}
		require.Nil(scenario.t, scenario.tryWrite(write))
		scenario.startMove()
		scenario.runFor(time.Second)
	})
}

func TestShardWithoutAQuorumDoesNotPinTheLog(t *testing.T) {
	const logBytes = 64 << 10
	runScenario(t, func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2, logBytes, 4<<10
	}, func(scenario *scenario) {
		leader := scenario.listVoters()[0]
		scenario.dropShardMessages(firstShard)
		require.NotNil(scenario.t, scenario.tryWrite(scenario.makePut(1)))
		for range 200 {
			write := scenario.makePut(9)
			write.Mutations[0].Value = append(write.Mutations[0].Value[:len(marker{})], make([]byte, 2<<10)...)
			require.Nil(scenario.t, scenario.tryWrite(write))
			scenario.runFor(100 * time.Millisecond)
		}
		stats := leader.node.Store.GetStats().Log
		require.Positive(scenario.t, stats.RewrittenCount)
		require.Less(scenario.t, stats.Bytes, int64(2*logBytes))
	})
}

func TestElectionsFinishOnDisksThatSyncInSeconds(t *testing.T) {
	for _, slowCount := range []int{3, 5} {
		t.Run(strconv.Itoa(slowCount), func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.client = scenario.newClient(true, time.Minute)
				for _, machine := range scenario.machines[:slowCount] {
					machine.setSyncDuration(4 * time.Second)
				}
				scenario.putKey(1, 3)
				scenario.listVoters()[0].kill(time.Second)
				scenario.putKey(1, 3)
				scenario.powerOffAll()
				scenario.putKey(1, 3)
				for _, machine := range scenario.machines {
					machine.setSyncDuration(0)
				}
			})
		})
	}
}

func TestNodeThatStartsWithAWrongClockStampsNothing(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		for _, wrong := range scenario.machines {
			wrong.setClockOffset(24 * time.Hour)
			scenario.powerOffAll()
			scenario.putKey(1, 3)
			scenario.runFor(time.Second)
			wrong.resetClock()
		}
		commit := scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit
		require.Less(scenario.t, commit, uint64(scenario.world.GetWallTime().Add(time.Second).UnixNano()))
	})
}

// The late retry is refused, but its entry holds the value, and is stamped after the purge.
func TestRetriedValueIsErasedBeforeItsPurgeIsReported(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline, parameters.budgets.SegmentBytes = 20*time.Second, 60*time.Second, 1
	}, func(scenario *scenario) {
		write := scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(write))
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{})}}))
		purgeCommit := scenario.history.acknowledged[1].Commit
		scenario.runFor(19 * time.Second)
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.client.startCall(&pb.Request{Write: write}, forever, func(response *pb.Response) { done(response.Error) })
		})
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, failure.GetCode())
		require.True(scenario.t, scenario.waitUntil(func() bool { return uint64(scenario.observed.erasedThrough) >= purgeCommit }, 41*time.Second))
		for _, machine := range scenario.machines {
			for _, name := range machine.disk.ListFiles() {
				require.False(scenario.t, bytes.Contains(machine.disk.ReadFile(name), write.Mutations[0].Value[:len(marker{})]), name)
			}
		}
	})
}
