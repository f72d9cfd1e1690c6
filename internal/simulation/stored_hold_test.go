package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// Format version 1 has its holds in the purge settings, and no GC policy.
func TestFirstPolicyTakesOverTheHoldsOfThePurgeSettings(t *testing.T) {
	runScenario(t, configureHolds, func(scenario *scenario) {
		scenario.putKey(1, 1)
		held, gateway := hlc.Timestamp(scenario.history.highestTimestamp), scenario.machines[0]
		setSetting := func(name string, value []byte) {
			update := func([]byte) ([]byte, *pb.Error) { return value, nil }
			require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
				gateway.process.Post(func() { gateway.node.Directory.UpdateSetting(name, update, done) })
			}))
		}
		settings, err := (&pb.PurgeSettings{Holds: []*pb.GCHold{
			{Id: "expired", Timestamp: uint64(held - 1), ExpirationTimestamp: uint64(held.Add(-time.Second))},
			{Id: "export", Timestamp: uint64(held), ExpirationTimestamp: uint64(held.Add(time.Hour))},
		}}).MarshalVT()
		require.NoError(scenario.t, err)
		setSetting("purge", settings)
		setSetting("gc_policy", nil)
		scenario.runFor(1500 * time.Millisecond) // Every cache file has the change.
		for _, machine := range scenario.machines {
			machine.kill(time.Millisecond)
		}
		scenario.runFor(2 * scenario.historyDuration)
		require.Nil(scenario.t, scenario.tryGet(1, held))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, scenario.tryGet(1, held-1).GetCode())
	})
}
