package chaos

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestLatencyIsNormalSoonAfterAPauseWithManyClients(t *testing.T) {
	if os.Getenv(knownbug.StrictVariable) == "" {
		t.Skipf("this test compares latencies, so it needs an idle machine; set %s=1 to run it", knownbug.StrictVariable)
	}
	scenario := scenarios[slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == "many-clients" })]
	result, err := RunScenario(t.Context(), scenario, Options{Seed: 1, Directory: t.TempDir(), Progress: t.Output()})
	require.NoError(t, err)
	for _, failure := range result.Failures {
		require.True(t, strings.HasPrefix(failure, "write_p99_ratio") || strings.HasPrefix(failure, "cutoff_timeout_count"), failure)
	}
	assert.Empty(knownbug.AllowFailure(t, "known-pause-recovery"), result.Failures)
}
