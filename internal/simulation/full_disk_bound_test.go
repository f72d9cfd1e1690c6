package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestPurgedBoundIsErasedWhileOneDiskIsBelowItsReserve(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, configureAutomaticMerges)
	scenario.putEveryKey()
	key, full := scenario.splitAtNewRow(), scenario.machines[founderCount-1]
	scenario.setFreeDiskPercent(full, 8)
	scenario.runFor(scenario.historyDuration)
	require.True(t, full.node.Store.Disk.IsFull())
	require.False(t, full.node.Store.Disk.RefusesPointDeletes())
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * scenario.erasureDeadline)
	expectation := knownbug.ExpectFailure(t, "full-disk-keeps-purged-bound")
	assert.Equal(expectation, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	assert.Zero(expectation, scenario.countKey(key))

	require.NoError(t, full.disk.Remove(dataDirectory+"/.filler"))
	scenario.runFor(2 * scenario.erasureDeadline)
	require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	require.Zero(t, scenario.countKey(key))
}
