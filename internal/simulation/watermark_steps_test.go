package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// configureMergeAfterFirstRound lets the merge of a purged bound coincide with the first erasure rounds.
func configureMergeAfterFirstRound(parameters *parameters) {
	configureAutomaticMerges(parameters)
	parameters.historyDuration, parameters.erasureDeadline = 4*time.Second, 40*time.Second
}

// purgeBoundBesideHold makes the shard before a bound lag until it has split at a hold. A round that samples this stores a step at the bound.
func (scenario *scenario) purgeBoundBesideHold() (receipt *pb.Purge, key []byte) {
	scenario.putEveryKey()
	key = scenario.splitAtNewRow()
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", makeKeySpan(1, 3).GetKeySpan(), 0, done) }))
	return scenario.purgeKeys(3, 4), key
}

// In some seeds the cluster record loses the step only after the merge.
func TestWatermarkStepAtAMergedBoundIsErasedBeforeItsPurge(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			scenario := startScenario(t, seed, configureMergeAfterFirstRound)
			receipt, key := scenario.purgeBoundBesideHold()
			scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
			require.NoError(t, scenario.failure)
		})
	}
}

// The expirer copies the step to the attachment. In some seeds its next pass follows the request to erase the bound.
func TestAttachmentKeepsNoWatermarkStepAtAMergedBound(t *testing.T) {
	t.Parallel()
	keyCount := 0
	for seed := range uint64(30) {
		scenario := &scenario{t: t, cluster: newCluster(Options{Seed: seed})}
		source := &backupCluster{scenario: scenario, store: scenario.useRepository(map[string][]byte{})}
		scenario.parameters, scenario.backupTuning.LedgerInterval = getScenarioParameters(), time.Second
		configureMergeAfterFirstRound(&scenario.parameters)
		scenario.startMachines()
		scenario.requireProgress(scenario.findProblem)
		scenario.runFor(time.Second)
		scenario.client = scenario.newClient(true, 3*time.Second)
		receipt, key := scenario.purgeBoundBesideHold()
		source.createBackup()
		require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, scenario.erasureDeadline))
		require.NoError(t, scenario.failure)
		keyCount += scenario.countKey(key)
	}
	assert.Zero(t, keyCount)
}
