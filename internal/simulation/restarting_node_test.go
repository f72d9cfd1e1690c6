package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestReceiptNamesTheNodeThatKeepsRestarting(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restarting := scenario.machines[4]
		scenario.putKey(1, 1)
		receipt := scenario.purgeKeys(1, 2)
		for _, machine := range scenario.machines { // No epoch has a result after this restart either.
			machine.kill(time.Millisecond)
		}
		scenario.runFor(time.Second)
		for endTime := scenario.getTime() + 2*scenario.erasureDeadline; scenario.getTime() < endTime; {
			restarting.kill(time.Millisecond)
			scenario.runFor(1500 * time.Millisecond)
		}
		delays := scenario.describeErasure(receipt).Delays
		require.Len(scenario.t, delays, 1)
		require.Equal(scenario.t, pb.ErasureDelayReason_ERASURE_DELAY_REASON_CONFIRMATION, delays[0].Reason)
		require.Equal(scenario.t, []uint32{uint32(restarting.id)}, delays[0].NodeIds)
		scenario.requireErasure(receipt)
	})
}
