package lsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// newFixtureWithoutBackground returns a shard that runs no background task.
func newFixtureWithoutBackground(t *testing.T) *fixture {
	return newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, SubmitTask: func(func()) {}})
}

func TestFirstScanAfterARestartOrSplitDoesNotNeedTheBackground(t *testing.T) {
	events := map[string]func(*fixture){
		"restart":      (*fixture).restartEngine,
		"split, left":  func(shard *fixture) { shard.splitAt("zz", 0) },
		"split, right": func(shard *fixture) { shard.Tree = shard.splitAt("0", 0).Tree },
		"merge":        func(shard *fixture) { shard.mergeRight(shard.splitAt("b", 0), 0, 2, func() {}) },
	}
	for name, event := range events {
		for _, rowsPerTombstone := range []int{20, 200} {
			t.Run(fmt.Sprintf("%s/%d", name, rowsPerTombstone), func(t *testing.T) {
				shard := newFixtureWithoutBackground(t)
				shard.putKeys(1, "a", "z")
				shard.hideRowsInGroups(1000, rowsPerTombstone)
				shard.publishCheckpoint(0)
				if name != "restart" {
					shard.indexer.finishIndexing()
				}
				event(shard)
				require.Equal(t, 1, shard.countPages(false))
			})
		}
	}
}

// newFixtureWithLargeBacklog returns a shard whose writer has indexed as much as it may wait for, which is not all.
func newFixtureWithLargeBacklog(t *testing.T) *fixture {
	shard := newFixtureWithOptions(t, Options{PageWorkLimit: 256, SubmitTask: func(func()) {}})
	shard.putKeys(1, "a", "z")
	shard.hideRowsInGroups(1000, 200)
	shard.publishCheckpoint(0)
	shard.IndexBacklog()
	return shard
}

func TestOnlyAStartIndexesWithoutABound(t *testing.T) {
	shard := newFixtureWithLargeBacklog(t)
	require.Less(t, shard.engine.GetStats().IndexingWork, int64(2*eagerWorkPerTombstone*1000))
	shard.restartEngine()
	require.Equal(t, 1, shard.countPages(false))
}

func TestFirstScanAfterAPromotionDoesNotNeedTheBackground(t *testing.T) {
	pageCount := newFixtureWithLargeBacklog(t).countPages(false)
	assert.Equal(knownbug.ExpectFailure(t, "large-span-outruns-index"), 1, pageCount)
}

func TestCompactionThatRewritesLoadedRowsKeepsTheIndex(t *testing.T) {
	shard := newFixtureWithoutBackground(t)
	for row := range skippedRowCount {
		shard.loadKeys(1, 2, fmt.Sprintf("a%06d", row))
	}
	var batch []tombstone.Tombstone
	for row := range skippedRowCount {
		key := string(makeSkippedKey(row))
		if shard.loadKeys(1, 2, key); row != skippedRowCount/2 {
			batch = append(batch, makeTombstone(key, key+"\x00", 4, 5))
		}
	}
	shard.publishCheckpoint(0)
	shard.AddTombstones(batch)
	shard.IndexBacklog()
	shard.publishCheckpoint(3)
	shard.compactTables()
	require.True(t, shard.peekView().tables[0].file.hasRewrittenVersions)
	require.Equal(t, 1, shard.countPagesForRows([]byte("m"), 0, 5, 1))
}

func TestSplitDoesNotReadTheIndexedRowsAgain(t *testing.T) {
	const tombstoneCount = 1000
	countSplitWork := func(rowsPerTombstone int) int64 {
		shard := newFixtureWithoutBackground(t)
		shard.hideRowsInGroups(2*tombstoneCount, rowsPerTombstone)
		shard.publishCheckpoint(0)
		shard.indexer.finishIndexing()
		previousWork := shard.engine.GetStats().IndexingWork
		right := shard.splitAt(string(makeSkippedKey(tombstoneCount*rowsPerTombstone+7)), 0)
		for _, half := range []*fixture{shard, right} {
			require.NotEmpty(t, half.peekView().regions)
			half.requireIndexWithinSpan(3)
		}
		return shard.engine.GetStats().IndexingWork - previousWork
	}
	require.Less(t, countSplitWork(200), countSplitWork(20)*3/2)
}

func TestFirstHistoricalScanOfARefilledSpanIsCheap(t *testing.T) {
	laterPurges := map[string]func(*fixture){
		"none":      func(*fixture) {},
		"unrelated": func(shard *fixture) { shard.deleteRange("b", "c", 5) },
		"many": func(shard *fixture) {
			var batch []tombstone.Tombstone
			for index := range hlc.Timestamp(skippedRowCount) { // These cover the new rows' keys, and hide none.
				batch = append(batch, makeTombstone("b", "y", 1, 6+index))
			}
			shard.AddTombstones(batch)
		},
	}
	for name, addLaterPurges := range laterPurges {
		for _, rowCount := range []int{skippedRowCount / 10, skippedRowCount} {
			t.Run(fmt.Sprintf("%s/%d", name, rowCount), func(t *testing.T) {
				shard := newFixtureWithoutBackground(t)
				shard.putKeys(1, "a", "z")
				shard.hideRowsInGroups(rowCount, 1)
				for row := range rowCount {
					if row%7 != 0 { // With two versions of every key, the table's samples would all be old ones.
						shard.putKeys(4, string(makeSkippedKey(row)))
					}
				}
				addLaterPurges(shard)
				shard.publishCheckpoint(0)
				shard.restartEngine()
				require.Equal(t, 1, shard.countPages(false))
			})
		}
	}
}

