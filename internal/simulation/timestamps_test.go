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
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) tryGet(keyIndex int, timestamp hlc.Timestamp) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.client.runRead(&pb.Request{Get: &pb.GetRequest{Key: makeKey(keyIndex), ReadTimestamp: uint64(timestamp)}}, done)
	})
}

func TestCallersCannotMoveAShardFarAheadOfTheClock(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		for step := range 20 {
			scenario.putKey(1, 1)
			ahead := hlc.Timestamp(scenario.history.highestTimestamp).Add(maxClockOffset * 9 / 10)
			if step%2 == 0 {
				_ = scenario.tryGet(1, ahead)
			} else {
				_ = scenario.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(1)))}, Cutoff: uint64(ahead)})
			}
			limit := hlc.FromTime(scenario.world.GetWallTime().Add(maxClockOffset))
			require.LessOrEqual(scenario.t, hlc.Timestamp(scenario.history.highestTimestamp), limit)
		}
	})
}

func TestReturnedTimestampIsUsableOnEveryShard(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount, parameters.machineCount = 2, 6 }, func(scenario *scenario) {
		// The sixth node leads the first shard, and has no replica of the second.
		scenario.startMove()
		scenario.runFor(2 * time.Second)
		leader, sixth := scenario.listVoters()[0], scenario.machines[founderCount]
		leader.process.Post(func() { require.Nil(scenario.t, leader.node.Store.TransferLeader(firstShard, sixth.id)) })
		scenario.runFor(100 * time.Millisecond)
		require.Same(scenario.t, sixth, scenario.listVoters()[0])

		scenario.advanceShard(makeKey(9), hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute)))
		scenario.runFor(100 * time.Millisecond)
		scenario.putKey(9, 1)
		returned := hlc.Timestamp(scenario.history.highestTimestamp)
		require.Greater(scenario.t, returned, hlc.FromTime(scenario.world.GetWallTime().Add(time.Second)))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.tryGet(9, returned.Add(time.Millisecond)).GetCode())
		require.Nil(scenario.t, scenario.tryGet(1, returned))
		scenario.putKey(9, 10)
		scenario.purgeAll() // Its home shard is behind its cutoff.
	})
}

// sendOnce makes one attempt of request on target.
func (scenario *scenario) sendOnce(target *machine, request *pb.Request) (response *pb.Response) {
	_ = scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.client.sendAttempt(target, request, func(result *pb.Response) {
			response = result
			done(nil)
		})
	})
	return response
}

func newCutoffRequest() *pb.Request {
	return &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(1)))}}}
}

// logOnLeaderAlone makes the leader of firstShard log an entry that leads the clocks by lead, and
// that no follower receives. Two followers get none of its polls, so each of their quorums has that entry.
func (scenario *scenario) logOnLeaderAlone(lead time.Duration) (leader *machine, timestamp hlc.Timestamp) {
	scenario.putKey(1, 1)
	scenario.runFor(time.Second)
	leader, timestamp = scenario.listVoters()[0], hlc.FromTime(scenario.world.GetWallTime().Add(lead))
	unpolled := scenario.listVoters()[3:]
	scenario.world.SetFilter(func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if channel == transport.ChannelReplica {
			shardID, _ := replica.ClassifyMessage(payload)
			return shardID != firstShard
		}
		return channel != transport.ChannelRPC || from != leader.id || to != unpolled[0].id && to != unpolled[1].id
	})
	scenario.advanceShard(makeKey(1), timestamp)
	scenario.runFor(50 * time.Millisecond)
	return leader, timestamp
}

func TestCutoffAheadOfTheClocksSurvivesTheLossOfItsEntry(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		leader, ahead := scenario.logOnLeaderAlone(time.Minute)
		cutoff := hlc.Timestamp(scenario.sendOnce(leader, newCutoffRequest()).GetTimestamp.GetTimestamp())
		scenario.isolateMachines(leader)
		scenario.world.SetFilter(nil)
		for _, follower := range scenario.machines {
			if follower != leader {
				follower.kill(time.Millisecond)
			}
		}
		leader.kill(forever)
		scenario.runFor(3 * time.Second)
		if cutoff != 0 {
			require.Equal(scenario.t, ahead+1, cutoff)
			require.Nil(scenario.t, scenario.tryGet(1, cutoff))
		}

		// With a leader, such a cutoff is returned.
		scenario.advanceShard(makeKey(1), ahead)
		scenario.runFor(100 * time.Millisecond)
		scenario.purgeAll()
		require.Greater(scenario.t, hlc.Timestamp(scenario.history.highestTimestamp), ahead)
	})
}

