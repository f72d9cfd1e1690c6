package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

const (
	homeKeyIndex, participantKeyIndex = 1, 9
	participantShard                  = firstShard + 1
)

// commitScenario has two shards, whose leaders are home and participant.
type commitScenario struct {
	*scenario
	home, participant *machine
}

func runCommitScenario(t *testing.T, script func(commitScenario)) {
	runNamedScenario(t, func(scenario *scenario, _ *machine) {
		started := commitScenario{scenario, scenario.machines[1], scenario.machines[2]}
		warmUp := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(0)}, {Key: makeKey(7)}}}
		require.Nil(scenario.t, scenario.serveWrite(started.home, warmUp).Error) // The home leader learns the participant's route.
		scenario.runFor(time.Second)
		script(started)
	})
}

// startedCall has a nil response until the call ends.
type startedCall struct{ response *pb.Response }

func (scenario *scenario) startCall(target *machine, request *pb.Request) *startedCall {
	call, sent := new(startedCall), proto.CloneOf(request)
	target.process.Post(func() { target.node.Serve(sent, func(response *pb.Response) { call.response = response }) })
	return call
}

func (scenario *scenario) endsWithin(call *startedCall, timeout time.Duration) bool {
	return scenario.runUntil(func() bool { return call.response != nil }, timeout)
}

func (scenario *scenario) requireAnswer(call *startedCall, timeout time.Duration) *pb.Response {
	scenario.t.Helper()
	require.True(scenario.t, scenario.endsWithin(call, timeout))
	require.Nil(scenario.t, call.response.Error)
	return call.response
}

func newCrossShardPut(value string) *pb.Request {
	return &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{
		{Key: makeKey(homeKeyIndex), Value: []byte(value + " at home")}, {Key: makeKey(participantKeyIndex), Value: []byte(value)},
	}}}
}

func newLatestGet(keyIndex int) *pb.Request {
	return &pb.Request{Get: &pb.GetRequest{Key: makeKey(keyIndex)}}
}

func isFloorRequest(channel transport.Channel, payload []byte) bool {
	const kindRequest, floorMethodID = 1, 11
	return channel == transport.ChannelRPC && payload[0] == kindRequest && payload[1] == floorMethodID
}

// dropOrders drops the Order commands, and the floor requests to the machines in unpolled.
func (scenario commitScenario) dropOrders(unpolled ...*machine) (remove func()) {
	return scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
		return 0, decodeShardRequest(channel, payload).GetCommand().GetOrder() != nil ||
			isFloorRequest(channel, payload) && slices.Contains(unpolled, scenario.findMachine(to))
	})
}

// delayResponses delays the answers to the calls that target makes to other nodes.
func (scenario commitScenario) delayResponses(target *machine, delay time.Duration) (remove func()) {
	const kindRequest = 1
	return scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
		if to == target.id && channel == transport.ChannelRPC && payload[0] != kindRequest {
			return delay, false
		}
		return 0, false
	})
}

func (scenario commitScenario) waitForPart() {
	hasPart := func() bool { return len(scenario.participant.findReplica(participantShard).GetState().Prepared) > 0 }
	require.True(scenario.t, scenario.runUntil(hasPart, time.Second))
}

func setLogsStalled(isStalled bool, machines ...*machine) {
	for _, machine := range machines {
		machine.process.SetStalled(env.TaskLog, isStalled)
	}
}

// separateClocks makes the participant's leader and one of its followers ignore the timestamps of the home leader.
func (scenario commitScenario) separateClocks() {
	for index, sign := range []time.Duration{0, 1, -1, -1, 1} {
		scenario.machines[index].setClockOffset(sign * maxClockOffset * 9 / 10)
	}
	scenario.runFor(2 * time.Second)
}

func TestCrossShardWriteTakesTwoLogRounds(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, _ []byte) (time.Duration, bool) {
			if channel == transport.ChannelReplica {
				return 5 * time.Millisecond, false
			}
			return 0, false
		})
		measureMedian := func(request *pb.Request) time.Duration {
			var latencies []time.Duration
			for range 21 {
				startTime := scenario.getTime()
				scenario.requireAnswer(scenario.startCall(scenario.home, request), time.Second)
				latencies = append(latencies, scenario.getTime()-startTime)
				scenario.runFor(70 * time.Millisecond)
			}
			slices.Sort(latencies)
			return latencies[len(latencies)/2]
		}
		round := measureMedian(&pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(homeKeyIndex)}}}})
		require.Less(scenario.t, measureMedian(newCrossShardPut("value")), round*5/2)
	})
}

