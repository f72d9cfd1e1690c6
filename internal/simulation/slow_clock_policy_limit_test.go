package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestSizeLimitOfAPolicyAppliesWhileTheClocksAreBehind(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.shardCount = 3 })
	scenario.limitPurgeSize(scenario.machines[0], 10<<10)
	scenario.putRowsUnderKey(4, 100, 1<<10)
	scenario.putRowsUnderKey(8, 2, 1<<10)
	scenario.runFor(5 * time.Second)
	trySetting := func(start, end int, keep time.Duration) *pb.Error {
		return scenario.tryRetentionChange(&retentionChange{span: makeKeySpan(start, end).GetKeySpan(), keep: keep})
	}
	require.ErrorContains(t, trySetting(1, 9, time.Second), "above the limit")

	scenario.setAllClockOffsets(-time.Minute)
	scenario.runFor(5 * time.Second)
	require.ErrorContains(t, trySetting(1, 9, time.Second), "above the limit")
	require.Nil(t, trySetting(5, 9, time.Second), "a small policy")
	require.Nil(t, trySetting(1, 5, time.Hour), "a policy that makes no row due")
}
