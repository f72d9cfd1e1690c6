package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/store"
)

// trySessionGet makes one attempt on the replica of target.
func (scenario *scenario) trySessionGet(caller *client, target *machine, keyIndex int, minTimestamp uint64) (response *pb.Response) {
	request := &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(keyIndex), Session: &pb.SessionRead{MinTimestamp: minTimestamp}}}
	_ = scenario.waitForCall(func(done func(*pb.Error)) {
		caller.sendAttempt(target, request, func(received *pb.Response) {
			response = received
			done(nil)
		})
	})
	return response
}

func (scenario *scenario) newSessionUserClient() *client {
	created := scenario.newClient(true, time.Minute)
	created.user = &user{name: "chat", usesSession: true, values: map[checker.ValueHash]bool{}}
	require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], created.user.grantRole))
	return created
}

func TestEachReplicaAnswersASessionReadWithoutItsPeers(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		scenario.runFor(10 * time.Second) // The shard is idle.
		scenario.dropShardMessages(firstShard)
		for _, voter := range voters {
			require.Equal(t, scenario.getLastCommit(), scenario.trySessionGet(scenario.client, voter, 1, scenario.getLastCommit()).Get.GetRow().GetTimestamp())
		}
		scenario.runFor(3 * time.Second)
		for _, follower := range voters[1:] {
			require.ErrorContains(t, scenario.trySessionGet(scenario.client, follower, 1, 0).Error, "has not heard from a leader")
		}
	})
}

func TestFollowerFetchesTheSessionsWriteWithoutWaitingForATick(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		for round := range 20 {
			write := scenario.makePut(1)
			if round >= 10 { // The write crosses shards, and each of them is its home in turn.
				write.Mutations, write.HomePosition = append(write.Mutations, scenario.makePut(9).Mutations...), uint32(1+round%2)
			}
			require.Nil(t, scenario.tryWrite(write))
			startTime := scenario.getTime()
			response := scenario.trySessionGet(scenario.client, scenario.listVoters()[round%5], 1, scenario.getLastCommit())
			require.Equal(t, scenario.getLastCommit(), response.Get.GetRow().GetTimestamp())
			require.Less(t, scenario.getTime()-startTime, 25*time.Millisecond, "round %d", round)
		}
	})
}

func TestIsolatedReplicaNeverAnswersBelowTheTokenAndSoonRefuses(t *testing.T) {
	for name, index := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				scenario.putKey(1, 1)
				isolated := scenario.listVoters()[index]
				scenario.isolateMachines(isolated)
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
					scenario.newClient(false, time.Minute).runWrite(scenario.makePut(1), cutoffFromClient, done)
				}))
				require.NotNil(t, scenario.trySessionGet(scenario.client, isolated, 1, scenario.getLastCommit()).Error)
				scenario.runFor(3 * time.Second)
				require.ErrorContains(t, scenario.trySessionGet(scenario.client, isolated, 1, 0).Error, "has not heard from a leader")
			})
		})
	}
}

func TestFollowersAnswerSessionReadsThroughoutAnElection(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		scenario.runFor(10 * time.Second)
		voters[0].process.Pause()
		defer voters[0].process.Resume()
		for round := range 100 {
			require.Nil(t, scenario.trySessionGet(scenario.client, voters[1+round%4], 1, scenario.getLastCommit()).Error)
			scenario.runFor(10 * time.Millisecond)
		}
	})
}

func TestGatewayHedgesASessionReadPastAPausedLeader(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		scenario.putKey(1, 1)
		scenario.runFor(time.Second)
		leader, startTime := scenario.listVoters()[0], scenario.getTime()
		leader.process.Pause()
		defer leader.process.Resume()
		request := &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), Session: &pb.SessionRead{MinTimestamp: scenario.getLastCommit()}}}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.client.sendAttempt(scenario.machines[founderCount], request, func(response *pb.Response) { done(response.Error) })
		}))
		require.Less(t, scenario.getTime()-startTime, 30*time.Millisecond)
	})
}

func TestRetriedPurgeWithAFailedPreconditionHasItsReadTimestamp(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		purge := &pb.WriteRequest{
			Id:           &pb.RequestId{ClientId: 9, Sequence: 1, Timestamp: scenario.getLastCommit()},
			RangeDeletes: []*pb.Span{makeKeySpan(1, 2)}, Cutoff: scenario.getLastCommit(), Precondition: &pb.Precondition{Key: makeKey(1), IfAbsent: true},
		}
		gateway := scenario.listVoters()[1].node
		failure := scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.client.startCall(&pb.Request{Write: purge}, scenario.getTime()+time.Minute, func(response *pb.Response) { done(response.Error) })
		})
		require.Greater(t, failure.GetReadTimestamp(), scenario.getLastCommit())
		stored := scenario.waitForCall(func(done func(*pb.Error)) { // A retry gets this result if it arrives before the check of the limits.
			gateway.Loop.Post(func() {
				gateway.Coordinator.FindResult(purge, func(result *pb.Response, _ *pb.Error) { done(result.GetError()) })
			})
		})
		require.GreaterOrEqual(t, stored.GetReadTimestamp(), failure.ReadTimestamp)
	})
}

func TestSessionReadRefusesTheTokenOfAnotherCluster(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		request := &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), Session: &pb.SessionRead{ClusterId: clusterID + 1}}}
		failure := scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runRead(request, done) })
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, failure.GetCode())
	})
}

func TestRevocationOfSessionReadsNeedsEveryNodeThatIsNotDestroyed(t *testing.T) {
	for _, remedy := range []string{"return", "destroy"} {
		t.Run(remedy, func(t *testing.T) {
			runScenario(t, addSixthMachine, func(scenario *scenario) {
				chat, other, voters := scenario.newSessionUserClient(), scenario.newUserClient(), scenario.listVoters()
				gateway, silent := voters[0], voters[1]
				require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, scenario.trySessionGet(other, silent, 1, 0).Error.GetCode())
				require.Nil(t, scenario.trySessionGet(chat, silent, 1, 0).Error)
				scenario.isolateMachines(silent)
				require.Nil(t, scenario.runOnGate(gateway, other.user.revokeRole))
				require.ErrorContains(t, scenario.runOnGate(gateway, chat.user.revokeRole), "needs every node")
				scenario.runFor(time.Minute)
				require.ErrorContains(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles), "needs every node")
				if remedy == "destroy" {
					silent.powerOff(time.Millisecond)
					scenario.damaged[silent.id] = true
					silent.replaceDisk()
				}
				scenario.world.Heal()
				scenario.runFor(5 * time.Second)
				require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
				for _, running := range scenario.listRunning() {
					require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, scenario.trySessionGet(chat, running, 1, 0).Error.GetCode())
				}
				scenario.isolateMachines(voters[2])
				scenario.runFor(5 * time.Second)
				require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles), "the confirmed revocation still needs every node")
			})
		})
	}
}

func TestSessionReadInProgressObeysARevocation(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		chat, voters := scenario.newSessionUserClient(), scenario.listVoters()
		target, request := voters[1], &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(1), Session: &pb.SessionRead{}}}
		var recheck func() *pb.Error
		require.Nil(t, scenario.runOnGate(target, func(gate *access.Gate, done func(*pb.Error)) {
			gate.AuthorizeLocal(chat.user.name, request, func(guard store.Guard, failure *pb.Error) {
				recheck = func() *pb.Error { return guard(nil, nil) } // The replica has not logged the revocation.
				done(failure)
			})
		}))
		require.Nil(t, recheck())
		require.Nil(t, scenario.runOnGate(voters[0], chat.user.revokeRole))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, recheck().GetCode())
	})
}
