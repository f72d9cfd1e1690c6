package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/transport"
)

// listSealedAndPurged reports for each key whether its row is gone, and whether it refuses a put.
func (scenario *scenario) listSealedAndPurged(gateway *machine, keyIndexes ...int) (effects []bool) {
	for _, index := range keyIndexes {
		effects = append(effects, !scenario.hasRow(gateway, index))
		failure := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(index)}}}).Error
		require.True(scenario.t, failure == nil || failure.Code == pb.ErrorCode_ERROR_CODE_SEALED, "%v", failure)
		effects = append(effects, failure != nil)
	}
	return effects
}

// The node that serves the purge, or the leader of either shard, is killed at each request in turn.
func TestInterruptedSealedPurgeIsWholeOrAbsent(t *testing.T) {
	t.Parallel()
	for _, victimIndex := range []int{4, 1, 2} {
		for _, keys := range [][]int{{1}, {1, 8}} {
			t.Run(fmt.Sprintf("node %d, keys %v", victimIndex+1, keys), func(t *testing.T) {
				t.Parallel()
				for requestCount, isKilled := 1, true; isKilled; requestCount++ {
					scenario := startTwoShardScenario(t, uint64(requestCount))
					gateway, other, remainingCount := scenario.machines[4], scenario.machines[3], requestCount
					for _, index := range keys {
						scenario.servePut(other, index)
					}
					scenario.dropShardRequests(func(*coordinatorpb.ShardRequest) bool {
						remainingCount--
						return remainingCount == 0
					})
					gateway.process.Post(func() {
						scenario.serveWithSteps(gateway.node, scenario.makeSealedPurge("", keys...), func(*pb.Response) {})
					})
					if isKilled = scenario.runUntil(func() bool { return remainingCount <= 0 }, 100*time.Millisecond); isKilled {
						gateway.kill(time.Second)
						if victimIndex != 4 {
							scenario.machines[victimIndex].kill(time.Second)
						}
					}
					scenario.world.SetFilter(nil)
					scenario.runFor(10 * time.Second)
					effects := scenario.listSealedAndPurged(other, keys...)
					require.NotContains(t, effects, !effects[0], "killed at request %d", requestCount)
					require.True(t, isKilled || effects[0])
					require.NoError(t, scenario.finish().Err)
				}
			})
		}
	}
}

func TestSealedPurgeThatAShardRefusesChangesNothing(t *testing.T) {
	for _, unsealedIndex := range []int{1, 8} { // The fence is stale on the home shard, and then on a participant.
		t.Run(fmt.Sprint(unsealedIndex), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				scenario.servePut(gateway, 1)
				scenario.servePut(gateway, 8)
				write := scenario.makeSealedPurge("job", 1, 8)
				write.Purge.Fence = scenario.issueFence(gateway, write.RangeDeletes...)
				scenario.requireSealChange(makeKeySpan(unsealedIndex, unsealedIndex+1), true)
				require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, scenario.serveWrite(gateway, write).Error.GetCode())
				require.NotContains(scenario.t, scenario.listSealedAndPurged(gateway, 1, 8), true)
				scenario.requireFreeName(gateway, scenario.makePurge("job", 1), 1)
			})
		})
	}
}

func TestUndecidedSealedPurgeHoldsBackPutsAndRemovals(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, isPrepared := scenario.t, false
		defer scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if decodeShardRequest(channel, payload).GetCheckPreparedPuts() == nil {
				return 0, false
			}
			isPrepared = true
			return 400 * time.Millisecond, false
		})()
		var purged, put *pb.Response
		gateway.process.Post(func() {
			scenario.serveWithSteps(gateway.node, scenario.makeSealedPurge("", 1, 7, 8), func(response *pb.Response) { purged = response })
		})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		gateway.process.Post(func() {
			write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(7)}}}
			scenario.serveWithSteps(gateway.node, write, func(response *pb.Response) { put = response })
		})
		isRemoved := false
		scenario.changeSeal(makeKeySpan(8, 9), true, 2*time.Second, func(failure *pb.Error) { isRemoved = failure == nil })
		scenario.runFor(200 * time.Millisecond)
		require.True(t, put == nil && !isRemoved)
		require.True(t, scenario.runUntil(func() bool { return purged != nil && put != nil && isRemoved }, time.Minute))
		require.Nil(t, purged.Error)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, put.Error.GetCode())
		scenario.servePut(gateway, 8)
	})
}