// The stall begins at each step of the commit in turn. A participant's read waits only for a write that has been decided.
func TestReadsPassAPreparedWriteWhileAllDisksStall(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		var undecidedCount, decidedCount int
		for _, machine := range scenario.machines {
			machine.setSyncDuration(4 * time.Millisecond)
		}
		for delay := time.Duration(0); delay < 20*time.Millisecond; delay += 500 * time.Microsecond {
			write := scenario.startCall(scenario.home, newCrossShardPut(delay.String()))
			scenario.runFor(delay)
			setLogsStalled(true, scenario.machines...)
			scenario.runFor(20 * time.Millisecond)
			// Every read waits for a committed entry that its leader has not synced, whatever the entry holds.
			home, participant := scenario.home.findReplica(firstShard).Inspect(), scenario.participant.findReplica(participantShard).Inspect()
			if home.CommitIndex == home.Applied.AppliedIndex && participant.CommitIndex == participant.Applied.AppliedIndex {
				row := scenario.requireAnswer(scenario.startCall(scenario.home, newLatestGet(homeKeyIndex)), 10*time.Millisecond).Get.Row
				require.Equal(scenario.t, write.response != nil, string(row.GetValue()) == delay.String()+" at home")
				if pending := home.Applied.Pending; len(pending) > 0 && pending[0].IsDecided() {
					decidedCount++
				} else {
					undecidedCount += len(participant.Applied.Prepared)
					scenario.requireAnswer(scenario.startCall(scenario.participant, newLatestGet(participantKeyIndex)), 15*time.Millisecond)
				}
			}
			setLogsStalled(false, scenario.machines...)
			scenario.requireAnswer(write, time.Second)
			scenario.runFor(500 * time.Millisecond)
		}
		require.Positive(scenario.t, undecidedCount)
		require.Positive(scenario.t, decidedCount)
	})
}

// The participant never logs the commit, so only its voters' floors order the later calls.
func TestCallsAfterAnAnswerAreOrderedByFloors(t *testing.T) {
	for name, injectFault := range map[string]func(commitScenario){
		"no fault":   func(commitScenario) {},
		"new leader": func(scenario commitScenario) { scenario.transferLeader(participantShard, scenario.machines[3]) },
		"restarts": func(scenario commitScenario) {
			for _, machine := range scenario.machines {
				machine.kill(time.Millisecond)
			}
			scenario.runFor(100 * time.Millisecond)
		},
	} {
		for call, findTimestamp := range map[string]func(commitScenario) uint64{
			"same key": func(scenario commitScenario) uint64 {
				return scenario.servePut(scenario.participant, participantKeyIndex)
			},
			"other key": func(scenario commitScenario) uint64 {
				return scenario.servePut(scenario.participant, participantKeyIndex-1)
			},
			"cutoff": func(scenario commitScenario) uint64 {
				cutoff := &pb.GetTimestampRequest{Spans: []*pb.Span{makeKeySpan(9, 10)}, CutoffTimeoutNanoseconds: uint64(5 * time.Second)}
				return scenario.serveOnGateway(scenario.participant, &pb.Request{GetTimestamp: cutoff}).GetTimestamp.GetTimestamp() + 1
			},
		} {
			t.Run(name+", "+call, func(t *testing.T) {
				runCommitScenario(t, func(scenario commitScenario) {
					scenario.separateClocks()
					scenario.dropOrders()
					commit := scenario.requireAnswer(scenario.startCall(scenario.home, newCrossShardPut("value")), time.Second).Write.CommitTimestamp
					injectFault(scenario)
					require.Greater(scenario.t, findTimestamp(scenario), commit)
				})
			})
		}
	}
}

func TestCommitIsHiddenUntilAQuorumWithTheLeaderHasItsFloor(t *testing.T) {
	for name, injectFault := range map[string]func(commitScenario){
		"leader is not polled": func(scenario commitScenario) { scenario.dropOrders(scenario.participant) },
		"followers are not polled": func(scenario commitScenario) {
			scenario.dropOrders(scenario.machines[0], scenario.machines[3], scenario.machines[4])
		},
		"floor is not durable": func(scenario commitScenario) {
			scenario.dropOrders(scenario.machines[0], scenario.machines[4])
			setLogsStalled(true, scenario.participant)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(scenario commitScenario) {
				scenario.separateClocks()
				write := scenario.startCall(scenario.home, newCrossShardPut("value"))
				scenario.waitForPart()
				injectFault(scenario)
				require.False(scenario.t, scenario.endsWithin(write, 100*time.Millisecond))
				require.True(scenario.t, scenario.home.findReplica(firstShard).GetState().Pending[0].IsDecided())
				require.False(scenario.t, scenario.endsWithin(scenario.startCall(scenario.home, newLatestGet(homeKeyIndex)), 50*time.Millisecond))
			})
		})
	}
}

func TestUndecidedWriteCommitsAboveAReadThatPassedIt(t *testing.T) {
	for _, name := range []string{"same leader", "new leader"} {
		t.Run(name, func(t *testing.T) {
			runCommitScenario(t, func(scenario commitScenario) {
				t, request := scenario.t, newCrossShardPut("value")
				if name == "new leader" { // A purge reserves no residue, which would also raise its timestamp.
					request.Write = &pb.WriteRequest{RangeDeletes: listAllSpans(), Cutoff: scenario.servePut(scenario.home, 0)}
				}
				removeDelay := scenario.delayResponses(scenario.home, 400*time.Millisecond)
				write := scenario.startCall(scenario.machines[4], request)
				scenario.waitForPart()
				ahead := scenario.moveShardAhead(scenario.participant, participantKeyIndex-1, time.Minute)
				read := scenario.requireAnswer(scenario.startCall(scenario.participant, newLatestGet(participantKeyIndex)), 20*time.Millisecond)
				require.GreaterOrEqual(t, read.Get.ReadTimestamp, uint64(ahead))
				removeDelay()
				if name == "new leader" {
					scenario.transferLeader(firstShard, scenario.machines[3])
				}
				require.Greater(t, scenario.requireAnswer(write, 5*time.Second).Write.CommitTimestamp, read.Get.ReadTimestamp)
			})
		})
	}
}

