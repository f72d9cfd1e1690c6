package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// In a new cluster, a hold makes its shard lag until it has split. The round that has sampled this may end just before the merge,
// so that the cluster record loses the step at the bound only after it. Few seeds have that order.
func TestWatermarkStepAtAMergedBoundIsErasedBeforeItsPurge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			scenario := startScenario(t, seed, func(parameters *parameters) {
				configureAutomaticMerges(parameters)
				parameters.historyDuration, parameters.erasureDeadline = 4*time.Second, 40*time.Second
			})
			scenario.putEveryKey()
			key := scenario.splitAtNewRow()
			require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", makeKeySpan(1, 3).GetKeySpan(), 0, done) }))
			scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, scenario.runBriefly)
			require.NoError(t, scenario.failure)
		})
	}
}
