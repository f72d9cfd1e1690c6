package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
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
		assert.True(t, scenario.hasRow(gateway, 2), "row 2 is above the first run's cutoff")
	})
}

// Without a run_id, as from the client of b80e273, only the rerun's claims_only separates the runs.
func TestReleaseByARerunOfTheSameClientKeepsTheCutoff(t *testing.T) {
	for _, runIDs := range [][2]uint64{{0, 0}, {1, 2}} {
		t.Run(fmt.Sprint(runIDs), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, write := scenario.t, scenario.makePurge("job", 1)
				write.Mutations, write.Cutoff = []*pb.Mutation{{Key: makeKey(2)}}, scenario.servePut(gateway, 1)
				for _, write.Purge.RunId = range runIDs { // The first run is interrupted after its claim.
					require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
					write.Id.Sequence++
				}
				write.Purge.KeepsClaim = true
				scenario.sendToFullDisk(gateway, write)
				release := makeRelease(write)
				release.Id.Sequence = write.Id.Sequence + 1
				require.Nil(t, scenario.serveWrite(gateway, release).Error)
				require.True(t, scenario.isNameClaimed(gateway, write))
			})
		})
	}
}

func TestDelayedReleaseKeepsTheClaimOfTheSameClientsNextRun(t *testing.T) {
	for _, isRefusalLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isRefusalLost=", isRefusalLost), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, write := scenario.t, scenario.makePurge("job", 1)
				write.Cutoff, write.Precondition = scenario.servePut(gateway, 0), &pb.Precondition{Key: makeKey(0), IfAbsent: true}
				sendRefusedWrite := func() {
					write.Id.Sequence, write.Purge.KeepsClaim = write.Id.Sequence+1, true
					require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(gateway, write).Error.GetCode())
				}
				write.Purge.RunId = 1
				require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
				sendRefusedWrite()
				release := makeRelease(write)
				require.Nil(t, scenario.serveWrite(gateway, release).Error)

				write.Id.Sequence, write.Purge.RunId, write.Purge.KeepsClaim = release.Id.Sequence+1, 2, false
				require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
				if isRefusalLost {
					sendRefusedWrite()
				}
				require.Nil(t, scenario.serveWrite(gateway, release).Error, "an earlier attempt of the release")
				require.True(t, scenario.isNameClaimed(gateway, write))
			})
		})
	}
}

// A purge with a seal sends no claims_only.
func TestRefusedRerunWithASealKeepsTheName(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makeSealedPurge("job", 1, scenario.keyCount-1)
		write.Purge.RunId = 1
		scenario.interruptAfterClaim(gateway, write)
		scenario.limitPurgesToOneShard(gateway)
		write.Id.Sequence, write.Purge.RunId = write.Id.Sequence+1, 2
		require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "shards")
		require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("job", 2)).Error, "already belongs")
	})
}

// The same requests come from a client of 128b67c that gets the abort, and retries within its call.
func TestRefusedRerunAfterALostAbortOfAnOldClientKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1, scenario.keyCount-1)
		write.Cutoff = scenario.servePut(gateway, 1)
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil })
		lostResponse := scenario.serveWrite(gateway, write) // The client reports an unknown outcome instead.
		require.Equal(t, pb.ErrorCode_ERROR_CODE_ABORTED, lostResponse.Error.GetCode())
		scenario.world.SetFilter(nil)
		scenario.limitPurgesToOneShard(gateway)
		write.Id.Sequence++
		require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "shards")
		assert.True(knownbug.ExpectFailure(t, "old-client-loses-cutoff"), scenario.isNameClaimed(gateway, write))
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