func TestPutThatWaitsForASealedPurgeIsNotLogged(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, isPrepared := scenario.t, false
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			isPrepared = isPrepared || request.CheckPreparedPuts != nil
			return request.CheckPreparedPuts != nil
		})
		gateway.process.Post(func() {
			scenario.serveWithSteps(gateway.node, scenario.makeSealedPurge("", 1, 8), func(*pb.Response) {})
		})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		put, isAnswered := scenario.makePut(8), false
		scenario.client.runWrite(put, cutoffFromClient, func(*pb.Error) { isAnswered = true })
		scenario.runFor(time.Second)
		require.False(t, isAnswered)
		require.Zero(t, scenario.countNodesWithValue(put))
		require.True(t, scenario.runUntil(func() bool { return isAnswered }, time.Minute))
		scenario.world.SetFilter(nil)
	})
}

func TestChildOfASplitHoldsBackThePutsOfAnUndecidedSealedPurge(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, isPrepared := scenario.t, false
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			isPrepared = isPrepared || request.CheckPreparedPuts != nil
			return request.CheckPreparedPuts != nil
		})
		gateway.process.Post(func() {
			scenario.serveWithSteps(gateway.node, scenario.makeSealedPurge("", 1, 8), func(*pb.Response) {})
		})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(8), done) })
		}))
		var put *pb.Response
		gateway.process.Post(func() {
			write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(8)}}}
			scenario.serveWithSteps(gateway.node, write, func(response *pb.Response) { put = response })
		})
		scenario.servePut(gateway, 9)
		scenario.runFor(500 * time.Millisecond)
		require.Nil(t, put)
		require.True(t, scenario.runUntil(func() bool { return put != nil }, time.Minute))
		require.Nil(t, put.Error, "the purge has timed out and aborted")
	})
}

// The home leader is paused after every shard has prepared, or after it has logged the decision.
func TestPausedHomeLeaderOfASealedPurgeReversesNoLaterCall(t *testing.T) {
	for step, isLast := range map[string]func(*coordinatorpb.ShardRequest) bool{
		"before Decide": func(request *coordinatorpb.ShardRequest) bool { return request.CheckPreparedPuts != nil },
		"after Decide":  func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetOrder() != nil },
	} {
		t.Run(step, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, home, write := scenario.t, scenario.machines[1], scenario.makeSealedPurge("", 1, 2, 8, 9)
				for _, index := range []int{1, 2, 8, 9} {
					scenario.servePut(gateway, index)
				}
				write.Purge.Fence = scenario.issueFence(gateway, write.RangeDeletes...)
				scenario.pauseAtRequest(home, isLast, func(home *node.Node) { scenario.serveWithSteps(home, write, func(*pb.Response) {}) })
				scenario.requireSealChange(makeKeySpan(2, 9), true)
				scenario.servePut(gateway, 2)
				scenario.servePut(gateway, 8)
				home.process.Resume()
				scenario.runFor(10 * time.Second)
				require.NotContains(t, scenario.listSealedAndPurged(gateway, 2, 8), true)
				effects := scenario.listSealedAndPurged(gateway, 1, 9)
				require.NotContains(t, effects, !effects[0])
				require.True(t, effects[0] || step == "before Decide")
			})
		})
	}
}

// listSealed reports for each key whether it refuses a put.
func (scenario *scenario) listSealed(gateway *machine, keyIndexes ...int) (isSealed []bool) {
	for _, index := range keyIndexes {
		isSealed = append(isSealed, scenario.listSealedAndPurged(gateway, index)[1])
	}
	return isSealed
}

func (scenario *scenario) serveSealChange(gateway *machine, request *pb.SealRequest, isRemoval bool) *pb.Error {
	_, failure := callPurges(scenario, gateway, func(_ *purge.Service, done func(*pb.SealResponse, *pb.Error)) {
		changeSealWithFence(gateway.node, "", request, isRemoval, done)
	})
	return failure
}

// The node that serves the call is killed at each request in turn, alone or with the leader of either shard.
func TestInterruptedChangeOfSealsIsWholeOrAbsent(t *testing.T) {
	t.Parallel()
	for _, victimIndex := range []int{4, 1, 2} {
		for _, isRemoval := range []bool{false, true} {
			t.Run(fmt.Sprintf("node %d, isRemoval=%t", victimIndex+1, isRemoval), func(t *testing.T) {
				t.Parallel()
				for requestCount, isKilled := 1, true; isKilled; requestCount++ {
					scenario := startTwoShardScenario(t, uint64(requestCount))
					gateway, other, remainingCount, span := scenario.machines[4], scenario.machines[3], requestCount, makeKeySpan(1, 9)
					scenario.requireSealChange(span, !isRemoval)
					request := &pb.SealRequest{Span: span, Fence: scenario.issueFence(gateway, span)}
					scenario.dropShardRequests(func(*coordinatorpb.ShardRequest) bool {
						remainingCount--
						return remainingCount == 0
					})
					gateway.process.Post(func() {
						changeSealWithFence(gateway.node, "", request, isRemoval, func(*pb.SealResponse, *pb.Error) {})
					})
					if isKilled = scenario.runUntil(func() bool { return remainingCount <= 0 }, 100*time.Millisecond); isKilled {
						gateway.kill(time.Second)
						if victimIndex != 4 {
							scenario.machines[victimIndex].kill(time.Second)
						}
					}
					scenario.world.SetFilter(nil)
					scenario.runFor(10 * time.Second)
					isSealed := scenario.listSealed(other, 1, 8)
					require.Equal(t, isSealed[0], isSealed[1], "killed at request %d", requestCount)
					require.True(t, isKilled || isSealed[0] != isRemoval)
					scenario.requireSealChange(span, true) // The history lacks the interrupted call.
					require.NoError(t, scenario.finish().Err)
				}
			})
		}
	}
}

