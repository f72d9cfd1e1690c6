package lsm

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const skippedRowCount, smallWorkLimit = 20_000, 4096

func makeSkippedKey(row int) []byte { return fmt.Appendf(nil, "m%06d", row) }

func (shard *fixture) addPointDeletes() {
	for row := range skippedRowCount {
		shard.deleteWithoutProbe(makeSkippedKey(row), 2)
	}
}

func (shard *fixture) addHiddenRows() {
	var batch []tombstone.Tombstone
	for row := range skippedRowCount {
		key := string(makeSkippedKey(row))
		shard.putKeys(1, key)
		batch = append(batch, makeTombstone(key, key+"\x00", 1, 2))
	}
	shard.AddTombstones(batch)
}

func (shard *fixture) addLaterRows() {
	for row := range 10 * skippedRowCount {
		shard.putKeys(9, string(makeSkippedKey(row)))
	}
}

// countPages scans everything at timestamp 3, and requires the rows "a" and "z".
func (shard *fixture) countPages(isReverse bool) (pageCount int) {
	var actual []string
	for span := new(keyspan.Span); span != nil; pageCount++ {
		unread, err := shard.peekView().ScanPage(*span, 3, isReverse, func(key, _ []byte, _ hlc.Timestamp) bool {
			actual = append(actual, string(key))
			return true
		})
		require.NoError(shard.t, err)
		require.True(shard.t, unread == nil || span.ContainsSpan(*unread) && !span.Equal(*unread) && !unread.IsEmpty())
		span = unread
	}
	require.ElementsMatch(shard.t, []string{"a", "z"}, actual)
	return pageCount
}

func runWithEachLayout(t *testing.T, addRows func(*fixture), test func(t *testing.T, shard *fixture, isReverse bool)) {
	for _, isFlushed := range []bool{false, true} {
		for _, isReverse := range []bool{false, true} {
			t.Run(fmt.Sprintf("flushed=%t/reverse=%t", isFlushed, isReverse), func(t *testing.T) {
				shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit})
				shard.putKeys(1, "a", "z")
				if addRows(shard); isFlushed {
					shard.publishCheckpoint(0)
				}
				test(t, shard, isReverse)
			})
		}
	}
}

func TestFirstScanEndsAtTheWorkLimitAndLaterOnesDoNot(t *testing.T) {
	for name, addRows := range map[string]func(*fixture){
		"point deletes": (*fixture).addPointDeletes, "later rows": (*fixture).addLaterRows,
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachLayout(t, addRows, func(t *testing.T, shard *fixture, isReverse bool) {
				require.GreaterOrEqual(t, shard.countPages(isReverse), 3)
				require.Equal(t, 1, shard.countPages(isReverse))
				shard.publishCheckpoint(0)
				shard.compactTables()
				require.Equal(t, 1, shard.countPages(isReverse))
			})
		})
	}
}

func TestTombstonesAreIndexedBeforeTheFirstScan(t *testing.T) {
	runWithEachLayout(t, (*fixture).addHiddenRows, func(t *testing.T, shard *fixture, isReverse bool) {
		require.Equal(t, 1, shard.countPages(isReverse))
		expectedWork := shard.engine.GetStats().IndexingWork
		shard.publishCheckpoint(0)
		shard.compactTables()
		require.Equal(t, 1, shard.countPages(isReverse))
		require.Equal(t, expectedWork, shard.engine.GetStats().IndexingWork)
	})
}

func TestScanOfHiddenRowsEndsAtTheWorkLimitWithoutAnIndex(t *testing.T) {
	addRows := func(shard *fixture) {
		shard.engine.options.SubmitTask = func(func()) {}
		shard.addHiddenRows()
	}
	runWithEachLayout(t, addRows, func(t *testing.T, shard *fixture, isReverse bool) {
		require.GreaterOrEqual(t, shard.countPages(isReverse), 3)
	})
}

func TestPageReadsNothingFarBehindItsLastRow(t *testing.T) {
	shard := newFixtureWithOptions(t, Options{SubmitTask: func(func()) {}})
	shard.addHiddenRows()
	shard.publishCheckpoint(0)
	shard.putKeys(3, "m000500a")
	rows, err := scanRows(shard.peekView(), keyspan.Span{}, 3, false, 1)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Less(t, shard.engine.GetStats().CacheMissCount, int64(10))
}

