package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard"
)

// startLostNameScenario moves the data shard to five other nodes than the directory's. giveUp runs operations, and then
// recovers the directory without them.
func startLostNameScenario(t *testing.T, history time.Duration) (_ *scenario, gateway *machine, giveUp func(operations func())) {
	t.Parallel()
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.machineCount, parameters.shardCount, parameters.givesUpEntries = 2*founderCount, 1, true
		parameters.historyDuration, parameters.erasureDeadline = history, history+20*time.Second
	})
	founders, others := scenario.machines[:founderCount], scenario.machines[founderCount:]
	getShard := func() *pb.ShardDescriptor { return others[0].node.Routes.Find(makeKey(1)).Shard }
	for index, target := range others {
		scenario.moveReplica(getShard().Id, founders[index].id, target.id)
		require.True(t, scenario.waitUntil(func() bool { return getShard().FindReplica(founders[index].id) == nil }, time.Minute))
		scenario.runFor(time.Second)
	}
	return scenario, others[0], func(operations func()) {
		scenario.giveUp(func() { operations(); scenario.runFor(time.Second) }, founders[:2], founders[2:])
		scenario.runFor(3 * time.Second)
	}
}

func TestRerunKeepsItsCutoffAfterARecoveryOfTheDirectory(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Hour)
	var first *pb.WriteResponse
	giveUp(func() {
		first = scenario.servePurge(gateway, scenario.makePurge("job", 1))
		scenario.servePurge(gateway, scenario.makeSealedPurge("sealed", 6))
		scenario.servePurge(gateway, scenario.makeBatch("batch", 3))
	})
	require.Nil(t, scenario.getDirectoryRow(gateway, string(receipt.ClaimRow.MakeKey("job"))))
	require.Nil(t, scenario.serveSealChange(gateway, scenario.newSealRequest(makeKeySpan(6, 7)), true))
	for _, keyIndex := range []int{1, 4, 6} {
		scenario.servePut(gateway, keyIndex)
	}
	require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("job", 4)).Error, "other spans")
	preview, failure := scenario.previewPurge(gateway, makeRerun(scenario, "job", 1))
	require.Nil(t, failure)
	require.Equal(t, first.Cutoff, preview.Cutoff)
	require.Equal(t, first.Cutoff, scenario.servePurge(gateway, makeClaimOnly(scenario.makePurge("job", 1))).Cutoff)
	rerun := scenario.servePurge(gateway, scenario.makePurge("job", 1))
	require.Equal(t, first.Cutoff, rerun.Cutoff)
	require.True(t, scenario.hasRow(gateway, 1))
	require.Equal(t, rerun.PurgeId, scenario.servePurge(gateway, scenario.makePurge("job", 1)).PurgeId)
	require.Equal(t, pb.PurgeState_PURGE_STATE_COMMITTED, scenario.getPurgeState(gateway, rerun.PurgeId))

	for _, write := range []*pb.WriteRequest{scenario.makeSealedPurge("sealed", 6), scenario.makeBatch("batch", 3)} {
		require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "never applies twice")
	}
	require.True(t, scenario.hasRow(gateway, 6))

	scenario.finishRecoveryThrough(gateway)

	// A name that is new after the recovery behaves as usual, also before its receipt is published.
	fresh := scenario.servePurge(gateway, scenario.makeSealedPurge("new", 4))
	require.False(t, scenario.hasRow(gateway, 4))
	require.Equal(t, fresh.PurgeId, scenario.servePurge(gateway, scenario.makeSealedPurge("new", 4)).PurgeId)
	require.NoError(t, scenario.failure)
}

func (scenario *scenario) finishRecoveryThrough(gateway *machine) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() { gateway.node.Directory.FinishRecovery(nil, done) })
	}))
}

// giveUpClaim loses the name "job" of a run that has reached no data shard.
func (scenario *scenario) giveUpClaim(gateway *machine, giveUp func(operations func())) (response *pb.WriteResponse) {
	claim := makeClaimOnly(scenario.makePurge("job", 1))
	claim.Cutoff, claim.Purge.CutoffArgument = scenario.servePut(gateway, 1), pb.DefaultCutoffArgument
	giveUp(func() { response = scenario.servePurge(gateway, claim) })
	return response
}

