package lsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// hideRowsInGroups writes rows at timestamp 1, and hides each rowsPerTombstone of them with one tombstone that commits at 2.
func (shard *fixture) hideRowsInGroups(tombstoneCount, rowsPerTombstone int) {
	var batch []tombstone.Tombstone
	for row := range tombstoneCount * rowsPerTombstone {
		key := string(makeSkippedKey(row))
		if shard.putKeys(1, key); row%rowsPerTombstone == 0 {
			batch = append(batch, makeTombstone(key, string(makeSkippedKey(row+rowsPerTombstone)), 1, 2))
		}
	}
	shard.AddTombstones(batch)
}

func TestFirstScanAfterARestartOrSplitDoesNotNeedTheBackground(t *testing.T) {
	countPagesAfter := func(rowsPerTombstone int, event func(*fixture)) int {
		isBackgroundStopped := false
		shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, SubmitTask: func(task func()) {
			if !isBackgroundStopped {
				task()
			}
		}})
		shard.putKeys(1, "a", "z")
		shard.hideRowsInGroups(1000, rowsPerTombstone)
		shard.publishCheckpoint(0)
		require.Equal(t, 1, shard.countPages(false))
		isBackgroundStopped = true
		event(shard)
		return shard.countPages(false)
	}
	require.Equal(t, 1, countPagesAfter(10, (*fixture).restartEngine))
	for name, event := range map[string]func(*fixture){
		"restart": (*fixture).restartEngine, "split": func(shard *fixture) { shard.splitAt("zz", 0) },
	} {
		assert.Equal(knownbug.ExpectFailure(t, "first-scan-outruns-index"), 1, countPagesAfter(200, event), name)
	}
}

func TestFirstHistoricalScanOfARefilledSpanIsCheap(t *testing.T) {
	countPagesAfterRestart := func(hasLaterPurge bool) int {
		shard := newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit})
		shard.putKeys(1, "a", "z")
		shard.hideRowsInGroups(skippedRowCount, 1)
		for row := range skippedRowCount {
			if row%7 != 0 { // With two versions of every key, the table's samples would all be old ones.
				shard.putKeys(4, string(makeSkippedKey(row)))
			}
		}
		if hasLaterPurge {
			shard.deleteRange("b", "c", 5)
		}
		shard.publishCheckpoint(0)
		shard.restartEngine()
		return shard.countPages(false)
	}
	require.Equal(t, 1, countPagesAfterRestart(false))
	assert.Equal(knownbug.ExpectFailure(t, "refilled-span-not-indexed"), 1, countPagesAfterRestart(true))
}

func TestLatestScansOfTwoShardsStayCheapUnderOneIndexBudget(t *testing.T) {
	countPagesOfLastRound := func(shardCount int, budgetBytes int64) (pageCount int, usedBytes int64) {
		shards := []*fixture{newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, VisibilityBytes: budgetBytes})}
		if shardCount == 2 {
			trees, err := shards[0].engine.CreateTrees([]TreeSpec{{ShardID: 2, ReplicaID: 1}})
			require.NoError(t, err)
			shards = append(shards, &fixture{t, shards[0].fs, shards[0].engine, shards[0].options, trees[0]})
		}
		const latestTimestamp = skippedRowCount + 2
		for _, shard := range shards {
			shard.putKeys(1, "z")
			var batch []tombstone.Tombstone
			for index, row := range rand.New(rand.NewPCG(1, 1)).Perm(skippedRowCount) {
				key := string(makeSkippedKey(row))
				shard.putKeys(1, key)
				batch = append(batch, makeTombstone(key, key+"\x00", 1, hlc.Timestamp(2+index)))
			}
			shard.AddTombstones(batch)
			shard.publishCheckpoint(0)
		}
		for range 10 {
			pageCount = 0
			for _, shard := range shards {
				pageCount += shard.countPagesForRows(nil, 0, latestTimestamp, 1)
			}
		}
		return pageCount, shards[0].engine.GetStats().VisibilityBytes
	}
	_, indexBytes := countPagesOfLastRound(1, 1<<30)
	pageCount, _ := countPagesOfLastRound(1, indexBytes/2)
	require.Equal(t, 1, pageCount, "one index drops its history")
	pageCount, _ = countPagesOfLastRound(2, indexBytes*7/4)
	assert.Equal(knownbug.ExpectFailure(t, "visibility-index-thrashing"), 2, pageCount)
}

