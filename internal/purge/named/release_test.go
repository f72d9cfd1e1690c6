package named

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
)

func TestClaimOfTooManyRunsKeepsAnUnlistedOne(t *testing.T) {
	claim := &purgepb.Claim{RunIds: []uint64{1}}
	for runID := uint64(2); runID <= 3*maxListedRunCount; runID++ {
		claim.RunIds = addRun(claim, runID)
		require.Equal(t, runID > maxListedRunCount, slices.Contains(claim.RunIds, unlistedRunID))
		require.Equal(t, runID, claim.RunIds[len(claim.RunIds)-1])
	}
	require.Len(t, claim.RunIds, maxListedRunCount)
}
