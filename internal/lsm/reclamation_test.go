package lsm

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/table"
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

// isPurgeReclaimed writes rows of zeros and 2 MB of random rows, which are nearly all of the file. It reports whether a
// purge of the random rows frees half of the file.
func isPurgeReclaimed(t *testing.T, compressibleRowCount, compressibleBytes int) bool {
	shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 1000)
	for row := range compressibleRowCount {
		shard.Put(fmt.Appendf(nil, "a/%04d", row), make([]byte, compressibleBytes), 1, tombstone.RequestID{})
	}
	for row := range 2000 {
		_, _ = random.Read(value)
		shard.Put(fmt.Appendf(nil, "b/%04d", row), value, 1, tombstone.RequestID{})
	}
	return shard.isDeletionReclaimed(func() { shard.deleteRange("b/", "b0", 2) })
}

// isDeletionReclaimed flushes the rows, calls deleteRows, and reports whether the next compaction frees half of the table bytes.
func (shard *fixture) isDeletionReclaimed(deleteRows func()) bool {
	shard.publishCheckpoint(0)
	initialBytes := shard.GetStats().TableBytes
	deleteRows()
	shard.publishCheckpoint(10)
	if compaction := shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.1, MaxReclamationBytes: 1 << 30}); compaction != nil {
		require.NoError(shard.t, compaction.Run())
	}
	return shard.GetStats().TableBytes < initialBytes/2
}

func TestPurgeAmongAFewLargeCompressibleRowsFreesItsSpace(t *testing.T) {
	require.True(t, isPurgeReclaimed(t, 16, 4<<20))
}

// sampleAsEarlierFormat makes the estimates of the first table follow its raw bytes.
func (shard *fixture) sampleAsEarlierFormat() {
	live := &shard.peekView().tables[0]
	file := live.file
	file.SpaceSamples, file.SpaceWeight, live.shadows = nil, int64(len(file.Samples)), nil
	for _, sample := range file.Samples {
		file.SpaceSamples = append(file.SpaceSamples, table.SpaceSample{Sample: sample, ShadowedFrom: hlc.MaxTimestamp, Weight: 1})
	}
}

func TestRewriteThatDidNotFitIsRepeatedOnlyWithMoreSpace(t *testing.T) {
	const smallRowCount, freeBytes = 2000, 1200 << 10
	deletions := map[string]func(shard *fixture){
		"range delete": func(shard *fixture) { shard.deleteRange("a/", "a0", 2) },
		"point deletes": func(shard *fixture) {
			for row := range smallRowCount {
				shard.Delete(fmt.Appendf(nil, "a/%04d", row), 2, tombstone.RequestID{})
			}
		},
	}
	for name, deleteRows := range deletions {
		t.Run(name, func(t *testing.T) {
			shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
			for row := range smallRowCount { // These are most of the rows and raw bytes, and little of the file.
				shard.Put(fmt.Appendf(nil, "a/%04d", row), make([]byte, 16<<10), 1, tombstone.RequestID{})
			}
			for row := range 100 {
				_, _ = random.Read(value)
				shard.Put(fmt.Appendf(nil, "b/%04d", row), value, 1, tombstone.RequestID{})
			}
			shard.publishCheckpoint(0)
			shard.sampleAsEarlierFormat()
			deleteRows(shard)
			shard.publishCheckpoint(10)
			shard.searchShadows()
			options := PlanOptions{IsDiskFull: true, MinReclaimedFraction: 0.1, MaxReclamationBytes: freeBytes}
			// Another writer has taken the space at first, which says nothing about the output.
			for _, spaceBytes := range []int64{0, freeBytes} {
				shard.fs.SetCapacity(shard.GetStats().TableBytes + spaceBytes)
				plan := shard.PlanCompaction(options)
				require.NotNil(t, plan)
				require.ErrorIs(t, plan.Run(), syscall.ENOSPC)
			}
			require.Nil(t, shard.PlanCompaction(options))

			options.MaxReclamationBytes = 4 * freeBytes
			shard.fs.SetCapacity(shard.GetStats().TableBytes + options.MaxReclamationBytes)
			require.NoError(t, shard.PlanCompaction(options).Run())
			require.Nil(t, shard.PlanCompaction(options))
		})
	}
}

func (shard *fixture) searchShadows() {
	if search := shard.PlanShadowSearch(); search != nil {
		search()
	}
}

func TestOverwritesWithinOneTableFreeTheirSpace(t *testing.T) {
	shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 20<<10)
	for row := range 100 {
		_, _ = random.Read(value)
		shard.Put(fmt.Appendf(nil, "%03d", row), value, 1, tombstone.RequestID{})
		shard.putKeys(2, fmt.Sprintf("%03d", row))
	}
	require.True(t, shard.isDeletionReclaimed(func() {}))
}

func TestPointDeletesAndOverwritesOfLargeRowsFreeTheirSpace(t *testing.T) {
	const rowCount, rowsPerLargeRow = 20_000, 100
	isReclaimed := func(deleteRow func(shard *fixture, key string)) bool {
		shard, largeValue := newFixture(t), make([]byte, 32<<10)
		random := rand.NewChaCha8([32]byte{})
		for row := range rowCount {
			if key := fmt.Sprintf("%05d", row); row%rowsPerLargeRow != 0 {
				shard.putKeys(1, key)
			} else {
				_, _ = random.Read(largeValue)
				shard.Put([]byte(key), largeValue, 1, tombstone.RequestID{})
			}
		}
		shard.publishCheckpoint(0)
		initialBytes := shard.peekView().tables[0].file.FileBytes
		for row := 0; row < rowCount; row += rowsPerLargeRow {
			deleteRow(shard, fmt.Sprintf("%05d", row))
		}
		shard.searchShadows()
		require.True(t, shard.FreesSpace(0, 10, initialBytes/2))
		shard.publishCheckpoint(10)
		shard.restartEngine()
		shard.searchShadows()
		if compaction := shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}); compaction != nil {
			require.NoError(t, compaction.Run())
		}
		var finalBytes int64
		for _, live := range shard.peekView().tables {
			finalBytes += live.file.FileBytes
		}
		return finalBytes < initialBytes/2
	}
	require.True(t, isReclaimed(func(shard *fixture, key string) { shard.deleteRange(key, key+"\x00", 2) }))
	assert.True(t,
		isReclaimed(func(shard *fixture, key string) { shard.Delete([]byte(key), 2, tombstone.RequestID{}) }))
	assert.True(t, isReclaimed(func(shard *fixture, key string) { shard.putKeys(2, key) }))
}

func TestRangeDeleteOfAFewVeryLargeRowsFreesTheirSpace(t *testing.T) {
	shard, largeValue := newFixture(t), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largeValue)
	for row := range 20_000 {
		shard.putKeys(1, fmt.Sprintf("a/%05d", row))
	}
	for row := range 3 {
		shard.Put(fmt.Appendf(nil, "b/%d", row), largeValue, 1, tombstone.RequestID{})
	}
	assert.True(t, shard.isDeletionReclaimed(func() { shard.deleteRange("b/", "b0", 2) }))
}

func TestPurgeAmongManyCompressibleRowsFreesItsSpace(t *testing.T) {
	require.True(t, isPurgeReclaimed(t, 0, 0))
	assert.True(t, isPurgeReclaimed(t, 4096, 16<<10))
}