func TestChangeOfSealsThatAShardRefusesChangesNothing(t *testing.T) {
	for _, isRemoval := range []bool{false, true} {
		for _, keys := range [][2]int{{1, 8}, {8, 1}} { // The fence is stale on the home shard, and then on a participant.
			t.Run(fmt.Sprint(isRemoval, keys), func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, gateway *machine) {
					request := scenario.newSealRequest(makeKeySpan(1, 9))
					scenario.requireSealChange(request.Span, !isRemoval)
					request.Fence = scenario.issueFence(gateway, request.Span)
					scenario.requireSealChange(makeKeySpan(keys[0], keys[0]+1), !isRemoval)
					require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, scenario.serveSealChange(gateway, request, isRemoval).GetCode())
					require.Equal(scenario.t, []bool{isRemoval, isRemoval}, scenario.listSealed(gateway, 1, 8))

					request.Fence = scenario.issueFence(gateway, request.Span)
					require.Nil(scenario.t, scenario.serveSealChange(gateway, request, isRemoval))
					require.Equal(scenario.t, []bool{!isRemoval, !isRemoval}, scenario.listSealed(gateway, 1, 8))

					// The call has committed, so even a new fence does not apply it again.
					scenario.requireSealChange(request.Span, !isRemoval)
					request.Fence = scenario.issueFence(gateway, request.Span)
					require.Nil(scenario.t, scenario.serveSealChange(gateway, request, isRemoval))
					require.Equal(scenario.t, []bool{isRemoval, isRemoval}, scenario.listSealed(gateway, 1, 8))
				})
			})
		}
	}
}

// The change is resolved on its home shard, and only prepared on the other.
func TestHalfResolvedChangeOfSealsIsNotVisible(t *testing.T) {
	for _, isRemoval := range []bool{false, true} {
		t.Run(fmt.Sprint("isRemoval=", isRemoval), func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.keyCount = 3, 12 })
			for index := range 3 {
				scenario.transferLeader(firstShard+identity.ShardID(index), scenario.machines[index])
			}
			gateway, span, isDecided := scenario.machines[4], makeKeySpan(0, 12), false
			scenario.requireSealChange(span, !isRemoval)
			scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
				isResolve := request.Command.GetResolve().GetCommitTimestamp() != 0
				isDecided = isDecided || isResolve
				return isResolve
			})
			scenario.runSealCall(sealCall{span: span, isRemoval: isRemoval, attemptTimeout: 10 * time.Second}, func(*pb.Error) {})
			require.True(t, scenario.runUntil(func() bool { return isDecided }, time.Second))
			require.Equal(t, []bool{!isRemoval}, scenario.listSealed(gateway, 0))
			scenario.world.Schedule(500*time.Millisecond, func() { scenario.world.SetFilter(nil) })
			require.Equal(t, []bool{!isRemoval}, scenario.listSealed(gateway, 11))
			require.NoError(t, scenario.finish().Err)
		})
	}
}

// The calls have different home shards, and share two shards.
func TestOppositeChangesOfSealsHaveOneOrder(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount, parameters.keyCount = 3, 12 })
	for trial := range 100 {
		activeCount := 2
		for index, span := range []*pb.Span{makeKeySpan(0, 12), makeKeySpan(5, 12)} {
			scenario.world.Schedule(drawDuration(scenario.random, time.Microsecond, 5*time.Millisecond), func() {
				call := sealCall{span: span, isRemoval: (trial+index)%2 == 0, attemptTimeout: time.Second}
				scenario.runSealCall(call, func(failure *pb.Error) {
					require.Nil(t, failure)
					activeCount--
				})
			})
		}
		require.True(t, scenario.runUntil(func() bool { return activeCount == 0 }, time.Minute))
		isSealed := scenario.listSealed(scenario.machines[4], 5, 11)
		require.Equal(t, isSealed[0], isSealed[1], "trial %d", trial)
	}
	require.NoError(t, scenario.finish().Err)
}
