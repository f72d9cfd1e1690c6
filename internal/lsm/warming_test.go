package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHotRowsStayCachedAcrossACompaction(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(40_000)
	for parity := range 2 {
		for index := parity; index < len(keys); index += 2 {
			shard.putKeys(10, keys[index])
		}
		shard.publishCheckpoint(0)
	}
	readPages := func(firstIndex int) (missCount int64) {
		previousCount := shard.engine.GetStats().CacheMissCount
		for index := firstIndex; index < len(keys); index += 4000 {
			rows, err := scanRows(shard.peekView(), makeSpan(keys[index], keys[index+50]), 10, index%8000 < 4000, 20)
			require.NoError(t, err)
			require.Len(t, rows, 20)
		}
		return shard.engine.GetStats().CacheMissCount - previousCount
	}
	require.Positive(t, readPages(100))
	require.Zero(t, readPages(100))
	require.Positive(t, readPages(2100))
	shard.compactTables()
	require.Zero(t, readPages(100))
	require.GreaterOrEqual(t, readPages(2100), int64(10), "blocks that were read once are not hot")
}
