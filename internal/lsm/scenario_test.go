package lsm

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Each test reproduces a failure of another system, or of a model of this one without a rule.

// HBASE-15968, cqlite 498.
func TestTieIsResolvedAlikeInEveryOrder(t *testing.T) {
	for schedule := range 6 * 8 {
		shard := newFixture(t)
		steps := []func(){func() { shard.putKeys(20, "j") }, func() { shard.deleteRange("a", "z", 20) }, func() { shard.putKeys(21, "k") }}
		for position, order := 0, schedule/8; len(steps) > 0; position++ {
			index := order % len(steps)
			order /= len(steps)
			steps[index]()
			if steps = slices.Delete(steps, index, index+1); schedule>>position&1 == 1 {
				shard.publishCheckpoint(0)
			}
		}
		shard.requireValues(20, "j@20")
		shard.requireStableValues(21, "k@21")
	}
}

// ScyllaDB 1745.
func TestTombstoneOutlivesCoveredVersionOutsideTheCompaction(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "k")
	shard.publishCheckpoint(0)
	shard.deleteRange("a", "z", 20)
	shard.putKeys(25, "m")
	shard.publishCheckpoint(30)
	shard.compactTables(1)
	shard.publishCheckpoint(30)
	shard.restartEngine()
	require.Equal(t, 1, shard.GetStats().TombstoneCount)
	shard.requireStableValues(30, "m@25")
	require.Zero(t, shard.GetStats().TombstoneCount)
}

// ScyllaDB 20044, CockroachDB 162085.
func TestCompactionPlannedBeforeSplitIsDiscarded(t *testing.T) {
	left := newFixture(t)
	left.putKeys(10, "k", "w")
	left.publishCheckpoint(0)
	left.deleteRange("a", "z", 20)
	left.publishCheckpoint(30)
	plan := left.PlanCompaction(PlanOptions{EraseThrough: 30})
	right := left.splitAt("m", 30)
	right.putKeys(40, "x")
	require.NoError(t, plan.Run())
	require.Zero(t, left.engine.GetStats().CompactionCount)
	left.compactTables()
	left.publishCheckpoint(40)
	left.requireValues(40)
	right.requireValues(40, "x@40")
}

// Pebble 67.
func TestNewerVersionSurvivesCompactionOfEitherTable(t *testing.T) {
	shard := newFixture(t)
	for _, key := range []string{"b", "y"} {
		shard.putKeys(5, key)
		shard.publishCheckpoint(0)
	}
	shard.deleteRange("a", "z", 10)
	shard.putKeys(20, "m")
	shard.publishCheckpoint(30)
	shard.compactTables(1, 2)
	shard.requireValues(30, "m@20")
	shard.compactTables(0)
	shard.requireStableValues(30, "m@20")
}

// Pebble 720.
func TestOutdatedPlanDoesNotDropRewrittenTable(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(5, "k")
	shard.publishCheckpoint(0)
	shard.deleteRange("a", "z", 10)
	shard.publishCheckpoint(15)
	plan := shard.PlanCompaction(PlanOptions{})
	shard.putKeys(20, "k")
	shard.publishCheckpoint(30)
	shard.compactTables()
	require.NoError(t, plan.Run())
	shard.requireStableValues(30, "k@20")
}

// TiKV 18091.
func TestDroppingHiddenTableDoesNotExposeOlderVersion(t *testing.T) {
	for _, gcThreshold := range []hlc.Timestamp{25, 31} {
		shard := newFixture(t)
		shard.putKeys(10, "a", "k", "z")
		shard.publishCheckpoint(0)
		shard.Delete([]byte("k"), 20, tombstone.RequestID{})
		shard.publishCheckpoint(0)
		shard.deleteRange("j", "l", 30)
		shard.publishCheckpoint(gcThreshold)
		shard.compactTables(1)
		shard.requireValues(gcThreshold, "a@10", "z@10")
		shard.requireStableValues(31, "a@10", "z@10")
	}
}

// RocksDB 6429.
func TestSnapshotTombstonesApplyWithoutRestart(t *testing.T) {
	leader, follower := newFixture(t), newFixture(t)
	for _, shard := range []*fixture{leader, follower} {
		shard.putKeys(10, "k")
		shard.publishCheckpoint(0)
		shard.requireValues(15, "k@10")
	}
	leader.deleteRange("a", "z", 20)
	leader.publishCheckpoint(0)
	var err error
	follower.Tree, err = copySnapshot(leader.Tree, follower.engine, 100)
	require.NoError(t, err)
	follower.requireValues(20, "k@10")
	follower.requireStableValues(21)
}

