package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/transport"
)

func addShardAndMachine(parameters *parameters) {
	parameters.shardCount, parameters.machineCount = 2, 6
}

func (scenario *scenario) correctClocks() {
	for _, machine := range scenario.machines {
		machine.setClockOffset(0)
	}
}

func listAllSpans() []*pb.Span { return []*pb.Span{pb.NewSpan(keyspan.Span{})} }

func (scenario *scenario) requireCutoff(gateway *machine) uint64 {
	response := scenario.sendOnce(gateway, &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: listAllSpans()}})
	require.Nil(scenario.t, response.Error)
	return response.GetTimestamp.Timestamp
}

// requestCutoffDuringPuts asks gateway for the cutoff of all keys, while both shards receive a put
// every 10 ms. The cutoff must cover the earlier puts, and none that is sent 100 ms later.
func (scenario *scenario) requestCutoffDuringPuts(gateway *machine) *pb.Error {
	const allowedDelay = 100 * time.Millisecond
	var response *pb.Response
	startTime, writer := scenario.getTime(), scenario.newClient(true, 200*time.Millisecond)
	request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: listAllSpans()}}
	scenario.client.sendAttempt(gateway, request, func(result *pb.Response) { response = result })
	for response == nil {
		for _, keyIndex := range []int{1, 9} {
			writer.runWrite(scenario.makePut(keyIndex), cutoffFromClient, func(*pb.Error) {})
		}
		scenario.runFor(10 * time.Millisecond)
		require.NoError(scenario.t, scenario.failure)
	}
	if response.Error != nil {
		return response.Error
	}
	for _, write := range scenario.history.acknowledged {
		if delay := write.StartTime - startTime; delay > allowedDelay {
			require.Greater(scenario.t, write.Commit, response.GetTimestamp.Timestamp, "a put sent %v after the request", delay)
		} else if write.EndTime < startTime {
			require.LessOrEqual(scenario.t, write.Commit, response.GetTimestamp.Timestamp)
		}
	}
	return nil
}

func TestCutoffIsPromptAfterTheLeaderFailsDuringADescriptorChange(t *testing.T) {
	startSplit := func(scenario *scenario) {
		leader := scenario.listVoters()[0]
		leader.process.Post(func() {
			leader.node.Store.Split(firstShard, [][]byte{makeKey(3)}, []identity.ShardID{100}, func(*pb.Error) {})
		})
	}
	startMove := func(scenario *scenario) { scenario.startMove() }
	for name, change := range map[string]struct {
		start      func(*scenario)
		entryCount uint64
	}{
		"none": {func(*scenario) {}, 0}, "split": {startSplit, 1},
		"add learner": {startMove, 1}, "move 2": {startMove, 2}, "move 3": {startMove, 3}, "move 4": {startMove, 4},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addShardAndMachine, func(scenario *scenario) {
				leader, gateway := scenario.machines[0], scenario.machines[2]
				scenario.transferLeader(firstShard, leader)
				scenario.transferLeader(firstShard+1, gateway)
				scenario.putAcrossShards()
				scenario.runFor(time.Second)
				getLastIndex := func() uint64 { return scenario.findShard(firstShard).infos[gateway.id].LastIndex }
				expectedIndex := getLastIndex() + change.entryCount
				change.start(scenario)
				require.True(scenario.t, scenario.runUntil(func() bool { return getLastIndex() >= expectedIndex }, 5*time.Second))
				leader.powerOff(forever)
				scenario.machines[3].powerOff(forever)
				scenario.runFor(5 * time.Millisecond)
				require.Nil(scenario.t, scenario.requestCutoffDuringPuts(gateway))
			})
		})
	}
}

func TestCutoffTimesOutWhileOneOfItsShardsLacksAMajority(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		gateway := scenario.machines[4]
		scenario.transferLeader(firstShard, gateway)
		require.Same(scenario.t, scenario.machines[0], scenario.startMove())
		scenario.runFor(3 * time.Second)
		scenario.putAcrossShards()
		for _, killed := range scenario.machines[:3] { // firstShard keeps its leader and three voters.
			killed.kill(8 * time.Second)
		}
		scenario.runFor(5 * time.Millisecond)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, scenario.requestCutoffDuringPuts(gateway).GetCode())
		purge := &pb.WriteRequest{RangeDeletes: listAllSpans()}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT,
			scenario.sendOnce(gateway, &pb.Request{Write: purge}).Error.GetCode())

		scenario.client = scenario.newClient(true, 4*time.Minute)
		purge.Purge = &pb.PurgeOptions{CutoffTimeoutNanoseconds: uint64(30 * time.Second)}
		require.Nil(scenario.t, scenario.sendOnce(gateway, purge.NewCutoffRequest()).Error)
	})
}

