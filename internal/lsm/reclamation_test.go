package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/tombstone"
)

func TestFullDiskRewritesOnlyTheTablesWhoseOutputFits(t *testing.T) {
	shard := newFixture(t)
	for _, prefix := range []string{"a", "b", "c"} {
		for index := range 1000 {
			shard.putKeys(10, fmt.Sprintf("%s%03d", prefix, index))
		}
		shard.publishCheckpoint(0)
	}
	shard.deleteRange("a", "b700", 20)
	require.False(t, shard.FreesSpace(0, 20, 0))
	require.True(t, shard.FreesSpace(0, 21, 0))
	require.False(t, shard.FreesSpace(0, 21, 1<<20))
	require.False(t, shard.FreesSpace(21, 30, 0))
	shard.publishCheckpoint(30)

	tables := shard.peekView().tables
	for index, freeBytes := range []int64{0, tables[1].file.FileBytes / 2} {
		options := PlanOptions{IsDiskFull: true, MinReclaimedFraction: 0.1, MaxReclamationBytes: freeBytes}
		plan := shard.PlanCompaction(options)
		require.Len(t, plan.inputs, 1)
		require.Same(t, tables[index].file, plan.inputs[0].file)
		require.NoError(t, plan.Run())
		require.Nil(t, shard.PlanCompaction(options))
	}
	require.Zero(t, shard.GetStats().GarbageBytes)
}

// putMixedRows publishes a table of 20,000 rows at timestamp 1, and returns the keys of those that have valueBytes.
func (shard *fixture) putMixedRows(rowsPerLargeRow, valueBytes int) (largeKeys []string) {
	random, largeValue := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for row := range 20_000 {
		if key := fmt.Sprintf("%05d", row); row%rowsPerLargeRow != 0 {
			shard.putKeys(1, key)
		} else {
			_, _ = random.Read(largeValue)
			shard.Put([]byte(key), largeValue, 1, tombstone.RequestID{})
			largeKeys = append(largeKeys, key)
		}
	}
	shard.publishCheckpoint(0)
	return largeKeys
}

// searchShadows also checks that the search is not due again.
func (shard *fixture) searchShadows(through hlc.Timestamp) {
	if search := shard.PlanShadowSearch(through); search != nil {
		require.NoError(shard.t, search())
	}
	require.Nil(shard.t, shard.PlanShadowSearch(through))
}

func TestPointDeletesOfLargeRowsFreeTheirSpace(t *testing.T) {
	removals := map[string]func(shard *fixture, key string){
		"range delete": func(shard *fixture, key string) { shard.deleteRange(key, key+"\x00", 4) },
		"point delete": func(shard *fixture, key string) { shard.Delete([]byte(key), 5, tombstone.RequestID{}) },
		"overwrite":    func(shard *fixture, key string) { shard.putKeys(5, key) },
	}
	steps := []func(shard *fixture){
		func(*fixture) {}, func(shard *fixture) { shard.publishCheckpoint(0) }, func(shard *fixture) { shard.compactTables() }, (*fixture).restartEngine,
	}
	for name, removeRow := range removals {
		for rowsPerLargeRow, valueBytes := range map[int]int{100: 32 << 10, 7000: 2 << 20} {
			for stepCount := 1; stepCount <= len(steps); stepCount++ {
				t.Run(fmt.Sprintf("%s of %d bytes, %d steps", name, valueBytes, stepCount), func(t *testing.T) {
					shard, options := newFixture(t), PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}
					largeKeys := shard.putMixedRows(rowsPerLargeRow, valueBytes)
					initialBytes := shard.GetStats().TableBytes
					shard.searchShadows(10)
					for _, key := range largeKeys {
						removeRow(shard, key)
					}
					for _, step := range steps[:stepCount] {
						step(shard)
					}
					shard.searchShadows(10)
					require.False(t, shard.FreesSpace(0, 4, 0))
					require.True(t, shard.FreesSpace(0, 5, initialBytes/2))
					require.False(t, shard.FreesSpace(5, 10, 0))
					shard.publishCheckpoint(4)
					require.Nil(t, shard.PlanCompaction(options))

					shard.publishCheckpoint(10)
					compaction := shard.PlanCompaction(options)
					require.NotNil(t, compaction)
					require.NoError(t, compaction.Run())
					require.Less(t, shard.GetStats().TableBytes, initialBytes/10)
					shard.searchShadows(10)
					require.Nil(t, shard.PlanCompaction(options))
				})
			}
		}
	}
}

func TestShadowedRowsOfASmallTableAreFreedWithoutTheOlderTables(t *testing.T) {
	shard := newFixture(t)
	shard.putMixedRows(100, 32<<10)
	shard.Put([]byte("small"), make([]byte, 64<<10), 2, tombstone.RequestID{})
	shard.publishCheckpoint(0)
	shard.Delete([]byte("small"), 5, tombstone.RequestID{})
	shard.publishCheckpoint(10)
	shard.searchShadows(10)
	options := PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}
	compaction := shard.PlanCompaction(options)
	require.NotNil(t, compaction)
	require.Equal(t, shard.peekView().tables[1:], compaction.inputs)
	require.NoError(t, compaction.Run())
	shard.searchShadows(10)
	require.Nil(t, shard.PlanCompaction(options))
}