// RocksDB 9453 and 6062.
func TestTombstoneInFrozenBufferAppliesFromItsCommit(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "j")
	shard.publishCheckpoint(0)
	shard.putKeys(10, "k")
	shard.deleteRange("a", "z", 20)
	shard.BeginCheckpoint(nil, 0, 21)
	shard.requireValues(15, "j@10", "k@10")
	shard.requireStableValues(21)
}

func makeNumberedKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("k%06d", index))
	}
	return keys
}

// RocksDB 11786.
func TestSkippingHiddenRowsKeepsReadErrors(t *testing.T) {
	keys := makeNumberedKeys(5000)
	for failedRead, hasFailed := 0, true; hasFailed; failedRead++ {
		shard := newFixture(t)
		for timestamp := range hlc.Timestamp(3) {
			shard.putKeys(10+timestamp, keys...)
			shard.publishCheckpoint(0)
		}
		shard.deleteRange(keys[300], keys[4700], 20)
		readCount := 0
		shard.fs.SetInjector(func(memfs.Operation, string) error {
			if readCount++; readCount == failedRead+1 {
				return memfs.ErrInjected
			}
			return nil
		})
		rows, err := scanRows(shard.AcquireView(), keyspan.Span{}, 30, failedRead%2 == 0, 0)
		if hasFailed = readCount > failedRead; hasFailed {
			require.ErrorIs(t, err, memfs.ErrInjected)
		} else {
			require.NoError(t, err)
			require.Len(t, rows, 600)
			require.Greater(t, failedRead, 4)
		}
	}
}

// RocksDB 6788, ScyllaDB 9661.
func TestEmptyAndInvertedSpansRemoveNothing(t *testing.T) {
	spans := [][2]string{{"a", "m"}, {"m", "m"}, {"n", "z"}, {"z", "a"}}
	for rotation := range spans {
		shard := newFixture(t)
		shard.putKeys(10, "b", "m", "y", "z")
		for _, span := range slices.Concat(spans[rotation:], spans[:rotation]) {
			shard.deleteRange(span[0], span[1], 20)
		}
		shard.publishCheckpoint(0)
		shard.restartEngine()
		shard.requireStableValues(30, "m@10", "z@10")
	}
}

// ScyllaDB 10913.
func TestAdjacentTombstones(t *testing.T) {
	shard := newFixture(t)
	shard.deleteRange("a", "c", 10)
	shard.putKeys(15, "b", "c", "d")
	shard.deleteRange("a", "b", 20)
	shard.deleteRange("b", "d", 30)
	shard.requireStableValues(31, "d@15")
}

// ScyllaDB 11668.
func TestResumedScanKeepsItsTombstone(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, strings.Split("abcdefghijklmnopqrstuvwxy", "")...)
	shard.deleteRange("c", "w", 20)
	shard.putKeys(25, "m")
	shard.requireStableValues(30, "a@10", "b@10", "m@25", "w@10", "x@10", "y@10")
}

// CASSANDRA-13340.
func TestTombstoneAcrossManyBlocks(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		shard, keys := newFixture(t), makeNumberedKeys(10_000)
		if shard.putKeys(10, keys...); isFlushed {
			shard.publishCheckpoint(0)
		}
		shard.deleteRange(keys[1000], keys[9000], 20)
		var expected []string
		for _, key := range slices.Concat(keys[:1000], keys[9000:]) {
			expected = append(expected, makeValue(key, 10))
		}
		shard.requireValues(30, expected...)
	}
}

// RocksDB 11407.
func TestNestedTombstonesTakeLinearSpace(t *testing.T) {
	const count = 100_000
	shard, keys := newFixture(t), makeNumberedKeys(count+2)
	for index := 1; index <= count; index++ {
		shard.putKeys(hlc.Timestamp(2*index), keys[index+1])
		shard.deleteRange(keys[0], keys[index], hlc.Timestamp(2*index))
		if index%1000 == 0 {
			shard.publishCheckpoint(0)
		}
	}
	require.Less(t, len(shard.fs.ReadFile(testDirectory+"/MANIFEST")), 100*count)
	shard.restartEngine()
	shard.requireStableValues(2*count+1, makeValue(keys[count], 2*count-2), makeValue(keys[count+1], 2*count))
}

