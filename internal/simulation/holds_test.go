package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/purge/receipt"
)

func configureHolds(parameters *parameters) {
	parameters.historyDuration, parameters.erasureDeadline = 5*time.Second, 25*time.Second
}

// callPurges runs one call of gateway's purge service to its end.
func callPurges[Result any](scenario *scenario, gateway *machine, start func(*purge.Service, func(Result, *pb.Error))) (Result, *pb.Error) {
	var result Result
	failure := scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			start(gateway.node.Purges, func(returned Result, failure *pb.Error) { result = returned; done(failure) })
		})
	})
	return result, failure
}

func (scenario *scenario) getErasureProgress(gateway *machine) (*receipt.Progress, *pb.Error) {
	return callPurges(scenario, gateway, func(service *purge.Service, done func(*receipt.Progress, *pb.Error)) {
		service.Receipts.GetProgress(done)
	})
}

// holdLatestWrite holds every key at the last acknowledged write.
func (scenario *scenario) holdLatestWrite(duration time.Duration) hlc.Timestamp {
	request := &pb.CreateHoldRequest{
		Name: "export", Span: pb.NewSpan(keyspan.Span{}), Timestamp: scenario.history.highestTimestamp,
		DurationSeconds: uint32(duration.Seconds()),
	}
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(request, done) }))
	return hlc.Timestamp(request.Timestamp)
}

// purgeKeys purges the keys with the indexes [start, end), and returns a receipt without its state.
func (scenario *scenario) purgeKeys(start, end int) *pb.Purge {
	spans := []*pb.Span{pb.NewSpan(keyspan.Span{Start: makeKey(start), End: makeKey(end)})}
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: spans}))
	return &pb.Purge{Spans: spans, CommitTimestamp: scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit}
}

func (scenario *scenario) describeErasure(receipt *pb.Purge) *pb.Purge {
	progress, failure := scenario.getErasureProgress(scenario.listRunning()[0])
	require.Nil(scenario.t, failure)
	described := &pb.Purge{Spans: receipt.Spans, CommitTimestamp: receipt.CommitTimestamp}
	if !progress.NeedsStoredStates(described) {
		progress.DescribeErasure(described)
		return described
	}
	described.Id = scenario.findReceiptAt(receipt.CommitTimestamp).GetId()
	require.NoError(scenario.t, scenario.newCatalog().DescribeErasure(scenario.t.Context(), progress, described))
	return described
}

// requireErasure fails unless receipt becomes erased within the erasure deadline.
func (scenario *scenario) requireErasure(receipt *pb.Purge) {
	isErased := func() bool { return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED }
	require.True(scenario.t, scenario.waitUntil(isErased, scenario.erasureDeadline), "%v", scenario.describeErasure(receipt).Delays)
}

func (scenario *scenario) countNodesWithValue(put *pb.WriteRequest) (nodeCount int) {
	for _, machine := range scenario.machines {
		nodeCount += min(machine.countValue(put.Mutations[0].Value), 1)
	}
	return nodeCount
}

func TestHoldSurvivesWrongClocks(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		scenario.putKey(1, 1)
		heldTimestamp, restarted := scenario.holdLatestWrite(time.Hour), scenario.listVoters()[1]
		scenario.runFor(2 * time.Second)
		restarted.kill(100 * time.Millisecond)
		restarted.setClockOffset(2 * time.Hour)
		scenario.runFor(time.Second)
		restarted.setClockOffset(0)
		scenario.runFor(10 * time.Second)
		scenario.transferLeader(firstShard, restarted)
		scenario.transferLeader(identity.DirectoryShardID, restarted)
		scenario.runFor(2 * time.Second)
		require.Nil(scenario.t, scenario.tryGet(1, heldTimestamp))
	})
}

func TestHoldExpiresByElapsedTimeAlone(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		const duration = 10 * time.Second
		scenario.putKey(1, 1)
		heldTimestamp := scenario.holdLatestWrite(duration)
		for _, machine := range scenario.machines {
			machine.setClockOffset(duration + time.Second)
		}
		scenario.runFor(duration - time.Second)
		require.Nil(scenario.t, scenario.tryGet(1, heldTimestamp))
		scenario.runFor(5 * time.Second)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, scenario.tryGet(1, heldTimestamp).GetCode())
		for _, machine := range scenario.machines {
			machine.setClockOffset(0)
		}
		scenario.runFor(duration + 2*time.Second)

		request := &pb.CreateHoldRequest{Name: "late", Span: pb.NewSpan(keyspan.Span{}), Timestamp: uint64(heldTimestamp)}
		failure := scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(request, done) })
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, failure.GetCode())
		scenario.runFor(2 * time.Second)
		require.Empty(scenario.t, scenario.machines[0].node.Purges.Holds.ListHolds())
	})
}

func TestHoldSurvivesALeaderWithAStalePolicy(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		scenario.putKey(1, 1)
		voters := scenario.listVoters()
		voters[1].kill(forever)
		heldTimestamp := scenario.holdLatestWrite(time.Hour)
		scenario.runFor(15 * time.Second)

		// The node returns while the directory has no leader.
		scenario.transferLeader(identity.DirectoryShardID, voters[2])
		scenario.dropShardMessages(identity.DirectoryShardID)
		voters[2].kill(forever)
		voters[1].scheduleStart(0)
		scenario.runFor(2 * time.Second)
		scenario.transferLeader(firstShard, voters[1])
		scenario.runFor(time.Second)
		require.Empty(scenario.t, voters[1].node.Purges.Holds.ListHolds())
		require.Nil(scenario.t, scenario.tryGet(1, heldTimestamp))
	})
}

