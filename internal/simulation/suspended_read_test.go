package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

func listLatestReads() map[string]*pb.Request {
	return map[string]*pb.Request{
		"scan": newFullScan(0), "multi-get": {MultiGet: &pb.MultiGetRequest{Keys: [][]byte{makeKey(1), makeKey(2), makeKey(9)}}},
	}
}

func newEmptyPut(keyIndex int) *pb.Request {
	return &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(keyIndex)}}}}
}

// The first leader is fenced, and the second one only fenceDelay later. The longer delay outlasts the first suspensions.
func TestReadThatSuspendsCommitsHasTheEarlierPutIfItHasTheLaterOne(t *testing.T) {
	for name, read := range listLatestReads() {
		for _, fenceDelay := range []time.Duration{25 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", fenceDelay), func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, gateway *machine) {
					t, firstLeader, secondLeader := scenario.t, scenario.machines[1], scenario.machines[2]
					var isChecking, isSuspending, isFencing bool
					scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
						switch request := decodeShardRequest(channel, payload); {
						case request.GetCheckUnchanged() != nil:
							isChecking = true
							return 20 * time.Millisecond, false
						case request.GetSuspensionStep().GetKind() == coordinatorpb.SuspensionStep_KIND_COORDINATE:
							isSuspending = true
							return 20 * time.Millisecond, false
						case request.GetSuspensionStep().GetKind() == coordinatorpb.SuspensionStep_KIND_FENCE && to == secondLeader.id:
							isFencing = true
							return fenceDelay, false
						}
						return 0, false
					})
					call := scenario.startCall(gateway, read)
					require.True(t, scenario.runUntil(func() bool { return isChecking }, time.Second))
					scenario.servePut(firstLeader, 2)
					require.True(t, scenario.runUntil(func() bool { return isSuspending }, time.Second))
					scenario.moveShardAhead(firstLeader, 1, time.Minute)
					require.True(t, scenario.runUntil(func() bool { return isFencing }, time.Second))
					scenario.runFor(2 * time.Millisecond)
					earlierCommit := scenario.servePut(firstLeader, 1)
					laterCommit := scenario.servePut(secondLeader, 9)
					timestamp := scenario.requireAnswer(call, 10*time.Second).Scan.ReadTimestamp
					require.False(t, laterCommit <= timestamp && timestamp < earlierCommit)
				})
			})
		}
	}
}

// startPuts sends a put every millisecond until stop runs, which returns the longest latency.
func (scenario *scenario) startPuts(leader *machine, keyIndex int) (stop func() time.Duration) {
	var isStopped bool
	var longest time.Duration
	var sendPut func()
	sendPut = func() {
		startTime := scenario.getTime()
		leader.process.Post(func() {
			leader.node.Serve(newEmptyPut(keyIndex), func(response *pb.Response) {
				require.Nil(scenario.t, response.Error)
				longest = max(longest, scenario.getTime()-startTime)
			})
		})
		if !isStopped {
			scenario.world.Schedule(time.Millisecond, sendPut)
		}
	}
	sendPut()
	return func() time.Duration {
		isStopped = true
		scenario.runFor(replica.MaxSuspensionTimeout)
		return longest
	}
}

func TestOverlappingReadsOfBusyKeysStarveNeitherReadsNorWrites(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			scenario := startTwoShardScenario(t, 1)
			secondLeader := scenario.machines[2]
			scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
				if to == secondLeader.id && decodeShardRequest(channel, payload) != nil {
					return delay, false
				}
				return 0, false
			})
			stopFirst, stopSecond := scenario.startPuts(scenario.machines[1], 1), scenario.startPuts(secondLeader, 9)
			var calls []*startedCall
			for index := range 200 {
				gateway := scenario.machines[3+index%2]
				calls = append(calls, scenario.startCall(gateway, newFullScan(0)), scenario.startCall(gateway, listLatestReads()["multi-get"]))
				scenario.runFor(time.Millisecond)
			}
			for _, call := range calls {
				scenario.requireAnswer(call, 5*time.Second)
			}
			require.NotZero(t, scenario.machines[3].node.Coordinator.GetStats().SuspendingReadCount)
			longest := max(stopFirst(), stopSecond())
			require.Less(t, longest, 50*time.Millisecond+3*delay) // In simulated time. Without reads, the longest put takes about 20 ms.
		})
	}
}

func TestSuspensionOfAStoppedGatewayExpires(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, _ *machine) {
		leader := scenario.machines[1]
		scenario.suspendCommits(leader, firstShard, time.Hour)
		put := scenario.startCall(leader, newEmptyPut(1))
		require.False(scenario.t, scenario.endsWithin(put, replica.MaxSuspensionTimeout/2))
		require.Nil(scenario.t, scenario.serveOnGateway(leader, newLatestGet(1)).Get.Row)
		scenario.requireAnswer(put, replica.MaxSuspensionTimeout)
	})
}

const testSuspensionID = 1

// suspendCommits also fences the suspension at the leader's own timestamp, and returns that.
func (scenario *scenario) suspendCommits(leader *machine, id identity.ShardID, timeout time.Duration) (timestamp hlc.Timestamp) {
	leader.process.Post(func() {
		var failure *pb.Error
		timestamp, failure = leader.findReplica(id).SuspendCommits(testSuspensionID, timeout)
		require.Nil(scenario.t, failure)
		require.Nil(scenario.t, leader.findReplica(id).FenceSuspension(testSuspensionID, timestamp))
	})
	require.True(scenario.t, scenario.runUntil(func() bool { return timestamp != 0 }, time.Second))
	return timestamp
}

