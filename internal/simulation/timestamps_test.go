package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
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