// RocksDB 9911.
func TestUnboundedTombstone(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "a", "z", "\xff\xff")
	shard.deleteRange("m", "", 20)
	shard.requireStableValues(30, "a@10")
}

// Hudi 2135.
func TestErasureIncludesTablesSharedWithSiblingsAndReaders(t *testing.T) {
	const secret = "4f1c9e07b2d85a63"
	left := newFixture(t)
	left.putKeys(10, "a")
	left.Put([]byte("x"), []byte(secret), 10, tombstone.RequestID{})
	left.publishCheckpoint(15)
	right := left.splitAt("m", 15)
	view := left.AcquireView()
	right.deleteRange("w", "y", 20)
	eraseShard := func(shard *fixture) {
		shard.publishCheckpoint(30)
		require.NoError(t, shard.PlanCompaction(PlanOptions{EraseThrough: 30}).Run())
	}
	for _, step := range []func(){func() { eraseShard(right) }, func() { eraseShard(left) }, view.Release} {
		require.NoError(t, left.engine.Reclaim(30))
		require.Less(t, left.engine.GetErasedThrough(), hlc.Timestamp(21))
		require.True(t, left.isOnDisk(secret))
		step()
	}
	require.NoError(t, left.engine.Reclaim(30))
	require.EqualValues(t, 30, left.engine.GetErasedThrough())
	left.fs.Crash()
	require.False(t, left.isOnDisk(secret))
}

func TestWatermarkRemembersDroppedShadowingVersion(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "k")
	shard.publishCheckpoint(0)
	shard.putKeys(20, "k")
	shard.putKeys(40, "k")
	shard.publishCheckpoint(50)
	require.EqualValues(t, 19, shard.GetErasedThrough())
}

func TestIdleTreeIsErasedWithoutRewriting(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "k")
	shard.publishCheckpoint(0)
	shard.publishCheckpoint(1000)
	require.EqualValues(t, 1000, shard.GetErasedThrough())
	require.Nil(t, shard.PlanCompaction(PlanOptions{EraseThrough: 1000}))
}

func TestTombstoneThatCoversNothingStaysAboveTheThreshold(t *testing.T) {
	shard := newFixture(t)
	shard.deleteRange("a", "z", 12)
	shard.publishCheckpoint(9) // A put is prepared at 10.
	shard.restartEngine()
	shard.Put([]byte("k"), []byte("k@11"), 11, tombstone.RequestID{ClientID: 1})
	shard.requireValues(12, "k@11")
	shard.requireStableValues(13)
}

func TestCompactionUsesOnlyThePublishedCheckpoint(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(15, "j", "k")
	shard.putKeys(30, "k")
	shard.publishCheckpoint(10)
	shard.deleteRange("a", "z", 40)
	shard.BeginCheckpoint(nil, 50, 50)
	shard.compactTables()
	shard.restartEngine()
	shard.requireValues(20, "j@15", "k@15")
	shard.requireValues(50, "j@15", "k@30")
}

func TestPointDeleteOutlivesOlderVersionInNewerTable(t *testing.T) {
	shard := newFixture(t)
	shard.Delete([]byte("k"), 20, tombstone.RequestID{})
	shard.publishCheckpoint(0)
	shard.Put([]byte("k"), []byte("k@15"), 15, tombstone.RequestID{ClientID: 1})
	shard.publishCheckpoint(30)
	shard.compactTables(0)
	shard.requireStableValues(30)
	require.Zero(t, shard.GetStats().TableCount)
}

func TestRequestIDOrdersTiedVersionsInAnyTwoSources(t *testing.T) {
	for _, sequences := range [][]uint64{{0, 1}, {1, 0}, {2, 1}} {
		shard := newFixture(t)
		for _, sequence := range sequences {
			shard.publishCheckpoint(0)
			shard.Put([]byte("k"), fmt.Appendf(nil, "k@%d", sequence), 10, tombstone.RequestID{Sequence: sequence})
		}
		shard.requireStableValues(10, fmt.Sprintf("k@%d", slices.Max(sequences)))
	}
}
