package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
)

func TestRemovalOfOtherSealsLeavesAFenceValid(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		scenario.servePut(gateway, 1)
		scenario.servePut(gateway, 8)
		write, seal := scenario.makeSealedPurge("job", 1, 8), &pb.SealRequest{Span: makeKeySpan(3, 4)}
		write.Purge.Fence, seal.Fence = scenario.issueFence(gateway, write.RangeDeletes...), scenario.issueFence(gateway, seal.Span)
		for _, index := range []int{2, 9} { // On the home shard, and on a participant.
			scenario.requireSealChange(makeKeySpan(index, index+1), true)
		}
		require.Nil(scenario.t, scenario.serveWrite(gateway, write).Error)
		require.NotContains(scenario.t, scenario.listSealedAndPurged(gateway, 1, 8), false)
		require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Purges.Seals.ChangeSeal("", seal, false, func(_ *pb.SealResponse, failure *pb.Error) { done(failure) })
		}))
	})
}
