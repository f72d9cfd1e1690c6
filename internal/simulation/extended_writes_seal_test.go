package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

// The sealed span has the stamped key, but not the key with the placeholder.
func TestSealedPurgeWaitsForAPreparedStampedPut(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, _ *machine) {
		t, home, isPrepared := scenario.t, scenario.machines[1], false
		span := &pb.Span{Start: makeChannelPrefix(8), End: append(makeChannelPrefix(8), 0xff)}
		scenario.client = scenario.newClient(true, 20*time.Second)
		scenario.machines[2].node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
			if !isPrepared && len(state.Prepared) > 0 {
				isPrepared = true
				home.process.Pause()
				scenario.world.Schedule(200*time.Millisecond, home.process.Resume)
			}
		}})
		write := scenario.makePuts(1)
		write.Mutations = append(write.Mutations, scenario.makeStampedPut(8))
		write.Precondition = &pb.Precondition{Key: makeChannelPrefix(1), IfAbsent: true} // It selects the home shard.
		scenario.client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
		require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
		require.Nil(t, scenario.tryWrite(newSealedPurge("", span)))
		scenario.runFor(5 * time.Second)
		require.Equal(t, checker.OutcomeAcknowledged, scenario.history.writes[0].Outcome)
		require.Empty(t, scenario.scanSpan(span))
	})
}