func TestUnknownNameNeedsAnExplicitCutoffUntilTheRecoveryIsFinished(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	first := scenario.giveUpClaim(gateway, giveUp)
	scenario.runFor(time.Minute)
	scenario.servePut(gateway, 1)
	scenario.servePut(gateway, 4)
	relative, byKey := scenario.makePurge("job", 1), scenario.makePurge("job")
	relative.Cutoff, relative.Purge.CutoffArgument = scenario.servePut(gateway, 2), "--written-before 1ns"
	byKey.Mutations = []*pb.Mutation{{Key: makeKey(1), Delete: true}}
	for _, write := range []*pb.WriteRequest{
		scenario.makePurge("job", 1), scenario.makePurge("job", 4), scenario.makeSealedPurge("job", 1), relative, byKey,
	} {
		require.ErrorContains(t, scenario.serveWrite(gateway, write).Error, "needs an explicit cutoff")
	}
	explicit := scenario.makePurge("job", 1)
	explicit.Cutoff = first.Cutoff
	scenario.servePurge(gateway, explicit)
	require.True(t, scenario.hasRow(gateway, 1))
	require.True(t, scenario.hasRow(gateway, 4))

	scenario.finishRecoveryThrough(scenario.machines[founderCount+1])
	scenario.servePurge(gateway, scenario.makePurge("another job", 4))
	require.False(t, scenario.hasRow(gateway, 4))
}

// The operator finishes the recovery although lost purges will be rerun.
func TestRerunKeepsItsCutoffAfterItsNameIsLostAndItsTombstonesAreDropped(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	var first *pb.WriteResponse
	giveUp(func() {
		first = scenario.servePurge(gateway, scenario.makePurge("job", 1))
		scenario.servePurge(gateway, scenario.makeKeyPurge("by key", 2))
	})
	scenario.finishRecoveryThrough(gateway)
	for index := range shard.MaxNamedRunCount + 1 {
		scenario.servePurge(gateway, scenario.makePurge(fmt.Sprint("later job ", index), 5))
	}
	scenario.runFor(time.Minute)
	for _, keyIndex := range []int{1, 2, 4} {
		scenario.servePut(gateway, keyIndex)
	}
	require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("job", 4)).Error, "other spans")
	require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makeKeyPurge("by key", 2)).Error, "never applies twice")
	rerun := scenario.servePurge(gateway, scenario.makePurge("job", 1))
	require.Equal(t, first.Cutoff, rerun.Cutoff)
	require.Equal(t, rerun.PurgeId, scenario.servePurge(gateway, scenario.makePurge("job", 1)).PurgeId)
	for _, keyIndex := range []int{1, 2, 4} {
		require.True(t, scenario.hasRow(gateway, keyIndex))
	}
}

func TestNameThatAShardRemembersIsFreeOnceItsReceiptHasExpired(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	giveUp(func() { scenario.servePurge(gateway, scenario.makePurge("lost", 1)) })
	scenario.finishRecoveryThrough(gateway)
	scenario.servePurge(gateway, scenario.makePurge("kept", 2))
	scenario.setReceiptRetention(gateway, 1)
	scenario.runFor(3 * time.Minute)
	for index, name := range []string{"lost", "kept"} {
		scenario.servePut(gateway, 1+index)
		scenario.servePurge(gateway, scenario.makePurge(name, 1+index))
		require.False(t, scenario.hasRow(gateway, 1+index))
	}
}

// Only the lost disks knew the first run.
func TestRerunKeepsItsCutoffAfterTheClaimOfAnInterruptedRunIsLost(t *testing.T) {
	scenario, gateway, giveUp := startLostNameScenario(t, time.Second)
	scenario.giveUpClaim(gateway, giveUp)
	scenario.servePut(gateway, 1)
	scenario.finishRecoveryThrough(gateway)
	scenario.servePurge(gateway, scenario.makePurge("job", 1))
	assert.True(knownbug.ExpectFailure(t, "recovered-directory-loses-names"), scenario.hasRow(gateway, 1))
}