func TestPutAfterACutoffIsAboveItWhateverTheClocks(t *testing.T) {
	for name, interrupt := range map[string]func(*scenario){
		"same leader": func(*scenario) {},
		"new leader":  func(scenario *scenario) { scenario.machines[1].kill(forever) },
		"power loss":  (*scenario).powerOffAll,
	} {
		for _, offsets := range [][]time.Duration{{450, -450}, {3000, -3000}, {-30_000, -30_000, -30_000, -30_000, -30_000}} {
			t.Run(fmt.Sprintf("%s %d ms", name, offsets[0]), func(t *testing.T) {
				runScenario(t, addShardAndMachine, func(scenario *scenario) {
					scenario.transferLeader(firstShard, scenario.machines[0])
					scenario.transferLeader(firstShard+1, scenario.machines[1])
					for index, offset := range offsets {
						scenario.machines[index].setClockOffset(offset * time.Millisecond)
					}
					defer scenario.correctClocks()
					scenario.runFor(time.Second)
					scenario.putKey(1, 20)
					cutoff := scenario.requireCutoff(scenario.machines[5])
					interrupt(scenario)
					scenario.client = scenario.newClient(true, 20*time.Second)
					scenario.putKey(9, 1)
					require.Greater(scenario.t, scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit, cutoff)
				})
			})
		}
	}
}

func TestLeaderThatMissedACutoffStampsAboveIt(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		leader := scenario.machines[1]
		scenario.transferLeader(firstShard, scenario.machines[0])
		scenario.transferLeader(firstShard+1, leader)
		scenario.advanceShard(makeKey(1), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
		scenario.runFor(time.Second)
		scenario.putKey(9, 1)
		scenario.world.SetFilter(func(_, to identity.NodeID, _ transport.Channel, _ []byte) bool { return to != leader.id })
		cutoff := scenario.requireCutoff(scenario.machines[5])
		scenario.world.SetFilter(nil)
		scenario.putKey(9, 1)
		require.Greater(scenario.t, scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit, cutoff)
	})
}

func TestReturnedCutoffStaysValidAfterAnOutageAndAStepOfAllClocks(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		leader, ahead := scenario.logOnLeaderAlone(maxClockOffset / 4)
		cutoff := scenario.requireCutoff(leader)
		require.GreaterOrEqual(scenario.t, cutoff, uint64(ahead))
		leader.kill(forever)
		defer scenario.correctClocks()
		for _, machine := range scenario.machines {
			if machine.setClockOffset(-time.Minute); machine != leader {
				machine.kill(time.Millisecond)
			}
		}
		scenario.world.SetFilter(nil)
		scenario.runFor(3 * time.Second)
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: listAllSpans(), Cutoff: cutoff}))
	})
}

func TestUnverifiedVotersSupplyNoCutoff(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.dropShardMessages(firstShard)
		for _, restarted := range scenario.machines[:3] {
			restarted.powerOff(time.Millisecond)
		}
		scenario.runFor(time.Second)
		response := scenario.sendOnce(scenario.machines[4], newCutoffRequest())
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, response.Error.GetCode())
	})
}

func TestServerKeepsItsCutoffAfterAnAbort(t *testing.T) {
	runScenario(t, addShardAndMachine, func(scenario *scenario) {
		home := scenario.machines[0]
		scenario.transferLeader(firstShard, home)
		scenario.transferLeader(firstShard+1, scenario.machines[1])
		scenario.dropShardMessages(firstShard + 1)
		write := scenario.makePut(1)
		write.RangeDeletes, write.Purge = listAllSpans(), &pb.PurgeOptions{AllowLarge: true}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.newClient(false, time.Minute).runWrite(write, cutoffFromServer, done)
			hasAborted := func() bool { return home.node.Coordinator.GetStats().AbortCount > 0 }
			require.True(scenario.t, scenario.runUntil(hasAborted, 10*time.Second))
			scenario.world.SetFilter(nil)
		}))
	})
}

// A frozen node's clock stands still, so only the caller can tell that its cutoff is late.
func TestPlainCallerGivesUpACutoffThatFrozenNodesDelay(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		require.Nil(scenario.t, scenario.tryWrite(scenario.makePut(1)))
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			for _, frozen := range scenario.machines {
				scenario.world.Schedule(2*pb.DefaultCutoffTimeout, frozen.freeze())
			}
			scenario.newClient(false, time.Minute).runWrite(&pb.WriteRequest{RangeDeletes: listAllSpans()}, cutoffFromPlainCaller, done)
		})
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, failure.GetCode())
		scenario.runFor(time.Second)
		require.Nil(scenario.t, scenario.tryScan())
		require.Len(scenario.t, scenario.history.reads[0].Rows, 1)
	})
}