func TestFirstScanSkipsLoadedRowsThatOnePurgeHides(t *testing.T) {
	countBlockReads := func(writeRow func(shard *fixture, key string)) int64 {
		shard := newFixtureWithOptions(t, Options{BlockCacheBytes: 1, SubmitTask: func(func()) {}})
		for row := range 5 * skippedRowCount {
			writeRow(shard, string(makeSkippedKey(row)))
		}
		shard.putKeys(4, "z")
		shard.publishCheckpoint(0)
		shard.purgeAll(2, 5)
		previousCount := shard.engine.GetStats().CacheMissCount
		shard.countPagesForRows(nil, 0, 5, 1)
		return shard.engine.GetStats().CacheMissCount - previousCount
	}
	const maxBlockCount = int64(10)
	require.Less(t, countBlockReads(func(shard *fixture, key string) { shard.putKeys(1, key) }), maxBlockCount)
	blockCount := countBlockReads(func(shard *fixture, key string) { shard.loadKeys(1, 3, key) })
	assert.Less(knownbug.ExpectFailure(t, "hidden-loaded-rows-slow-first-scan"), blockCount, maxBlockCount)
}

func TestTableWhoseRowsAreAllDeletedIsReclaimedInALargeShard(t *testing.T) {
	const rowCount = 200
	isReclaimed := func(deleteRows func(*fixture)) bool {
		shard, random, value := newFixture(t), rand.NewChaCha8([32]byte{}), make([]byte, 1000)
		putTable := func(prefix string, count int) {
			for row := range count {
				_, _ = random.Read(value)
				shard.Put(fmt.Appendf(nil, "%s/%04d", prefix, row), value, 1, tombstone.RequestID{})
			}
			shard.publishCheckpoint(0)
		}
		putTable("a", 20*rowCount)
		putTable("b", rowCount)
		deleted := shard.peekView().tables[1].file
		deleteRows(shard)
		shard.publishCheckpoint(10)
		shard.searchShadows()
		if compaction := shard.PlanCompaction(PlanOptions{MinReclaimedFraction: 0.5, MaxReclamationBytes: 1 << 30}); compaction != nil {
			require.NoError(t, compaction.Run())
		}
		return !containsFile(shard.peekView().tables, deleted)
	}
	require.True(t, isReclaimed(func(shard *fixture) { shard.deleteRange("b/", "b0", 2) }))
	assert.True(knownbug.ExpectFailure(t, "point-deleted-table-kept"), isReclaimed(func(shard *fixture) {
		for row := range rowCount {
			shard.Delete(fmt.Appendf(nil, "b/%04d", row), 2, tombstone.RequestID{})
		}
	}))
}

// tombstoneMeter is a ChangeVisitor that sums the sizes of the tombstones' bounds.
type tombstoneMeter struct{ byteCount int }

func (*tombstoneMeter) VisitVersion(*table.Entry) {}

func (meter *tombstoneMeter) VisitTombstone(part tombstone.Tombstone) {
	meter.byteCount += len(part.Span.Start) + len(part.Span.End)
}

// A feed sends a page as one response, which a client's limit on messages must admit.
func TestPageOfChangesEndsWithinOnePurgeOfManySpans(t *testing.T) {
	const maxBytes = 4 << 10
	shard, meter := newFixture(t), new(tombstoneMeter)
	shard.hideRowsInGroups(5000, 1)
	unread := ChangeWindow{After: 1, Through: 2}
	_, err := shard.peekView().ReadChanges(unread, math.MaxInt, meter)
	require.NoError(t, err)
	require.Greater(t, meter.byteCount, 10*maxBytes)
	for remainingBytes := meter.byteCount; ; {
		meter.byteCount = 0
		page, err := shard.peekView().ReadChanges(unread, maxBytes, meter)
		require.NoError(t, err)
		require.Less(t, meter.byteCount, 2*maxBytes)
		require.Equal(t, unread.Through, page.Through)
		if remainingBytes, unread.Span.Start = remainingBytes-meter.byteCount, page.Span.End; page.Span.IsUnbounded() {
			require.Zero(t, remainingBytes)
			return
		}
	}
}
