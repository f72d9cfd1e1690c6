package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The trimming of a recovery's plan waits for the base, and a purged bound that limits all keys waits for the trimming.
func TestBaseOfTheWatermarksPassesARecoveryWhileAllKeysLag(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureMergeAfterFirstRound)
	scenario.putEveryKey()
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", keyspan.Span{}, 0, done) }))
	scenario.purgeKeys(0, scenario.keyCount)
	scenario.runFor(3 * scenario.erasureDeadline)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(2 * time.Second)
	scenario.finishRecoveryThrough(scenario.machines[0])
	scenario.runFor(2 * scenario.erasureDeadline)
	directory := scenario.listRunning()[0].node.Directory
	marks, recoveryTimestamp := directory.GetWatermarks(), directory.GetRecoveries().GetLastPlan().StartTimestamp
	require.Less(t, uint64(marks.GetHighestIn(keyspan.Span{})), recoveryTimestamp)
	require.Greater(t, uint64(marks.Base), recoveryTimestamp)
	require.NoError(t, scenario.failure)
}
