package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// runNamedScenario gives script two shards, and a gateway that leads neither them nor the directory.
// The script's requests are not in the history, so it checks their results itself.
func runNamedScenario(t *testing.T, script func(scenario *scenario, gateway *machine)) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			scenario := startTwoShardScenario(t, seed)
			script(scenario, scenario.machines[4])
			require.NoError(t, scenario.finish().Err)
		})
	}
}

// startTwoShardScenario returns a cluster whose first three nodes lead the directory and two shards.
func startTwoShardScenario(t *testing.T, seed uint64) *scenario {
	scenario := startScenario(t, seed, func(parameters *parameters) { parameters.shardCount = 2 })
	for index := range 3 {
		scenario.transferLeader(identity.DirectoryShardID+identity.ShardID(index), scenario.machines[index])
	}
	return scenario
}

// dropShardRequests drops the shard requests between nodes for which isDropped holds.
func (scenario *scenario) dropShardRequests(isDropped func(*coordinatorpb.ShardRequest) bool) {
	scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		request := decodeShardRequest(channel, payload)
		return request == nil || !isDropped(request)
	})
}

func (scenario *scenario) serveOnGateway(gateway *machine, request *pb.Request) (response *pb.Response) {
	gateway.process.Post(func() { gateway.node.Serve(proto.CloneOf(request), func(result *pb.Response) { response = result }) })
	require.True(scenario.t, scenario.runUntil(func() bool { return response != nil }, time.Minute))
	return response
}

func (scenario *scenario) serveWrite(gateway *machine, write *pb.WriteRequest) (response *pb.Response) {
	gateway.process.Post(func() { scenario.serveWithSteps(gateway.node, write, func(result *pb.Response) { response = result }) })
	require.True(scenario.t, scenario.runUntil(func() bool { return response != nil }, time.Minute))
	return response
}

func (scenario *scenario) servePut(gateway *machine, keyIndex int) (commit uint64) {
	response := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(keyIndex)}}})
	require.Nil(scenario.t, response.Error)
	return response.Write.CommitTimestamp
}

func (scenario *scenario) hasRow(gateway *machine, keyIndex int) bool {
	response := scenario.serveOnGateway(gateway, &pb.Request{Get: &pb.GetRequest{Key: makeKey(keyIndex)}})
	require.Nil(scenario.t, response.Error)
	return response.Get.Row != nil
}

func (scenario *scenario) previewPurge(gateway *machine, write *pb.WriteRequest) (preview *pb.CheckPurgeResponse, failure *pb.Error) {
	failure = scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			gateway.node.Purges.CheckPurge(write, func(result *pb.CheckPurgeResponse, failure *pb.Error) {
				preview = result
				done(failure)
			})
		})
	})
	return preview, failure
}

// makePurge returns a purge of the given keys with a new request ID. name may be empty.
func (scenario *scenario) makePurge(name string, keyIndexes ...int) *pb.WriteRequest {
	now := hlc.FromTime(scenario.world.GetWallTime())
	write := &pb.WriteRequest{
		Id:    &pb.RequestId{ClientId: scenario.random.Uint64() | 1, Sequence: 1, Timestamp: uint64(now)},
		Purge: &pb.PurgeOptions{Name: name},
	}
	for _, index := range keyIndexes {
		write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(keyspan.FromKey(makeKey(index))))
	}
	return write
}

// interruptAfterClaim ends the gateway's process when it sends write to its home shard.
func (scenario *scenario) interruptAfterClaim(gateway *machine, write *pb.WriteRequest) {
	isSent := false
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
		isNamed := request.Request.GetWrite().GetPurge().GetName() != ""
		isSent = isSent || isNamed
		return isNamed
	})
	gateway.process.Post(func() { scenario.serveWithSteps(gateway.node, write, func(*pb.Response) {}) })
	require.True(scenario.t, scenario.runUntil(func() bool { return isSent }, time.Second))
	gateway.kill(time.Millisecond)
	scenario.runFor(2 * time.Second)
	scenario.world.SetFilter(nil)
}

func (scenario *scenario) limitPurgesToOneShard(gateway *machine) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			change := &pb.ChangePurgeSettingsRequest{MaxShardCount: 1}
			gateway.node.Purges.ChangeSettings(change, "", func(_ *pb.PurgeSettings, failure *pb.Error) { done(failure) })
		})
	}))
	scenario.runFor(2 * time.Second)
}

func TestInterruptedRunKeepsItsCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, first := scenario.t, scenario.makePurge("job", 1, 2)
		first.Cutoff, first.Purge.CutoffArgument = scenario.servePut(gateway, 1), "1s"
		scenario.interruptAfterClaim(gateway, first)
		later := scenario.servePut(gateway, 2)

		lower, higher, other := scenario.makePurge("job", 1, 2), scenario.makePurge("job", 1, 2), scenario.makePurge("job", 1, 2)
		lower.Cutoff, higher.Cutoff, other.Cutoff, other.Purge.CutoffArgument = first.Cutoff-1, later, later, "2s"
		for _, refused := range []*pb.WriteRequest{lower, higher, other} {
			_, failure := scenario.previewPurge(gateway, refused)
			require.ErrorContains(t, failure, "choose another name")
			require.ErrorContains(t, scenario.serveWrite(gateway, refused).Error, "choose another name")
		}
		require.True(t, scenario.hasRow(gateway, 1))

		rerun := scenario.makePurge("job", 2, 1)
		rerun.Cutoff, rerun.Purge.CutoffArgument = later, "1s"
		preview, failure := scenario.previewPurge(gateway, rerun)
		require.Nil(t, failure)
		require.True(t, proto.Equal(&pb.CheckPurgeResponse{Cutoff: first.Cutoff, IsInterrupted: true}, preview))
		result := scenario.serveWrite(gateway, rerun).Write
		require.Equal(t, first.Cutoff, result.GetCutoff())
		require.False(t, result.AlreadyRun)
		require.False(t, scenario.hasRow(gateway, 1))
		require.True(t, scenario.hasRow(gateway, 2))
		require.Equal(t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveWrite(gateway, first).Error.GetCode())
	})
}

func TestOnlyARerunNeedsNoCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		rerun := scenario.makePurge("job", 1)
		rerun.Purge.RequiresClaim = true
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT, scenario.serveWrite(gateway, rerun).Error.GetCode())
		scenario.interruptAfterClaim(gateway, scenario.makePurge("job", 1))
		require.Nil(scenario.t, scenario.serveWrite(gateway, rerun).Error)
	})
}

func TestNamedBatchAppliesOnceAfterItsRequestHasExpired(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed without a stored receipt": true, "not sent": false} {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, first, rerun := scenario.t, scenario.makePurge("job", 1), scenario.makePurge("job", 1)
				first.Mutations = []*pb.Mutation{{Key: makeKey(2)}}
				rerun.Mutations = first.Mutations
				first.Id.Timestamp -= uint64(shard.RequestLifetime - time.Second)
				if isCommitted {
					scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
						return request.IsSystem && len(request.Request.GetWrite().GetMutations()) > 1
					})
					require.Nil(t, scenario.serveWrite(gateway, first).Error)
					require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 2)).Error)
				} else {
					scenario.interruptAfterClaim(gateway, first)
				}
				scenario.runFor(2 * time.Second)
				home := scenario.listVoters()[0]
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
					evict := &shardpb.Command{Kind: &shardpb.Command_AdvanceGc{AdvanceGc: &shardpb.AdvanceGC{}}}
					home.process.Post(func() { home.node.Store.Propose(firstShard, evict, func(result shard.Result) { done(result.Error) }) })
				}))
				require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, scenario.serveWrite(gateway, first).Error.GetCode())
				scenario.world.Schedule(time.Second, func() { scenario.world.SetFilter(nil) })
				response := scenario.serveWrite(gateway, rerun)
				require.Nil(t, response.Error)
				require.Equal(t, isCommitted, response.Write.AlreadyRun)
				require.Equal(t, !isCommitted, scenario.hasRow(gateway, 2))
			})
		})
	}
}

func TestConcurrentRunsShareOneWrite(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		const runCount = 16
		runs := &namedRuns{cluster: scenario.cluster, write: scenario.makePurge("job", 1, 9), activeCount: runCount, done: func(*pb.Response) {}}
		for index := range runCount {
			target, write := scenario.machines[index%founderCount], scenario.makePurge("job", 1, 9)
			write.Id, write.Purge.CutoffArgument = nil, pb.DefaultCutoffArgument
			target.process.Post(func() { scenario.serveWithSteps(target.node, write, runs.handleResponse) })
		}
		require.True(scenario.t, scenario.runUntil(func() bool { return runs.activeCount == 0 }, time.Minute))
		require.Nil(scenario.t, runs.failure)
		require.Equal(scenario.t, 1, runs.ownResultCount)

		withPut := scenario.makePurge("job", 1, 9)
		withPut.Mutations = []*pb.Mutation{{Key: makeKey(2)}}
		for _, other := range []*pb.WriteRequest{scenario.makePurge("job", 1), withPut} {
			require.ErrorContains(scenario.t, scenario.serveWrite(gateway, other).Error, "other spans or operations")
		}
	})
}

