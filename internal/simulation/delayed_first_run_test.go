package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// The write of the first run arrives after a put of its key and the refusal of a rerun.
func TestRefusedRerunOfPointDeletesEndsTheFirstRun(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"refused claim", "refused write", "both runs release"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := startTwoShardScenario(t, 1)
			gateway := scenario.machines[4]
			makeRun := func(runID uint64) *pb.WriteRequest {
				write := scenario.makeKeyPurge("job", 1)
				write.Purge.RunId, write.Purge.KeepsClaim = runID, true
				return write
			}
			serve := func(write *pb.WriteRequest) *pb.Error {
				return scenario.serveOnGateway(gateway, &pb.Request{Write: write}).Error
			}
			require.Nil(t, serve(makeClaimOnly(makeRun(1))))
			delayed, rerun := makeRun(1), makeClaimOnly(makeRun(2))
			if name != "refused claim" {
				require.Nil(t, serve(rerun))
				rerun = makeRun(2)
			}
			scenario.servePut(gateway, 1)
			require.ErrorContains(t, serve(rerun), "would remove the newer row")
			for _, runID := range []uint64{2, 1} {
				if release := makeRun(runID); runID == 2 || name == "both runs release" {
					release.Purge.ReleasesClaim = true
					require.Nil(t, serve(release))
				}
			}

			failure := serve(delayed)
			require.True(t, scenario.hasRow(gateway, 1))
			require.ErrorContains(t, failure, "would remove the newer row")
		})
	}
}