// The two keys share a table when the hold splits their shard.
func TestHoldFollowsSplitsAndMovesAndDelaysNoOtherErasure(t *testing.T) {
	runScenario(t, func(parameters *parameters) { configureHolds(parameters); addSixthMachine(parameters) }, func(scenario *scenario) {
		held, other, spare := scenario.makePut(4), scenario.makePut(8), scenario.machines[5]
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: slices.Concat(held.Mutations, other.Mutations)}))
		scenario.runFor(scenario.erasureDeadline)
		span := keyspan.Span{Start: makeKey(3), End: makeKey(6)}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", span, 0, done) }))
		heldPurge, otherPurge := scenario.purgeKeys(2, 5), scenario.purgeKeys(6, 9)
		scenario.requireErasure(otherPurge)
		require.Zero(scenario.t, scenario.countNodesWithValue(other))

		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			spare.process.Post(func() { spare.node.Directory.SplitShard(makeKey(4), done) })
		}))
		scenario.runFor(2 * time.Second)
		shard := spare.node.Routes.Find(makeKey(4)).Shard
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			move := &pb.MoveReplicaRequest{ShardId: shard.Id, FromNodeId: 1, ToNodeId: uint32(spare.id)}
			spare.process.Post(func() { spare.node.Directory.MoveReplica(move, done) })
		}))
		scenario.runFor(5 * time.Second)
		scenario.powerOffAll()
		scenario.runFor(time.Second)
		scenario.requireProgress(scenario.findProblem)
		scenario.transferLeader(shard.GetShardID(), spare)
		for range scenario.erasureDeadline / time.Second {
			scenario.runFor(time.Second)
			require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(otherPurge).State)
		}
		require.Nil(scenario.t, scenario.tryGet(4, hlc.Timestamp(heldPurge.CommitTimestamp-1)))
		delays := scenario.describeErasure(heldPurge).Delays
		require.Len(scenario.t, delays, 1)
		require.Equal(scenario.t, "case", delays[0].HoldName)
		require.Greater(scenario.t, spare.node.Purges.Receipts.GetUnheldWatermark(), hlc.Timestamp(otherPurge.CommitTimestamp))

		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
		scenario.requireErasure(heldPurge)
		require.Zero(scenario.t, scenario.countNodesWithValue(held))
	})
}

func TestHoldOfAFailedCallerIsCompleted(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		caller, request := scenario.machines[0], &pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.Span{})}
		caller.process.Post(func() { caller.node.Purges.Holds.CreateHold(request, hold.Owner{}, func(*pb.Hold, *pb.Error) {}) })
		scenario.runUntil(func() bool { return len(caller.node.Purges.Holds.ListHolds()) > 0 }, time.Minute)
		require.True(scenario.t, caller.node.Purges.Holds.ListHolds()[0].IsPending)
		caller.kill(forever)
		scenario.runFor(10 * time.Second)
		hold := scenario.machines[1].node.Purges.Holds.ListHolds()[0]
		require.False(scenario.t, hold.IsPending)
		require.Nil(scenario.t, scenario.tryGet(1, hlc.Timestamp(hold.Timestamp)))
	})
}

func TestHoldOfAReaderMakesNoPurgeLate(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		scenario.putKey(1, 1)
		request := &pb.CreateHoldRequest{
			Name: "export", Span: pb.NewSpan(keyspan.FromKey(makeKey(1))), Timestamp: scenario.history.highestTimestamp,
		}
		renewHold := func() pb.ErrorCode {
			_, failure := callPurges(scenario, scenario.machines[0], func(service *purge.Service, done func(*pb.Hold, *pb.Error)) {
				service.Holds.CreateHold(request, hold.Owner{Principal: "app", IsReader: true}, done)
			})
			return failure.GetCode()
		}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, renewHold())
		request.DurationSeconds = 3600
		require.Zero(scenario.t, renewHold())
		scenario.requireErasure(scenario.purgeKeys(1, 2))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, renewHold())
		require.Len(scenario.t, scenario.listShards(), 2, "the hold has split a shard")
	})
}

func TestHistoryFollowsTheMajorityOfNodes(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		written := hlc.Timestamp(scenario.history.highestTimestamp)
		scenario.purgeKeys(1, 2)
		scenario.historyDuration, scenario.erasureDeadline = time.Second, 20*time.Second // Of the nodes that restart.
		for index, restarted := range scenario.machines[:3] {
			restarted.kill(time.Millisecond)
			scenario.runFor(2 * time.Second)
			scenario.transferLeader(firstShard, restarted)
			scenario.transferLeader(identity.DirectoryShardID, restarted)
			scenario.runFor(3 * time.Second)
			require.Equal(scenario.t, index == 2, scenario.tryGet(1, written).GetCode() == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD)
		}
	})
}

func TestHoldWaitsForTheFirstPolicyOfANewCluster(t *testing.T) {
	for seed := range uint64(10) {
		cluster := newCluster(Options{Seed: seed, Faults: []Fault{}})
		cluster.startMachines()
		require.True(t, cluster.runUntil(func() bool { return len(cluster.listRunning()) > 0 }, time.Second))
		created := &scenario{cluster: cluster, t: t}
		require.Nil(t, created.waitForCall(func(done func(*pb.Error)) { cluster.createHold("case", keyspan.Span{}, 0, done) }))
	}
}
