package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

func TestSmallPurgeLogsOneEntryAndReadsNothingOnItsLeader(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.runFor(5 * time.Second)
		leader := scenario.listVoters()[0]
		for index, isDirect := range []bool{true, false} {
			cutoff := scenario.serveOnGateway(leader, newCutoffRequest()).GetTimestamp.GetTimestamp()
			id := &pb.RequestId{ClientId: 7, Sequence: uint64(1 + index), Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}
			lastIndex := leader.findReplica(firstShard).Inspect().LastIndex
			getEntryCount := func() uint64 { return leader.findReplica(firstShard).Inspect().LastIndex - lastIndex }
			if isDirect { // Without its followers, the leader could confirm no read.
				scenario.isolateMachines(leader)
			}
			purge := &pb.WriteRequest{Id: id, RangeDeletes: []*pb.Span{makeKeySpan(5, 6), makeKeySpan(1, 2)}, Cutoff: cutoff}
			call := scenario.startCall(leader, &pb.Request{Direct: isDirect, Write: purge})
			require.True(scenario.t, scenario.runUntil(func() bool { return getEntryCount() > 0 }, 20*time.Millisecond))
			scenario.world.Heal()
			scenario.requireAnswer(call, 2*time.Second)
			require.EqualValues(scenario.t, 1, getEntryCount())
			scenario.runFor(3 * time.Second)
		}
	})
}
