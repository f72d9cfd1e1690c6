package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestPreviewRefusesAPurgeThatExceedsTheTombstoneBudget(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) { parameters.budgets.TombstoneBytes = 64 })
	gateway := scenario.machines[0]
	var keyIndexes []int
	for index := range 17 {
		keyIndexes = append(keyIndexes, 2*index) // Adjacent spans could be merged.
	}
	require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", keyIndexes[:16]...)).Error)
	scenario.runFor(time.Second)
	write := scenario.makePurge("", keyIndexes...)
	_, failure := scenario.previewPurge(gateway, write)
	require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "17 range deletes, above the limit of 16")
	assert.NotNil(knownbug.ExpectFailure(t, "neighbor-blocks-large-purge"), failure, "CheckPurge accepts the refused purge")
}