func TestReadsSeekPastTheVersionsOfAKey(t *testing.T) {
	const versionCount = 100_000
	shard := newFixtureWithOptions(t, Options{BlockCacheBytes: 1})
	shard.putKeys(1, "a", "z")
	for timestamp := range hlc.Timestamp(versionCount) {
		shard.putKeys(1+timestamp, "m")
	}
	shard.publishCheckpoint(0)
	_, timestamp, _, err := shard.peekView().Get([]byte("m"), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, timestamp)
	for _, isReverse := range []bool{false, true} {
		rows, err := scanRows(shard.peekView(), keyspan.Span{}, versionCount, isReverse, 0)
		require.NoError(t, err)
		require.Len(t, rows, 3)
		require.EqualValues(t, versionCount, rows[1].Timestamp)
	}
	require.Less(t, shard.engine.GetStats().CacheMissCount, int64(40))
}

func TestVisibilityIndexStaysWithinItsBudget(t *testing.T) {
	const budgetBytes = 8 << 10
	for _, isFlushed := range []bool{false, true} {
		for _, limitBytes := range []int64{budgetBytes, 1 << 30} {
			shard := newFixtureWithOptions(t, Options{VisibilityBytes: limitBytes})
			shard.putKeys(1, "a", "z")
			if shard.addHiddenRows(); isFlushed {
				shard.publishCheckpoint(0)
			}
			shard.countPages(false)
			if usedBytes := shard.engine.GetStats().VisibilityBytes; limitBytes == budgetBytes {
				require.LessOrEqual(t, usedBytes, limitBytes)
			} else {
				require.Greater(t, usedBytes, int64(budgetBytes))
			}
			shard.publishCheckpoint(4)
			shard.compactTables()
			require.Zero(t, shard.engine.GetStats().VisibilityBytes, "the index outlives its versions")
		}
	}
}

func TestIndexKeepsNoKeyThatMayBeErased(t *testing.T) {
	for name, releaseKeys := range map[string]func(*fixture){
		"GC threshold": func(shard *fixture) { shard.publishCheckpoint(5) },
		"split": func(shard *fixture) { // The index of each half keeps that half's keys.
			for _, half := range []*fixture{shard, shard.splitAt("y", 0)} {
				half.requireIndexWithinSpan(5)
				half.publishCheckpoint(5)
				half.compactTables()
			}
		},
		"close": func(shard *fixture) { shard.Close() },
	} {
		shard := newFixture(t)
		shard.putKeys(1, "a", "z")
		shard.addPointDeletes()
		shard.countPages(false)
		require.Positive(t, shard.engine.GetStats().VisibilityBytes)
		shard.deleteRange("z", "", 4)
		releaseKeys(shard)
		require.Zero(t, shard.engine.GetStats().VisibilityBytes, name)
	}
}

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

func TestRepeatedScansStayCheapWhenTheHistoryExceedsTheIndexBudget(t *testing.T) {
	const liveRowCount, hiddenPerLiveRow, scanCount, rowsPerScan = 40, 1000, 50, 10
	countPages := func(cacheBytes int64) (pageCount int) {
		shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, VisibilityBytes: cacheBytes})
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
	assert.Equal(t, 1, shard.countPagesForRows(nil, 0, 3, 1))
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
	assert.Equal(t, scanCount, pageCount)
}

func TestColdPageReadsOnlyTheTablesThatHoldItsRows(t *testing.T) {
	const tableCount, channelCount, tableRowCount = 6, 4, 200
	shard := newFixtureWithOptions(t, Options{BlockCacheBytes: 1})
	for sequence := range tableCount * tableRowCount {
		for channel := range channelCount {
			shard.Put(makeChannelKey(channel, sequence), make([]byte, 200), hlc.Timestamp(1+sequence), tombstone.RequestID{})
		}
		if (sequence+1)%tableRowCount == 0 {
			shard.publishCheckpoint(0)
		}
	}
	for sequence := 30; sequence < tableCount*tableRowCount-30; sequence += 37 {
		for _, isReverse := range []bool{false, true} {
			span, expectedLast := keyspan.Span{Start: makeChannelKey(1, sequence), End: makeChannelSpan(1).End}, sequence+19
			if isReverse {
				span, expectedLast = keyspan.Span{Start: makeChannelSpan(1).Start, End: makeChannelKey(1, sequence)}, sequence-20
			}
			previousCount := shard.engine.GetStats().CacheMissCount
			rows, err := scanRows(shard.peekView(), span, hlc.MaxTimestamp, isReverse, 20)
			require.NoError(t, err)
			require.Equal(t, string(makeChannelKey(1, expectedLast)), rows[19].Key)
			require.LessOrEqual(t, shard.engine.GetStats().CacheMissCount-previousCount, int64(3))
		}
	}
}
