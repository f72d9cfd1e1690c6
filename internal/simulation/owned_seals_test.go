package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func (scenario *scenario) requireOwnedSealChange(span *pb.Span, owner string, isRemoval bool) {
	call := sealCall{span: span, owner: owner, isRemoval: isRemoval, hasFence: true, attemptTimeout: 5 * time.Second}
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.runSealCall(call, done) }))
}

// The calls are those of the procedure in docs/data-modelling.md that excludes edits during a purge.
func TestTenantThatIsOffboardedDuringAnotherPurgeStaysSealed(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, span := scenario.t, makeKeySpan(1, 9)
		require.Nil(t, scenario.tryWrite(newSealedPurge("", makeKeySpan(2, 3))))
		scenario.requireOwnedSealChange(span, "retention", false)
		require.Nil(t, scenario.tryWrite(newSealedPurge("", makeKeySpan(8, 9))))
		scenario.requireOwnedSealChange(makeKeySpan(4, 6), "other", false)
		require.NotContains(t, scenario.listSealed(gateway, 1, 2, 4, 5, 7, 8), false)
		scenario.requireOwnedSealChange(span, "retention", true)
		require.Equal(t, []bool{false, true, true, true, false, true}, scenario.listSealed(gateway, 1, 2, 4, 5, 7, 8))
		scenario.requireSealChange(span, true)
		require.NotContains(t, scenario.listSealed(gateway, 1, 2, 4, 5, 7, 8), true)
	})
}

func TestDelayedRemovalEndsNoLaterOwnedSeal(t *testing.T) {
	for owner, expectedCode := range map[string]pb.ErrorCode{
		"": pb.ErrorCode_ERROR_CODE_STALE_FENCE, "job": pb.ErrorCode_ERROR_CODE_STALE_FENCE, "other": pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
	} {
		t.Run("owner="+owner, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				delayed := &pb.SealRequest{Span: makeKeySpan(1, 9), Owner: owner, Fence: scenario.issueFence(gateway, makeKeySpan(1, 9))}
				scenario.requireOwnedSealChange(makeKeySpan(8, 9), "job", false)
				require.Equal(scenario.t, expectedCode, scenario.serveSealChange(gateway, delayed, true).GetCode())
				scenario.requireSealed(8)
			})
		})
	}
}

func TestOwnedSealsFollowSplitsSnapshotsAndPowerLoss(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		t, gateway := scenario.t, scenario.machines[0]
		scenario.requireOwnedSealChange(makeKeySpan(1, 8), "first", false)
		scenario.requireOwnedSealChange(makeKeySpan(3, 7), "second", false)
		scenario.requireOwnedSealChange(makeKeySpan(2, 4), "first", true)
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(5), done) })
		}))
		scenario.runFor(2 * time.Second)
		scenario.requireOwnedSealChange(makeKeySpan(7, 8), "first", true)
		require.Nil(t, scenario.tryWrite(scenario.makePuts(0, 7)), "the home shard must not keep the seal of key 7")
		generation := scenario.findShard(firstShard).descriptor.Generation
		scenario.startMove()
		isMoved := func() bool { return scenario.findShard(firstShard).descriptor.Generation == generation+3 }
		require.True(t, scenario.waitUntil(isMoved, time.Minute))
		scenario.powerOffAll()
		scenario.runFor(2 * time.Second)
		scenario.requireProgress(scenario.findProblem)
		scenario.transferLeader(firstShard, scenario.machines[founderCount])
		scenario.requireSealed(3)
		scenario.requireOwnedSealChange(makeKeySpan(0, 9), "second", true)
		for _, index := range []int{1, 4, 5, 6} {
			scenario.requireSealed(index)
		}
		require.Nil(t, scenario.tryWrite(scenario.makePuts(0, 2, 3, 7)))
	})
}

func TestOwnedSealAboveTheLimitOfAShardSealsNothing(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway := scenario.machines[4]
	for index := range 1024 {
		require.Nil(t, scenario.serveSealChange(gateway, &pb.SealRequest{Span: makeKeySpan(9, 10), Owner: fmt.Sprint(index)}, false))
	}
	for _, start := range []int{1, 8} { // The full shard is a participant, and then the home shard.
		refused := &pb.SealRequest{Span: makeKeySpan(start, 9), Owner: "job"}
		require.ErrorContains(t, scenario.serveSealChange(gateway, refused, false), "limit of 1024")
	}
	require.NotContains(t, scenario.listSealed(gateway, 1, 8), true)
	scenario.requireSealChange(makeKeySpan(9, 10), true)
	scenario.requireOwnedSealChange(makeKeySpan(1, 9), "job", false)
	require.NoError(t, scenario.finish().Err)
}