func TestCutoffWithinTheClockOffsetNeedsNoCommit(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		leader, ahead := scenario.logOnLeaderAlone(maxClockOffset)
		require.Equal(scenario.t, uint64(ahead+1), scenario.sendOnce(leader, newCutoffRequest()).GetTimestamp.GetTimestamp())
	})
}

func TestLeaderReachesTheTimestampOfItsOverwrittenEntry(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		leader, ahead := scenario.logOnLeaderAlone(time.Minute)
		scenario.isolateMachines(leader)
		scenario.runFor(3 * time.Second) // The reads at that timestamp expire.
		scenario.world.SetFilter(nil)
		scenario.runFor(3 * time.Second)
		scenario.world.Heal()
		scenario.runFor(2 * time.Second)
		successor := scenario.listVoters()[0]
		require.NotSame(scenario.t, leader, successor)
		successor.process.Post(func() { require.Nil(scenario.t, successor.node.Store.TransferLeader(firstShard, leader.id)) })
		scenario.runFor(100 * time.Millisecond)
		require.Same(scenario.t, leader, scenario.listVoters()[0])
		require.Nil(scenario.t, scenario.tryGet(1, ahead))
	})
}

func TestNodeThatMissedAMoveDoesNotRefuseAReturnedTimestamp(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		voters, sixth := scenario.listVoters(), scenario.machines[founderCount]
		removed, stale := voters[1], voters[2]
		scenario.isolateMachines(stale)
		scenario.startMove()
		isMoved := func() bool { return scenario.findShard(firstShard).descriptor.FindReplica(removed.id) == nil }
		scenario.runUntil(isMoved, time.Minute)
		require.True(scenario.t, isMoved())
		scenario.runFor(time.Second)

		// Only holders commit the timestamp. Of those, stale polls two, and both are unreachable.
		holders := []*machine{voters[0], voters[3], sixth}
		stale.node.Store.Timestamps.SetNodeLister(func() []identity.NodeID { return []identity.NodeID{1, 2, 3, 4, 5} })
		scenario.isolateMachines(holders...)
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
			return to != stale.id || channel != transport.ChannelReplica
		})
		scenario.runFor(2 * time.Second)
		leader, ahead := scenario.listVoters()[0], hlc.FromTime(scenario.world.GetWallTime().Add(time.Minute))
		require.True(scenario.t, slices.Contains(holders, leader))
		leader.process.Post(func() { leader.node.Store.Timestamps.ObserveIssuedTimestamp(ahead) })
		get := &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: uint64(ahead)}}
		require.Nil(scenario.t, scenario.sendOnce(leader, get).Error)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, scenario.sendOnce(stale, get).Error.GetCode())
	})
}

func TestFutureTimestampIsRefusedWhileTwoNodesAreDown(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 3 }, func(scenario *scenario) {
		scenario.isolateMachines(scenario.machines[:2]...)
		scenario.runFor(2 * time.Second)
		get := &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: uint64(hlc.FromTime(scenario.world.GetWallTime().Add(time.Hour)))}}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.sendOnce(scenario.machines[2], get).Error.GetCode())
	})
}

func TestNewNodeWithAWrongClockDoesNotAdvanceItsFirstShard(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		leader, sixth := scenario.listVoters()[0], scenario.machines[founderCount]
		sixth.setClockOffset(time.Hour)
		scenario.runFor(time.Second)
		// The move ends before the new node has heard a clock of its peers.
		scenario.world.SetFilter(func(_, to identity.NodeID, channel transport.Channel, _ []byte) bool {
			return to != sixth.id || channel != transport.ChannelLiveness
		})
		removed := scenario.startMove()
		scenario.runUntil(func() bool { return scenario.findShard(firstShard).descriptor.FindReplica(removed.id) == nil }, time.Second)
		scenario.runFor(10 * time.Millisecond)
		isTransferring := false
		scenario.runUntil(func() bool { // The leader refuses until it knows that the new voter is up to date.
			leader.process.Post(func() {
				isTransferring = isTransferring || leader.node.Store.TransferLeader(firstShard, sixth.id) == nil
			})
			return isTransferring
		}, 100*time.Millisecond)
		scenario.runFor(50 * time.Millisecond)
		require.True(scenario.t, scenario.findShard(firstShard).infos[sixth.id].IsLeader)
		scenario.client.runWrite(scenario.makePut(1), cutoffFromClient, func(*pb.Error) {})
		scenario.runFor(100 * time.Millisecond)
		scenario.world.SetFilter(nil)
		scenario.runFor(2 * time.Second)
		scenario.putKey(1, 1)
		require.Less(scenario.t, hlc.Timestamp(scenario.history.highestTimestamp), hlc.FromTime(scenario.world.GetWallTime().Add(maxClockOffset)))
	})
}
