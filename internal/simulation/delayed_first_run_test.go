package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The write of the first run arrives after a put of its key and the refusal of a rerun.
func TestRefusedRerunOfPointDeletesEndsTheFirstRun(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway := scenario.machines[4]
	makeRun := func(runID uint64) *pb.WriteRequest {
		write := scenario.makeKeyPurge("job", 1)
		write.Purge.RunId = runID
		return write
	}
	require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Write: makeClaimOnly(makeRun(1))}).Error)
	delayed := makeRun(1)
	delayed.Purge.KeepsClaim = true
	scenario.servePut(gateway, 1)
	refusal := scenario.serveOnGateway(gateway, &pb.Request{Write: makeClaimOnly(makeRun(2))}).Error
	require.ErrorContains(t, refusal, "would remove the newer row")

	scenario.serveOnGateway(gateway, &pb.Request{Write: delayed})
	hasRow := scenario.hasRow(gateway, 1)
	if !hasRow {
		require.ErrorContains(t, refusal, "may still commit")
	}
	assert.True(knownbug.ExpectFailure(t, "refused-rerun-leaves-first-run"), hasRow)
}
