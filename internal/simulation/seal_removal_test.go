package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge"
)

// The spans are those of the procedure in docs/data-modelling.md that excludes edits during a purge.
func TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, span := scenario.t, makeKeySpan(1, 9)
		request := &pb.SealRequest{Span: span, Name: "retention"}
		require.Nil(t, scenario.serveSealChange(gateway, request, false))
		require.Nil(t, scenario.serveWrite(gateway, scenario.makeSealedPurge("", 8)).Error)
		unnamed := &pb.SealRequest{Span: span, Fence: scenario.issueFence(gateway, span)}
		_, refusal := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.SealResponse, *pb.Error)) {
			service.Seals.ChangeSeal("", unnamed, true, done)
		})
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, refusal.GetCode())
		require.Nil(t, scenario.serveSealChange(gateway, request, true))
		scenario.servePut(gateway, 1)
		failure := scenario.serveWrite(gateway, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(8)}}}).Error
		require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, failure.GetCode())
	})
}