func TestLatestReadDoesNotReuseAnEarlierReadsQuery(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		removeDrop, removeDelay := scenario.dropOrders(), scenario.delayResponses(scenario.home, 100*time.Millisecond)
		write := scenario.startCall(scenario.home, newCrossShardPut("value"))
		scenario.waitForPart()
		get := newLatestGet(participantKeyIndex)
		require.Nil(scenario.t, scenario.requireAnswer(scenario.startCall(scenario.participant, get), 20*time.Millisecond).Get.Row)
		removeDelay()
		scenario.requireAnswer(write, time.Second)
		read := scenario.startCall(scenario.participant, get)
		scenario.runFor(100 * time.Millisecond)
		removeDrop()
		require.NotNil(scenario.t, scenario.requireAnswer(read, 20*time.Second).Get.Row)
	})
}

func TestReadWaitsForADecisionThatIsStampedBelowIt(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		removeDelay := scenario.delayResponses(scenario.home, 50*time.Millisecond)
		scenario.startCall(scenario.home, newCrossShardPut("value"))
		scenario.waitForPart()
		scenario.moveShardAhead(scenario.participant, participantKeyIndex-1, time.Minute)
		removeDelay()
		scenario.runFor(20 * time.Millisecond)
		setLogsStalled(true, scenario.machines...)
		scenario.runFor(50 * time.Millisecond)
		read := scenario.startCall(scenario.participant, newLatestGet(participantKeyIndex))
		scenario.runFor(20 * time.Millisecond)
		setLogsStalled(false, scenario.machines...)
		require.NotNil(scenario.t, scenario.requireAnswer(read, time.Second).Get.Row)
	})
}

func TestPartOutlastsASlowEntryOfItsHomeShard(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		scenario.requireAnswer(scenario.startCall(scenario.home, newLatestGet(0)), time.Second) // Later reads need no message of the shard.
		scenario.dropShardMessages(firstShard)
		write, get := scenario.startCall(scenario.home, newCrossShardPut("value")), newLatestGet(participantKeyIndex)
		scenario.waitForPart()
		require.Nil(scenario.t, scenario.requireAnswer(scenario.startCall(scenario.participant, get), 20*time.Millisecond).Get.Row)
		scenario.world.SetFilter(nil)
		scenario.requireAnswer(write, 5*time.Second)
		require.NotNil(scenario.t, scenario.requireAnswer(scenario.startCall(scenario.participant, get), time.Second).Get.Row)
	})
}

// leaveOrphanedPart makes the participant prepare a write that the home shard loses, and returns that write.
func (scenario commitScenario) leaveOrphanedPart() *pb.Request {
	request := newCrossShardPut("first")
	request.Write.Id = &pb.RequestId{ClientId: 7, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}
	scenario.dropShardMessages(firstShard)
	scenario.startCall(scenario.home, request)
	scenario.waitForPart()
	scenario.home.kill(forever)
	scenario.runFor(10 * time.Millisecond)
	scenario.world.SetFilter(nil)
	scenario.servePut(scenario.machines[3], 0)
	scenario.transferLeader(firstShard, scenario.machines[3])
	require.Empty(scenario.t, scenario.machines[3].findReplica(firstShard).GetState().Pending)
	require.Len(scenario.t, scenario.participant.findReplica(participantShard).GetState().Prepared, 1)
	return request
}

func TestLateDiscardKeepsThePartOfARetry(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		request := scenario.leaveOrphanedPart()
		removeDrop, removeDelay := scenario.dropOrders(), scenario.delayResponses(scenario.participant, 200*time.Millisecond)
		scenario.startCall(scenario.participant, newLatestGet(participantKeyIndex)) // It asks for the decision.
		scenario.runFor(20 * time.Millisecond)
		removeDelay()
		retry := scenario.startCall(scenario.machines[3], request)
		scenario.runFor(300 * time.Millisecond)
		removeDrop()
		scenario.requireAnswer(retry, 20*time.Second)
		require.NotNil(scenario.t, scenario.serveOnGateway(scenario.participant, newLatestGet(participantKeyIndex)).Get.GetRow())
	})
}

func TestOrphanedPartDoesNotJoinAnotherWriteWithItsID(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		other := newCrossShardPut("second")
		other.Write.Id = scenario.leaveOrphanedPart().Write.Id
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveOnGateway(scenario.machines[3], other).Error.GetCode())
		read := scenario.startCall(scenario.participant, newLatestGet(participantKeyIndex))
		require.Nil(scenario.t, scenario.requireAnswer(read, time.Second).Get.Row)
	})
}
