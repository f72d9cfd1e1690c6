package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// countPagesForRows reads rowCount rows from start on. Each page but the last costs Options.PageWorkLimit.
func (shard *fixture) countPagesForRows(start []byte, writtenAfter, readTimestamp hlc.Timestamp, rowCount int) (pageCount int) {
	for span := (&keyspan.Span{Start: start}); span != nil; pageCount++ {
		var err error
		span, err = shard.peekView().ScanRecentPage(*span, writtenAfter, readTimestamp, false, func(_, _ []byte, _ hlc.Timestamp) bool {
			rowCount--
			return rowCount > 0
		})
		require.NoError(shard.t, err)
	}
	require.Zero(shard.t, rowCount)
	return pageCount
}

func TestRepeatedScansStayCheapWhenDeletionVectorsExceedTheScanCache(t *testing.T) {
	const liveRowCount, hiddenPerLiveRow, scanCount, rowsPerScan = 40, 1000, 50, 10
	countPages := func(cacheBytes int64) (pageCount int) {
		shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, ScanCacheBytes: cacheBytes})
		var batch []tombstone.Tombstone
		for row := range liveRowCount * hiddenPerLiveRow {
			key := string(makeSkippedKey(row))
			if shard.putKeys(1, key); row%hiddenPerLiveRow != hiddenPerLiveRow-1 {
				batch = append(batch, makeTombstone(key, key+"\x00", 1, 2))
			}
		}
		shard.AddTombstones(batch)
		shard.publishCheckpoint(0)
		random := rand.New(rand.NewPCG(1, 1))
		for range 5 { // The earlier rounds fill the cache.
			pageCount = 0
			for range scanCount {
				start := makeSkippedKey(random.IntN((liveRowCount - rowsPerScan) * hiddenPerLiveRow))
				pageCount += shard.countPagesForRows(start, 0, 3, rowsPerScan)
			}
		}
		return pageCount
	}
	require.Equal(t, scanCount, countPages(1<<30))
	assert.Less(t, countPages(160<<10), scanCount*3/2)
}

func TestScanWithWrittenAfterPaysForPointDeletesOnce(t *testing.T) {
	shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit})
	shard.addPointDeletes()
	shard.putKeys(2, "z")
	shard.publishCheckpoint(0)
	require.Greater(t, shard.countPagesForRows(nil, 1, 3, 1), 1)
	assert.Equal(t, 1, shard.countPagesForRows(nil, 1, 3, 1))
}

// Without the tombstones, each of these scans reads one table block, and one page.
func TestFirstScanBehindManyTombstonesIsCheap(t *testing.T) {
	shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit})
	shard.addHiddenRows()
	shard.putKeys(1, "z")
	shard.publishCheckpoint(0)
	shard.countPagesForRows(nil, 0, 3, 1)
	require.Equal(t, 1, shard.countPagesForRows(nil, 0, 3, 1))
	shard.restartEngine()
	assert.Equal(knownbug.ExpectFailure(t, "overlap-read-latency"), 1, shard.countPagesForRows(nil, 0, 3, 1))
}

// Each row is hidden soon after its write, so every block mixes hidden versions with later ones.
func TestScansAtVaryingTimestampsBehindManyTombstonesAreCheap(t *testing.T) {
	const scanCount, lastTimestamp = 20, 3*skippedRowCount + 3
	shard := newFixtureWithOptions(t, Options{PageWorkLimit: 1024})
	var batch []tombstone.Tombstone
	for index, row := range rand.New(rand.NewPCG(1, 1)).Perm(skippedRowCount) {
		key, timestamp := string(makeSkippedKey(row)), hlc.Timestamp(3*index+3)
		shard.putKeys(timestamp, key)
		batch = append(batch, makeTombstone(key, key+"\x00", timestamp, timestamp+1))
	}
	shard.AddTombstones(batch)
	shard.putKeys(1, "z")
	shard.publishCheckpoint(0)
	shard.countPagesForRows(nil, 0, lastTimestamp, 1)
	require.Equal(t, 1, shard.countPagesForRows(nil, 0, lastTimestamp, 1))
	pageCount := 0
	for index := range hlc.Timestamp(scanCount) {
		pageCount += shard.countPagesForRows(nil, 0, lastTimestamp-1-3000*index, 1)
	}
	assert.Equal(knownbug.ExpectFailure(t, "overlap-read-latency"), scanCount, pageCount)
}

func TestPointDeletesOfLargeRowsFreeTheirSpace(t *testing.T) {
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
		shard.publishCheckpoint(10)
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
	assert.True(knownbug.ExpectFailure(t, "point-delete-reclamation"),
		isReclaimed(func(shard *fixture, key string) { shard.Delete([]byte(key), 2, tombstone.RequestID{}) }))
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
	assert.True(knownbug.ExpectFailure(t, "point-delete-reclamation"), shard.isDeletionReclaimed(func() { shard.deleteRange("b/", "b0", 2) }))
}

func TestPurgeAmongManyCompressibleRowsFreesItsSpace(t *testing.T) {
	require.True(t, isPurgeReclaimed(t, 0, 0))
	assert.True(knownbug.ExpectFailure(t, "compressible-rows-hide-garbage"), isPurgeReclaimed(t, 4096, 16<<10))
}
