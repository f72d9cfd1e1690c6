package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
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
						gateway.node.Serve(&pb.Request{Write: scenario.makeSealedPurge("", keys...)}, func(*pb.Response) {})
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
			gateway.node.Serve(&pb.Request{Write: scenario.makeSealedPurge("", 1, 7, 8)}, func(response *pb.Response) { purged = response })
		})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		gateway.process.Post(func() {
			write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(7)}}}
			gateway.node.Serve(&pb.Request{Write: write}, func(response *pb.Response) { put = response })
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
			gateway.node.Serve(&pb.Request{Write: scenario.makeSealedPurge("", 1, 8)}, func(*pb.Response) {})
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
			gateway.node.Serve(&pb.Request{Write: scenario.makeSealedPurge("", 1, 8)}, func(*pb.Response) {})
		})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(8), done) })
		}))
		var put *pb.Response
		gateway.process.Post(func() {
			write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(8)}}}
			gateway.node.Serve(&pb.Request{Write: write}, func(response *pb.Response) { put = response })
		})
		scenario.servePut(gateway, 9)
		scenario.runFor(500 * time.Millisecond)
		require.Nil(t, put)
		require.True(t, scenario.runUntil(func() bool { return put != nil }, time.Minute))
		require.Nil(t, put.Error, "the purge has timed out and aborted")
	})
}

func TestInterruptedChangeOfSealsIsWholeOrAbsent(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.servePut(gateway, 1)
		scenario.servePut(gateway, 8)
		sealsSecondShard := func(request *coordinatorpb.ShardRequest) bool {
			return changesSeals(request) && request.ShardId != uint64(firstShard)
		}
		scenario.pauseAtRequest(gateway, sealsSecondShard, func(gateway *node.Node) {
			gateway.Purges.ChangeSeal("", scenario.newSealRequest(makeKeySpan(1, 9)), false, func(*pb.SealResponse, *pb.Error) {})
		})
		gateway.kill(time.Millisecond)
		scenario.runFor(10 * time.Second)
		assert.Equal(knownbug.ExpectFailure(scenario.t, "known-partial-seal"),
			scenario.listSealedAndPurged(gateway, 1), scenario.listSealedAndPurged(gateway, 8))
	})
}
