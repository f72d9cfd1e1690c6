package simulation

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/transport"
)

// leaveMajorityWithOldDisk commits a put on voters 0 to 2, stops voters 0 and 1, and restarts voter 2 on a disk without the put.
func (scenario *scenario) leaveMajorityWithOldDisk() []*machine {
	voters := scenario.listVoters()
	oldDisk := voters[2].disk.Clone()
	scenario.isolateMachines(voters[3], voters[4])
	scenario.putKey(1, 1)

	voters[0].kill(forever)
	voters[1].kill(forever)
	voters[2].kill(time.Millisecond)
	voters[2].disk = oldDisk
	scenario.world.Heal()
	return voters
}

func TestShardWaitsWhenOnlyAnOldDiskCanCompleteAMajority(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.leaveMajorityWithOldDisk()
		require.NotNil(scenario.t, scenario.tryWrite(scenario.makePut(2)))
		require.NotNil(scenario.t, scenario.tryScan())
		require.Contains(scenario.t, scenario.findShard(firstShard).infos[voters[2].id].WaitReason, "old copy")
	})
}

// A candidate that won first could crash, forget the term and win it again with another log.
func TestCandidateDoesNotWinBeforeItsTermIsDurable(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[1].process.SetStalled(env.TaskLog, true)
		voters[0].process.Post(func() { require.Nil(scenario.t, voters[0].node.Store.TransferLeader(firstShard, voters[1].id)) })
		require.False(scenario.t, scenario.runUntil(func() bool { return scenario.listVoters()[0] == voters[1] }, time.Second))
		voters[1].kill(time.Millisecond)
	})
}

func TestDeposedLeaderServesNoLatestRead(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		deposed := scenario.listVoters()[0]
		scenario.isolateMachines(deposed)
		deposed.process.Pause()
		scenario.putKey(1, 1)
		scenario.readFromRivalLeaders(makeKey(1))
		require.Positive(scenario.t, scenario.counts["reads sent to a deposed leader"])
		deposed.process.Resume()
		scenario.runFor(time.Second)
	})
}

// The home shard has decided a write, and the participant has not heard of it.
func TestLatestReadWaitsForAWriteThatAnotherShardHasShown(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		home := scenario.listVoters()[0].node
		scenario.client.runWrite(&pb.WriteRequest{Mutations: append(scenario.makePut(1).Mutations, scenario.makePut(9).Mutations...)}, cutoffFromClient, func(*pb.Error) {})
		require.True(scenario.t, scenario.runUntil(func() bool { return home.Coordinator.GetStats().CommitCount > 0 }, time.Second))
		for _, machine := range scenario.machines {
			machine.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
		}
		for _, keyIndex := range []int{1, 9} {
			require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
				scenario.client.runRead(&pb.Request{Get: &pb.GetRequest{Key: makeKey(keyIndex)}}, done)
			}))
			require.Len(scenario.t, scenario.history.reads[len(scenario.history.reads)-1].Rows, 1)
		}
	})
}

// The followers' failure detectors have not heard from the leader's process, so they see no restart.
func TestFollowersNoticeALeaderThatRestartsRightAfterAnOutage(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, _ []byte) bool {
			return channel != transport.ChannelLiveness
		})
		scenario.powerOffAll()
		scenario.runFor(5 * time.Millisecond)
		require.True(scenario.t, scenario.waitUntil(func() bool { return scenario.findProblem() == nil }, time.Second))
		scenario.listVoters()[0].powerOff(time.Millisecond)
		scenario.runFor(5 * time.Millisecond)
		scenario.world.SetFilter(nil)
		require.True(scenario.t, scenario.waitUntil(func() bool { return scenario.findProblem() == nil }, 2*time.Second))
	})
}

// The election is long over. Granting its request must not let an old disk skip the rejoin.
func TestOldDiskIsNotAdmittedByADelayedRecoveryVoteRequest(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		requests := map[identity.NodeID][]byte{}
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			if message, err := replica.DecodeMessage(payload); channel == transport.ChannelReplica && err == nil &&
				message.Shard == firstShard && message.Raft.Type == raft.Vote {
				requests[to] = payload
			}
			return true
		})
		oldDisks := map[*machine]*memfs.FS{}
		for _, machine := range scenario.machines {
			oldDisks[machine] = machine.disk.Clone()
		}
		scenario.powerOffAll()
		scenario.putKey(1, 3)
		scenario.runFor(time.Second)

		leader, victim := scenario.listVoters()[0], scenario.listVoters()[1]
		scenario.world.SetBlocked(victim.id, leader.id, true)
		victim.powerOff(time.Millisecond)
		victim.disk = oldDisks[victim]
		scenario.runFor(5 * time.Millisecond)
		leader.process.Post(func() { leader.transport.Send(victim.id, transport.ChannelReplica, requests[victim.id]) })
		scenario.runFor(5 * time.Millisecond)
		scenario.world.Heal()
		scenario.putKey(1, 1)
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

