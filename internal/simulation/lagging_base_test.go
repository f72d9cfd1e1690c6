package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The trimming of a recovery's plan waits for the base, and a purged bound that limits all keys waits for the trimming.
func TestBaseOfTheWatermarksRisesWhileAllKeysLag(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureMergeAfterFirstRound)
	scenario.putEveryKey()
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", keyspan.Span{}, 0, done) }))
	scenario.purgeKeys(0, scenario.keyCount)
	scenario.runFor(3 * scenario.erasureDeadline)
	directory := scenario.listRunning()[0].node.Directory
	previous := directory.GetWatermarks()
	require.Less(t, previous.GetHighestIn(keyspan.Span{}), previous.Base)
	scenario.runFor(2 * scenario.erasureDeadline)
	require.Equal(t, previous.GetLowest(), directory.GetWatermarks().GetLowest())
	require.Greater(t, directory.GetWatermarks().Base, previous.Base)
	require.NoError(t, scenario.failure)
}
