package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestErasureAtTheReadThresholdKeepsWhatHidesALateWrite(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(20, "deleted", "overwritten", "purged", "readable")
	shard.publishCheckpoint(10)
	shard.Delete([]byte("deleted"), 30, tombstone.RequestID{})
	shard.putKeys(30, "overwritten")
	shard.deleteRange("p", "q", 30)
	shard.putKeys(50, "readable")
	shard.publishCheckpoint(10)
	require.Nil(t, shard.PlanCompaction(PlanOptions{EraseThrough: 10, ReadThreshold: 40}), "the erasure is not due")

	options := PlanOptions{EraseThrough: 40, ReadThreshold: 40}
	require.NoError(t, shard.PlanCompaction(options).Run())
	require.Nil(t, shard.PlanCompaction(options))
	require.Equal(t, hlc.Timestamp(40), shard.peekView().GetGCThreshold())
	require.Equal(t, hlc.Timestamp(10), shard.GetErasedThrough())
	for _, value := range []string{"deleted@20", "overwritten@20", "purged@20"} {
		require.False(t, shard.isOnDisk(value), value)
	}
	shard.restartEngine()
	shard.putKeys(15, "deleted", "late", "overwritten", "purged")
	shard.requireStableValues(40, "late@15", "overwritten@30", "readable@20")
}