// The outgoing voter wins an election with the end of the move in its log, and commits its own removal.
func TestFollowersReplaceALeaderThatRemovesItself(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		leader, outgoing := scenario.listVoters()[0], scenario.startMove()
		require.True(scenario.t, scenario.runUntil(func() bool {
			info := scenario.findShard(firstShard).infos[leader.id]
			return info.Descriptor.Generation == 3 && info.LastIndex > info.AppliedIndex
		}, time.Minute))
		scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
			message, err := replica.DecodeMessage(payload)
			return channel != transport.ChannelReplica || err != nil || message.Shard != firstShard ||
				to != leader.id && (from == outgoing.id || message.Raft.Type != raft.PreVote)
		})
		scenario.runFor(200 * time.Millisecond)
		leader.kill(forever)
		require.True(scenario.t, scenario.runUntil(func() bool { return scenario.findShard(firstShard).descriptor.Generation == 4 }, time.Minute))
		scenario.runFor(20 * time.Millisecond)
		scenario.world.SetFilter(nil)
		scenario.runFor(2 * time.Second)
		require.True(scenario.t, scenario.findShard(firstShard).infos[scenario.listVoters()[0].id].IsLeader)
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
		scenario.everDamaged[scenario.listVoters()[1].id] = true
		follower := scenario.listVoters()[1].node
		follower.Loop.Post(func() {
			follower.Store.WaitForTimestamp(firstShard, keyspan.Span{}, 1, func(machine *shard.Machine, _ *pb.Error) {
				follower.Store.Scrubber.ReportStorageError(machine, lsm.ErrCorruption)
			})
		})
		require.True(scenario.t, scenario.waitUntil(func() bool { return follower.Store.GetStats().InstalledSnapshots > 0 }, 5*time.Second))
	})
}

func TestFounderFindsTheDirectoryWithoutItsReplicaOrItsCache(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		founder := scenario.machines[0]
		require.True(scenario.t, scenario.waitUntil(func() bool {
			move := &pb.MoveReplicaRequest{ShardId: uint64(identity.DirectoryShardID), FromNodeId: 1, ToNodeId: 6}
			founder.process.Post(func() { founder.node.Directory.MoveReplica(move, func(*pb.Error) {}) })
			return founder.node.Store.GetStats().RemovedReplicas > 0
		}, time.Minute))
		founder.kill(time.Millisecond)
		require.True(scenario.t, founder.disk.Corrupt(dataDirectory+"/directory-cache", 20))
		require.True(scenario.t, scenario.waitUntil(func() bool { return founder.node != nil && founder.node.Directory.IsSynced() }, time.Minute))
	})
}

// The erasure deadline truncates the log faster than the learner installs a snapshot.
func TestLogOutlastsASlowSnapshot(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		parameters.machineCount++
		parameters.historyDuration, parameters.erasureDeadline = 100*time.Millisecond, time.Second
	}, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.machines[founderCount].process.SetTaskLatency(env.TaskFlush, simenv.Latency{Min: time.Second, Max: time.Second})
		scenario.startMove()
		require.True(scenario.t, scenario.waitUntil(func() bool { return scenario.findShard(firstShard).descriptor.Generation == 4 }, 20*time.Second))
	})
}

func TestShardWithoutAQuorumDoesNotPinTheLog(t *testing.T) {
	const logBytes = 64 << 10
	runScenario(t, func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.LogBytes, parameters.budgets.SegmentBytes = 2, logBytes, 4<<10
	}, func(scenario *scenario) {
		leader := scenario.listVoters()[0]
		scenario.putKey(1, 1) // An idle leader would log nothing without a quorum.
		scenario.dropShardMessages(firstShard)
		require.NotNil(scenario.t, scenario.tryWrite(scenario.makePut(1)))
		for range 200 {
			write := scenario.makePut(9)
			write.Mutations[0].Value = append(write.Mutations[0].Value[:len(marker{})], scenario.drawPadding(2<<10)...)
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
