package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestRefusedRerunByTheSameClientKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, claim := scenario.t, makeClaimOnly(scenario.makePurge("job", 1, 2, scenario.keyCount-1))
		claim.Cutoff = scenario.servePut(gateway, 1)
		require.Nil(t, scenario.serveWrite(gateway, claim).Error) // The first run is interrupted after this claim.
		scenario.servePut(gateway, 2)

		scenario.limitPurgesToOneShard(gateway)
		claim.Id.Sequence++
		require.ErrorContains(t, scenario.serveWrite(gateway, claim).Error, "shards")

		rerun := scenario.makePurge("job", 1, 2, scenario.keyCount-1)
		rerun.Purge.AllowLarge = true
		require.Nil(t, scenario.serveWrite(gateway, rerun).Error)
		require.False(t, scenario.hasRow(gateway, 1))
		assert.True(knownbug.ExpectFailure(t, "refused-rerun-frees-name"), scenario.hasRow(gateway, 2), "row 2 is above the first run's cutoff")
	})
}

// The client of 128b67c sends neither claims_only nor keeps_claim.
func TestLostRefusalOfAnOldClientKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write, rerun := scenario.t, scenario.makePurge("job", 1, 2), scenario.makePurge("job", 1, 2)
		scenario.servePut(gateway, 0)
		write.Cutoff = scenario.servePut(gateway, 1)
		write.Precondition = &pb.Precondition{Key: makeKey(0), IfAbsent: true}
		lostResponse := scenario.serveWrite(gateway, write) // The client reports an unknown outcome instead.
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, lostResponse.Error.GetCode())

		scenario.servePut(gateway, 2)
		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("remove-precondition-key", 0)).Error)
		rerun.Precondition = write.Precondition
		require.Nil(t, scenario.serveWrite(gateway, rerun).Error)
		require.False(t, scenario.hasRow(gateway, 1))
		assert.True(knownbug.ExpectFailure(t, "old-client-loses-cutoff"), scenario.hasRow(gateway, 2), "row 2 is above the first run's cutoff")
	})
}