func TestNamedRequestHasOneOutcome(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, aborted, failed := scenario.t, scenario.makePurge("job", 9), scenario.makePurge("job", 9)
		aborted.Precondition = &pb.Precondition{Key: makeKey(1), IfAbsent: true}
		failed.Precondition = aborted.Precondition
		requireOutcomes := func() {
			require.Equal(t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveWrite(gateway, aborted).Error.GetCode())
			require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(gateway, failed).Error.GetCode())
		}
		scenario.servePut(gateway, 9)
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil })
		require.NotNil(t, scenario.serveWrite(gateway, aborted).Error)
		scenario.world.SetFilter(nil)
		scenario.servePut(gateway, 1)
		requireOutcomes()

		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 1)).Error)
		requireOutcomes()
		require.True(t, scenario.hasRow(gateway, 9))
		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("job", 3)).Error, "the name is free")
		requireOutcomes()
	})
}

func TestRefusedRunStoresNoClaim(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.limitPurgesToOneShard(gateway)
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
			return request.IsSystem && request.Request.GetWrite() != nil
		})
		future := scenario.makePurge("job", 1)
		future.Cutoff, future.Purge.AllowLarge = future.Id.Timestamp+uint64(time.Hour), true
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, future).Error, "in the future")
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, scenario.makePurge("job", 1, 9)).Error, "above the limit")
		scenario.world.SetFilter(nil)
		require.Nil(scenario.t, scenario.serveWrite(gateway, scenario.makePurge("job", 2)).Error)
	})
}

func TestLimitsDoNotApplyToTheRetryOfACommittedPurge(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		writes := []*pb.WriteRequest{scenario.makePurge("", 1, 9), scenario.makePurge("job", 1, 9)}
		var expected []string
		for _, write := range writes {
			expected = append(expected, scenario.serveWrite(gateway, write).Write.PurgeId)
		}
		scenario.limitPurgesToOneShard(gateway)
		for index, write := range writes {
			require.Equal(scenario.t, expected[index], scenario.serveWrite(gateway, write).Write.GetPurgeId())
		}
		require.ErrorContains(scenario.t, scenario.serveWrite(gateway, scenario.makePurge("", 1, 9)).Error, "above the limit")
	})
}

func TestRequestIDWithOtherOperationsIsRefused(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for _, name := range []string{"", "job"} {
			write := scenario.makePurge(name, 1)
			require.Nil(scenario.t, scenario.serveWrite(gateway, write).Error)
			write.Mutations = []*pb.Mutation{{Key: makeKey(2)}}
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.serveWrite(gateway, write).Error.GetCode())
		}
	})
}

// The participant's leader fails between the decision and its Order, and another run asks for the result.
func TestPurgeRemovesThePutOfAnAcknowledgedNamedBatch(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		home, participant, write := scenario.machines[1], scenario.machines[2], scenario.makePurge("job", 1)
		write.Id, write.Mutations = nil, []*pb.Mutation{{Key: makeKey(9)}}
		// The commit is ahead of the clocks, which a default cutoff covers in any case.
		write.Cutoff = scenario.servePut(gateway, 1)
		scenario.advanceShard(makeKey(1), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
		scenario.runFor(time.Second)
		gateway.process.Post(func() { scenario.serveWithSteps(gateway.node, write, func(*pb.Response) {}) })
		require.True(scenario.t, scenario.runUntil(func() bool { return home.node.Coordinator.GetStats().CommitCount > 0 }, time.Second))
		participant.powerOff(forever)
		scenario.runFor(100 * time.Millisecond)
		require.True(scenario.t, scenario.serveWrite(gateway, write).Write.GetAlreadyRun())
		require.Nil(scenario.t, scenario.serveWrite(gateway, scenario.makePurge("", 9)).Error)
		require.False(scenario.t, scenario.hasRow(gateway, 9))
	})
}
