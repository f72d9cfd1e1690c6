package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	childShard     identity.ShardID = 100
	unprovenReason                  = "may be an old copy"
)

func addSecondShard(parameters *parameters) { parameters.shardCount = 2 }

// requireNoOtherFailure returns failure as an error, and ends the test unless it is nil or has expectedText.
func (scenario *scenario) requireNoOtherFailure(failure *pb.Error, expectedText string) error {
	scenario.t.Helper()
	if failure == nil {
		return nil
	}
	require.ErrorContains(scenario.t, failure, expectedText)
	return failure
}

// tryPutUnlessWaiting returns the failure of a put, and ends the test unless a replica of shard id explains it by expectedReason.
func (scenario *scenario) tryPutUnlessWaiting(keyIndex int, id identity.ShardID, expectedReason string) error {
	scenario.t.Helper()
	failure := scenario.tryWrite(scenario.makePut(keyIndex))
	if failure == nil {
		return nil
	}
	var reasons string
	for _, info := range scenario.findShard(id).infos {
		reasons += info.WaitReason + "; "
	}
	require.Contains(scenario.t, reasons, expectedReason)
	return failure
}

func (scenario *scenario) cutLink(left, right *machine) {
	scenario.world.SetBlocked(left.id, right.id, true)
	scenario.world.SetBlocked(right.id, left.id, true)
}

func (scenario *scenario) splitFirstShard(leader *machine, done func(*pb.Error)) {
	leader.process.Post(func() {
		leader.node.Store.Split(firstShard, [][]byte{makeKey(5)}, []identity.ShardID{childShard}, done)
	})
}

func TestShardServesAfterOneNodeDiesAndTwoReboot(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		voters[0].kill(forever)
		voters[1].powerOff(time.Millisecond)
		voters[2].powerOff(time.Millisecond)
		scenario.runFor(10 * time.Second)
		require.Len(scenario.t, scenario.listRunning(), 4)
		assert.NoError(knownbug.ExpectFailure(scenario.t, "known-two-reboots"), scenario.tryPutUnlessWaiting(1, firstShard, unprovenReason))
	})
}

func TestHealthyShardIsReadableWhileThePurgesHomeShardHasNoQuorum(t *testing.T) {
	runScenario(t, addSecondShard, func(scenario *scenario) {
		scenario.putAcrossShards()
		scenario.transferLeader(firstShard, scenario.machines[0])
		scenario.transferLeader(firstShard+1, scenario.machines[1])
		isPrepared := false
		scenario.machines[1].node.Store.Subscribe(store.Observer{OnLeaderState: func(id identity.ShardID, state *shard.State) {
			isPrepared = isPrepared || id == firstShard+1 && len(state.Prepared) > 0
		}})
		scenario.client.runWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{makeKeySpan(1, 8)}}, cutoffFromClient, func(*pb.Error) {})
		require.True(scenario.t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		scenario.dropShardMessages(firstShard)
		removeDrop := scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			return 0, decodeShardRequest(channel, payload).GetGetDecision() != nil // Messages between nodes still confirm the home leader.
		})
		defer removeDrop()
		scenario.runFor(10 * time.Second)
		require.Nil(scenario.t, scenario.tryGet(9, 0))
		assert.NoError(knownbug.ExpectFailure(scenario.t, "known-blocked-reads"), scenario.requireNoOtherFailure(scenario.tryGet(7, 0), "no response"))
	})
}

func TestPurgeOutlastsAPauseThatAPutOutlasts(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tryWriteDuringPause := func(write *pb.WriteRequest) *pb.Error {
			for _, machine := range scenario.machines {
				machine.process.Pause()
				scenario.world.Schedule(time.Second, machine.process.Resume)
			}
			defer scenario.runFor(2 * time.Second)
			return scenario.tryWrite(write)
		}
		require.Nil(scenario.t, tryWriteDuringPause(scenario.makePut(1)))
		failure := tryWriteDuringPause(&pb.WriteRequest{RangeDeletes: listAllSpans()})
		assert.NoError(knownbug.ExpectFailure(scenario.t, "known-cutoff-timeout"), scenario.requireNoOtherFailure(failure, "cutoff was not fixed"))
		scenario.purgeAll()
	})
}

func TestHealedLinksServeAsRelays(t *testing.T) {
	runScenario(t, addSecondShard, func(scenario *scenario) {
		home := scenario.machines[0]
		scenario.transferLeader(identity.DirectoryShardID, home) // Calls to the directory's leader would end its bypass.
		scenario.client = scenario.newClient(true, 12*time.Second)
		for _, participant := range scenario.machines[2:] {
			scenario.transferLeader(firstShard, home)
			scenario.transferLeader(firstShard+1, participant)
			scenario.cutLink(home, participant)
			for range 20 {
				scenario.putAcrossShards()
				scenario.runFor(100 * time.Millisecond)
			}
			scenario.world.Heal()
			scenario.runFor(3 * time.Second)
		}
		scenario.transferLeader(firstShard+1, scenario.machines[1])
		scenario.runFor(10 * time.Second)
		scenario.cutLink(home, scenario.machines[1])
		failure := scenario.tryWrite(scenario.makePuts(1, 9))
		assert.NoError(scenario.t, scenario.requireNoOtherFailure(failure, "aborted"))
	})
}