func (scenario *scenario) resumeCommits(leader *machine, id identity.ShardID) (failure *pb.Error) {
	isDone := false
	leader.process.Post(func() {
		leader.findReplica(id).ResumeCommits(testSuspensionID, func(result *pb.Error) { failure, isDone = result, true })
	})
	require.True(scenario.t, scenario.runUntil(func() bool { return isDone }, time.Minute))
	return failure
}

func TestSuspensionFailsIfAnotherLeaderCouldCommit(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, leader := scenario.t, scenario.machines[1]
		scenario.servePut(leader, 1)
		scenario.suspendCommits(leader, firstShard, time.Second)
		require.Nil(t, scenario.resumeCommits(leader, firstShard))

		scenario.servePut(leader, 1)
		scenario.suspendCommits(leader, firstShard, time.Hour)
		scenario.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
			return from != leader.id && to != leader.id
		})
		require.NotNil(t, scenario.resumeCommits(leader, firstShard))
		scenario.world.SetFilter(nil)
		scenario.servePut(gateway, 1)
	})
}

func TestSuspensionFailsAfterASplitThatWasLoggedBeforeIt(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, _ *machine) {
		leader := scenario.machines[1]
		local := leader.findReplica(firstShard)
		lastIndex := local.Inspect().LastIndex
		leader.process.Post(func() {
			leader.node.Store.Split(firstShard, [][]byte{makeKey(2)}, []identity.ShardID{100}, func(*pb.Error) {})
		})
		require.True(scenario.t, scenario.world.RunUntil(func() bool { return local.Inspect().LastIndex > lastIndex }, time.Second))
		scenario.suspendCommits(leader, firstShard, time.Second)
		scenario.runFor(100 * time.Millisecond)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.resumeCommits(leader, firstShard).GetCode())
	})
}

func TestSuspensionCoversAnAcknowledgedWriteThatIsStillPrepared(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		removeDrop := scenario.dropOrders()
		commit := scenario.requireAnswer(scenario.startCall(scenario.home, newCrossShardPut("value")), time.Second).Write.CommitTimestamp
		require.GreaterOrEqual(scenario.t, uint64(scenario.suspendCommits(scenario.participant, participantShard, time.Millisecond)), commit)
		removeDrop()
	})
}

func TestSuspensionOfAParticipantDelaysTheAnswerOfItsHomeShard(t *testing.T) {
	runCommitScenario(t, func(scenario commitScenario) {
		write := scenario.startCall(scenario.home, newCrossShardPut("value"))
		local := scenario.participant.findReplica(participantShard)
		require.True(scenario.t, scenario.world.RunUntil(func() bool { return len(local.GetState().Prepared) > 0 }, time.Second))
		scenario.suspendCommits(scenario.participant, participantShard, time.Second)
		require.False(scenario.t, scenario.endsWithin(write, 100*time.Millisecond))
		require.Nil(scenario.t, scenario.resumeCommits(scenario.participant, participantShard))
		scenario.requireAnswer(write, 100*time.Millisecond)
	})
}

// The read overlaps a put that stays uncommitted on the second shard, and a later put on the first. A get that follows the later put
// and lacks the uncommitted one shows that the latter takes effect second.
func TestLatestReadAgreesWithAGetOnTheOrderOfTwoPuts(t *testing.T) {
	for name, read := range listLatestReads() {
		for _, isBusy := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isBusy), func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, gateway *machine) {
					t, firstLeader, secondLeader := scenario.t, scenario.machines[1], scenario.machines[2]
					scenario.requireAnswer(scenario.startCall(gateway, read), time.Second)
					scenario.requireAnswer(scenario.startCall(secondLeader, newLatestGet(9)), time.Second)
					isChecking := false
					scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
						if isBusy && decodeShardRequest(channel, payload).GetCheckUnchanged() != nil {
							isChecking = true
							return 10 * time.Millisecond, false
						}
						return 0, false
					})
					scenario.dropShardMessages(firstShard + 1)
					uncommitted := scenario.startCall(secondLeader, newEmptyPut(9))
					scenario.runFor(10 * time.Millisecond)
					scenario.servePut(firstLeader, 0)
					call := scenario.startCall(gateway, read)
					if isBusy {
						require.True(t, scenario.runUntil(func() bool { return isChecking }, time.Second))
						scenario.servePut(firstLeader, 2)
					}
					scenario.runFor(30 * time.Millisecond)
					firstCommit := scenario.servePut(firstLeader, 1)
					get := scenario.startCall(secondLeader, newLatestGet(9))
					scenario.runFor(20 * time.Millisecond)
					scenario.world.SetFilter(nil)
					secondCommit := scenario.requireAnswer(uncommitted, 5*time.Second).Write.CommitTimestamp
					timestamp := scenario.requireAnswer(call, 5*time.Second).Scan.ReadTimestamp
					isSecondLater := scenario.requireAnswer(get, 5*time.Second).Get.Row == nil
					require.False(t, isSecondLater && secondCommit <= timestamp && timestamp < firstCommit)
				})
			})
		}
	}
}
