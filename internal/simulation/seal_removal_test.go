package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The spans are those of the procedure in docs/data-modelling.md that excludes edits during a purge.
func TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, span := scenario.t, makeKeySpan(1, 9)
		scenario.requireSealChange(span, false)
		require.Nil(t, scenario.serveWrite(gateway, scenario.makeSealedPurge("", 8)).Error)
		scenario.requireSealChange(span, true)
		scenario.servePut(gateway, 1)
		failure := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(8)}}}).Error
		assert.Equal(knownbug.ExpectFailure(t, "seal-removal-unseals-tenant"), pb.ErrorCode_ERROR_CODE_SEALED, failure.GetCode())
	})
}