// The survivors are the new voter and two old ones, none of which has stored the commit of the move's end.
func TestRecoverEndsAMoveThatOnlyLostDisksKnewToBeFinished(t *testing.T) {
	runScenario(t, addThreeMachines, func(scenario *scenario) {
		scenario.moveDirectoryQuorum()
		scenario.putKey(1, 1)
		voters, replaced := scenario.listVoters(), scenario.startMove()
		require.True(scenario.t, scenario.runUntil(func() bool {
			return voters[0].node.Store.GetRoute(firstShard).Shard.FindReplica(replaced.id) == nil
		}, 5*time.Second))
		stopped := []*machine{replaced, voters[0], voters[2]}
		for _, machine := range scenario.machines {
			if slices.Contains(stopped, machine) {
				machine.powerOff(forever)
			} else {
				machine.powerOff(time.Millisecond)
			}
		}
		scenario.runFor(time.Second)
		scenario.allowRecovery()
		scenario.runFor(10 * time.Second)
		require.NoError(scenario.t, scenario.tryPutUnlessWaiting(1, firstShard, unprovenReason))
	})
}

// An election and a write need four syncs in sequence, and each may wait for one in progress. Few seeds take longer.
func TestElectionOnSlowDisksTakesAtMostEightSyncs(t *testing.T) {
	t.Parallel()
	const syncDuration = 2 * time.Second
	var longest time.Duration
	for seed := uint64(0); seed < 100 && longest <= 8*syncDuration; seed++ {
		scenario := startScenario(t, seed, nil)
		scenario.client = scenario.newClient(true, 50*time.Second)
		scenario.putKey(1, 1)
		for _, machine := range scenario.machines {
			scenario.world.Schedule(time.Duration(scenario.random.Int64N(int64(syncDuration))), func() {
				machine.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: syncDuration, Max: syncDuration})
			})
		}
		leader := scenario.listVoters()[0]
		for range 20 {
			scenario.client.runWrite(scenario.makePut(1), cutoffFromClient, func(*pb.Error) {})
			scenario.runFor(syncDuration / 10)
		}
		leader.kill(forever)
		startTime := scenario.getTime()
		scenario.putKey(2, 1)
		longest = max(longest, scenario.getTime()-startTime)
	}
	assert.LessOrEqual(knownbug.AllowFailure(t, "slow-disk-election"), longest, 8*syncDuration)
}

func TestShardServesSoonAfterTheOnlyCurrentVotersResume(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters := scenario.listVoters()
		voters[1].process.Pause()
		voters[2].process.Pause()
		scenario.runFor(time.Second)
		oldDisk := voters[0].disk.Clone()
		scenario.putKey(1, 5)
		voters[3].process.Pause()
		voters[4].process.Pause()
		for _, restarted := range voters[:3] {
			restarted.kill(time.Millisecond)
		}
		voters[0].disk, voters[0].isRolledBack, scenario.damaged[voters[0].id] = oldDisk, true, true
		scenario.runFor(8 * time.Second)
		voters[3].process.Resume()
		voters[4].process.Resume()
		scenario.putKey(2, 1) // The client's timeout is 3 s.
	})
}

func TestShardElectsALeaderAfterAPowerLossWithOneCutLink(t *testing.T) {
	t.Parallel()
	tryPutAfterPowerLoss := func(cutsLink bool) error {
		scenario := startScenario(t, 1, nil)
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		scenario.transferLeader(identity.DirectoryShardID, voters[2])
		scenario.dropShardMessages(firstShard) // The next put makes the leader's log the newest.
		scenario.startCall(voters[0], &pb.Request{Write: scenario.makePut(2)})
		scenario.runFor(20 * time.Millisecond)
		scenario.powerOffAll()
		scenario.world.SetFilter(nil)
		if cutsLink {
			scenario.cutLink(voters[0], voters[1])
		}
		scenario.runFor(30 * time.Second)
		require.Len(t, scenario.listRunning(), 5)
		return scenario.tryPutUnlessWaiting(1, firstShard, "waiting for a leader or for every voter")
	}
	require.NoError(t, tryPutAfterPowerLoss(false))
	assert.NoError(knownbug.ExpectFailure(t, "cut-link-blocks-election-after-power-loss"), tryPutAfterPowerLoss(true))
}

func TestLoadIntoAHealthyShardEndsWhileAnotherHasNoQuorum(t *testing.T) {
	t.Parallel()
	tryLoadOfOldJob := func(losesQuorum bool) error {
		started := startScenario(t, 1, func(parameters *parameters) {
			parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, 2*time.Second, 20*time.Second
		})
		scenario := &loadScenario{started, makeKey(1), makeKeySpan(1, 2)}
		scenario.putRow()
		scenario.deleteRow()
		chunk := scenario.makeChunkOfJob()
		scenario.runFor(30 * time.Second)
		if losesQuorum {
			scenario.dropShardMessages(firstShard + 1)
		}
		scenario.runFor(5 * time.Second)
		scenario.putKey(2, 1)
		_, failure := scenario.tryLoad(chunk)
		return scenario.requireNoOtherFailure(failure, "no response")
	}
	require.NoError(t, tryLoadOfOldJob(false))
	assert.NoError(knownbug.ExpectFailure(t, "unrelated-shard-blocks-import"), tryLoadOfOldJob(true))
}
