package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestSizeLimitOfAPolicyAppliesWhileTheClocksAreBehind(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	scenario.limitPurgeSize(scenario.machines[0], 10<<10)
	scenario.putRowsUnderKey(4, 100, 1<<10)
	scenario.runFor(5 * time.Second)
	span := makeKeySpan(1, 9).GetKeySpan()
	require.ErrorContains(t, scenario.tryRetentionChange(&retentionChange{span: span, keep: time.Second}), "above the limit")

	scenario.setAllClockOffsets(-time.Minute)
	scenario.runFor(5 * time.Second)
	failure := scenario.tryRetentionChange(&retentionChange{span: span, keep: time.Second})
	assert.ErrorContains(knownbug.ExpectFailure(t, "slow-clock-passes-policy-limit"), failure, "above the limit")
}