// newShardsWithDeletes returns one or two shards of one engine, whose rows are deleted one by one in order.
func newShardsWithDeletes(t *testing.T, order []int, shardCount int, budgetBytes int64) []*fixture {
	shards := []*fixture{newFixtureWithOptions(t, Options{PageWorkLimit: smallWorkLimit, VisibilityBytes: budgetBytes})}
	if shardCount == 2 {
		trees, err := shards[0].engine.CreateTrees([]TreeSpec{{ShardID: 2, ReplicaID: 1}})
		require.NoError(t, err)
		shards = append(shards, &fixture{t, shards[0].fs, shards[0].engine, shards[0].options, trees[0]})
	}
	for _, shard := range shards {
		shard.putKeys(1, "z")
		var batch []tombstone.Tombstone
		for index, row := range order {
			key := string(makeSkippedKey(row))
			shard.putKeys(1, key)
			batch = append(batch, makeTombstone(key, key+"\x00", 1, hlc.Timestamp(2+index)))
		}
		shard.AddTombstones(batch)
		shard.publishCheckpoint(0)
	}
	return shards
}

func TestLatestScansOfTwoShardsStayCheapUnderOneIndexBudget(t *testing.T) {
	countPagesOfLastRound := func(shardCount int, budgetBytes int64) (pageCount int, usedBytes int64) {
		const latestTimestamp = skippedRowCount + 2
		shards := newShardsWithDeletes(t, rand.New(rand.NewPCG(1, 1)).Perm(skippedRowCount), shardCount, budgetBytes)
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
	assert.Equal(t, 2, pageCount)
}

func TestIdleShardLeavesTheIndexedHistoryOfAnother(t *testing.T) {
	countHistoricalPages := func(shardCount int, budgetBytes int64) (pageCount int, usedBytes int64) {
		shards := newShardsWithDeletes(t, slices.Sorted(slices.Values(rand.Perm(skippedRowCount))), shardCount, budgetBytes)
		for range 10 {
			pageCount = shards[0].countPagesForRows(nil, 0, skippedRowCount/5, 1)
		}
		return pageCount, shards[0].engine.GetStats().VisibilityBytes
	}
	pageCount, indexBytes := countHistoricalPages(1, 1<<30)
	require.Equal(t, 1, pageCount)
	pageCount, _ = countHistoricalPages(2, indexBytes*3/2)
	assert.Equal(knownbug.ExpectFailure(t, "idle-shard-drops-history"), 1, pageCount)
}

func TestFirstScanSkipsLoadedRowsThatOnePurgeHides(t *testing.T) {
	writers := map[string]func(shard *fixture, key string, row int){
		"ordinary": func(shard *fixture, key string, _ int) { shard.putKeys(1, key) },
		"loaded":   func(shard *fixture, key string, row int) { shard.loadKeys(1, hlc.Timestamp(3+row/1000), key) },
	}
	const purgeCommit, maxBlockCount = 1000, int64(10)
	for name, writeRow := range writers {
		for _, rowCount := range []int{skippedRowCount / 2, 5 * skippedRowCount} {
			for _, isFlushed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d/flushed=%t", name, rowCount, isFlushed), func(t *testing.T) {
					shard := newFixtureWithOptions(t, Options{BlockCacheBytes: 1, PageWorkLimit: smallWorkLimit / 4, SubmitTask: func(func()) {}})
					shard.EnableIndexedOrigins()
					for row := range rowCount {
						writeRow(shard, string(makeSkippedKey(row)), row)
					}
					if shard.putKeys(purgeCommit-1, "z"); isFlushed {
						shard.publishCheckpoint(0)
						shard.restartEngine()
					}
					shard.purgeAll(2, purgeCommit)
					previousCount := shard.engine.GetStats().CacheMissCount
					assert.Equal(t, 1, shard.countPagesForRows(nil, 0, purgeCommit, 1))
					assert.Less(t, shard.engine.GetStats().CacheMissCount-previousCount, maxBlockCount)
				})
			}
		}
	}
}

// Whole blocks and subtrees have one load's rows here, so a scan must decide from the index records alone.
func TestScansThatSkipLoadedBlocksMatchReferenceMap(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const keyCount = 6000
		random := rand.New(rand.NewPCG(seed, 8))
		model := &indexedModel{
			fixture: newFixtureWithoutBackground(t), random: random, reference: referenceMap{versions: map[string][]table.Entry{}}, clock: 200,
			keyCount: keyCount, maxWidth: keyCount,
		}
		model.shards = []*fixture{model.fixture}
		model.EnableIndexedOrigins()
		loadRows := func() {
			model.clock++
			model.lastLoad = model.clock
			highestOrigin := model.clock - hlc.Timestamp(random.IntN(60))
			for row, endRow := model.drawRows(); row < endRow; row++ {
				key, origin := makeSkippedKey(row), highestOrigin-hlc.Timestamp(20*min(random.IntN(500), 1))
				if current := model.reference.getVisibleVersion(string(key), model.clock); current == nil || current.GetOrigin() < origin {
					model.applyVersion(table.Entry{Key: key, Value: fmt.Appendf(nil, "%40d", model.clock), Timestamp: model.clock, LoadedOrigin: origin})
				}
			}
		}
		operations := []func(){loadRows, model.deleteRows, model.deleteRows, model.undoLastPurge, model.maintainTables, model.checkScan, model.checkScan}
		for range 60 {
			operations[random.IntN(len(operations))]()
		}
	})
}
