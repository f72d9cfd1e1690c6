package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The held shard shares a table with its neighbors, whose first and last keys are purged.
func TestHoldKeepsNoKeyOfANeighborsErasedRow(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		gateway, suffix := scenario.listVoters()[0], []byte("/name-of-a-customer@example.com")
		write := scenario.makePut(4)
		for _, index := range []int{1, 8} {
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: append(makeKey(index), suffix...), Value: []byte("value")})
		}
		require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: write.Mutations[:1]}))
		require.Nil(scenario.t, scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: write.Mutations[1:]}).Error)
		scenario.runFor(scenario.erasureDeadline)
		require.NotZero(scenario.t, gateway.countValue(suffix))
		span := keyspan.Span{Start: makeKey(3), End: makeKey(6)}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", span, 0, done) }))
		scenario.purgeKeys(1, 2)
		scenario.requireErasure(scenario.purgeKeys(8, 9))
		scenario.runFor(scenario.erasureDeadline)
		for _, machine := range scenario.machines {
			require.Zero(scenario.t, machine.countValue(suffix))
		}
	})
}
