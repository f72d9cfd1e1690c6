package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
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

func TestReleaseByARerunOfTheSameClientKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1)
		write.Mutations, write.Cutoff = []*pb.Mutation{{Key: makeKey(2)}}, scenario.servePut(gateway, 1)
		for _, write.Purge.RunId = range []uint64{1, 2} { // The first run is interrupted after its claim.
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

func TestNamedWriteOutsideARunIsRefused(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for expected, options := range map[string]*pb.PurgeOptions{
			"neither purge.claims_only nor purge.keeps_claim": {Name: "job"},
			"purge.run_id is 0":            {Name: "job", ClaimsOnly: true},
			"send purge.claims_only first": {Name: "job", KeepsClaim: true, RunId: 1},
		} {
			write := scenario.makePurge("", 1)
			write.Purge, write.Cutoff = options, scenario.servePut(gateway, 1)
			require.ErrorContains(scenario.t, scenario.serveOnGateway(gateway, &pb.Request{Write: write}).Error, expected)
			require.True(scenario.t, scenario.hasRow(gateway, 1))
		}
		scenario.requireFreeName(gateway, scenario.makePurge("job", 1), 1)
	})
}

// serveUnansweredRun claims the name of write and serves write. The client misses the response, so it sends no release.
func (scenario *scenario) serveUnansweredRun(gateway *machine, write *pb.WriteRequest) (lostResponse *pb.Response) {
	require.Nil(scenario.t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
	write.Id.Sequence, write.Purge.KeepsClaim = write.Id.Sequence+1, true
	return scenario.serveWrite(gateway, write)
}

func TestRefusedRerunAfterALostAbortKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1, scenario.keyCount-1)
		write.Cutoff = scenario.servePut(gateway, 1)
		scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil })
		require.Equal(t, pb.ErrorCode_ERROR_CODE_ABORTED, scenario.serveUnansweredRun(gateway, write).Error.GetCode())
		scenario.world.SetFilter(nil)
		scenario.limitPurgesToOneShard(gateway)
		require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("job", 1, scenario.keyCount-1)).Error, "shards")
		assert.True(t, scenario.isNameClaimed(gateway, write))
	})
}

func TestLostRefusalKeepsTheCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write, rerun := scenario.t, scenario.makePurge("job", 1, 2), scenario.makePurge("job", 1, 2)
		scenario.servePut(gateway, 0)
		write.Cutoff = scenario.servePut(gateway, 1)
		write.Precondition = &pb.Precondition{Key: makeKey(0), IfAbsent: true}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveUnansweredRun(gateway, write).Error.GetCode())

		scenario.servePut(gateway, 2)
		require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("remove-precondition-key", 0)).Error)
		rerun.Precondition = write.Precondition
		require.Nil(t, scenario.serveWrite(gateway, rerun).Error)
		require.False(t, scenario.hasRow(gateway, 1))
		assert.True(t, scenario.hasRow(gateway, 2), "row 2 is above the first run's cutoff")
	})
}

// claimConcurrently returns two runs of a purge of two shards that have both claimed its name, and are ready to send their writes.
func (scenario *scenario) claimConcurrently(gateway *machine) (runs []*pb.WriteRequest) {
	for range 2 {
		write := scenario.makePurge("job", 1, scenario.keyCount-1)
		write.Cutoff = scenario.servePut(gateway, 1)
		require.Nil(scenario.t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
		write.Id.Sequence, write.Purge.KeepsClaim = 2, true
		runs = append(runs, write)
	}
	return runs
}

func TestConcurrentRunsThatAreAllRefusedFreeTheName(t *testing.T) {
	for _, releaseOrder := range [][]int{{1, 0}, {0, 1, 0}} {
		t.Run(fmt.Sprint(releaseOrder), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, runs := scenario.t, scenario.claimConcurrently(gateway)
				scenario.limitPurgesToOneShard(gateway)
				for _, write := range runs {
					require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "shards")
				}
				for position, runIndex := range releaseOrder {
					failure := scenario.serveWrite(gateway, makeRelease(runs[runIndex])).Error
					if position == 0 && runIndex == 0 { // The second run can still commit with the cutoff of the first.
						require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, failure.GetCode())
					} else {
						require.Nil(t, failure)
					}
				}
				require.False(t, scenario.isNameClaimed(gateway, runs[0]))
			})
		})
	}
}

func TestReleaseFailsOnceAnotherRunHasCommittedWithItsCutoff(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, runs := scenario.t, scenario.claimConcurrently(gateway)
		scenario.limitPurgesToOneShard(gateway)
		require.ErrorContains(t, scenario.serveWrite(gateway, runs[0]).Error, "shards")
		runs[1].Purge.AllowLarge = true
		require.Equal(t, runs[0].Cutoff, scenario.serveWrite(gateway, runs[1]).Write.GetCutoff())
		scenario.runFor(time.Second)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(gateway, makeRelease(runs[0])).Error.GetCode())
	})
}

func TestRunThatRepeatsItsClaimStillFreesTheName(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, write := scenario.t, scenario.makePurge("job", 1)
		write.Cutoff = scenario.servePut(gateway, 1)
		for _, write.Id.Sequence = range []uint64{1, 2} {
			require.Nil(t, scenario.serveWrite(gateway, makeClaimOnly(write)).Error)
		}
		require.Nil(t, scenario.serveWrite(gateway, makeRelease(write)).Error)
		require.False(t, scenario.isNameClaimed(gateway, write))
	})
}
