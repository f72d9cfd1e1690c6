package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// The case is not scripted, so any change of the schedules can hide it without a fix.
func TestSeedWithAnAbandonedMergeErasesItsPurgeInTime(t *testing.T) {
	t.Parallel()
	err := Run(Options{Seed: 81087902}).Err
	if err != nil {
		require.ErrorContains(t, err, "is not reported erased")
	}
	assert.NoError(knownbug.ExpectFailure(t, "abandoned-merge-delays-erasure"), err)
}
