package lsm

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const skippedRowCount, smallWorkLimit = 20_000, 4096

func makeSkippedKey(row int) []byte { return fmt.Appendf(nil, "m%06d", row) }

func (shard *fixture) addPointDeletes() {
	for row := range skippedRowCount {
		shard.Delete(makeSkippedKey(row), 2, tombstone.RequestID{})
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
		"point deletes": (*fixture).addPointDeletes, "hidden rows": (*fixture).addHiddenRows, "later rows": (*fixture).addLaterRows,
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

func TestEmptyIntervalsServeAScanWithoutSummaries(t *testing.T) {
	runWithEachLayout(t, (*fixture).addHiddenRows, func(t *testing.T, shard *fixture, isReverse bool) {
		shard.countPages(isReverse)
		shard.summaries.removeAllSummaries()
		expected := shard.engine.GetStats().SummaryCount
		require.Equal(t, 1, shard.countPages(isReverse))
		require.Equal(t, expected, shard.engine.GetStats().SummaryCount, "the scan was expensive enough to record a summary")
	})
}

func TestPageReadsNothingFarBehindItsLastRow(t *testing.T) {
	shard := newFixture(t)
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

func TestScanCachesShareOneBudget(t *testing.T) {
	const budgetBytes = 64 << 10
	for _, isFlushed := range []bool{false, true} {
		for _, limitBytes := range []int64{budgetBytes, 1 << 30} {
			shard := newFixtureWithOptions(t, Options{ScanCacheBytes: limitBytes})
			shard.putKeys(1, "a", "z")
			if shard.addHiddenRows(); isFlushed {
				shard.publishCheckpoint(0)
			}
			shard.countPages(false)
			if usedBytes := shard.engine.GetStats().ScanCacheBytes; limitBytes == budgetBytes {
				require.LessOrEqual(t, usedBytes, limitBytes)
			} else {
				require.Greater(t, usedBytes, int64(8*skippedRowCount))
			}
			shard.publishCheckpoint(4)
			shard.compactTables()
			require.Zero(t, shard.engine.GetStats().ScanCacheBytes, "the caches outlive their tables, buffers or timestamps")
		}
	}
}

func (shard *fixture) isInSummary(value string) bool {
	if generations := shard.summaries.generations.Load(); generations != nil {
		for _, list := range generations {
			for _, summary := range list {
				if bytes.Contains(summary.rows.records, []byte(value)) {
					return true
				}
			}
		}
	}
	return false
}

func TestSummaryKeepsNoRowThatMayBeErased(t *testing.T) {
	for name, releaseRow := range map[string]func(*fixture){
		"GC threshold": func(shard *fixture) { shard.publishCheckpoint(5) },
		"split":        func(shard *fixture) { shard.splitAt("y", 0) },
		"close":        func(shard *fixture) { shard.Close() },
	} {
		shard := newFixture(t)
		shard.putKeys(1, "a", "z")
		shard.addPointDeletes()
		shard.countPages(false)
		require.True(t, shard.isInSummary("z@1"))
		shard.deleteRange("z", "", 4)
		outdated := shard.AcquireView()
		releaseRow(shard)
		_, err := scanRows(outdated, keyspan.Span{}, 3, false, 0)
		require.NoError(t, err)
		outdated.Release()
		require.False(t, shard.isInSummary("z@1"), name)
	}
}
