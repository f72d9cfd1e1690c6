package lsm

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

var writesGolden = flag.Bool("write-golden", false, "write the missing directories of testdata")

func TestBufferOrdersEntries(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Keys are made of pieces of mixed lengths, so that groups of them share long prefixes.
		pieces := []string{"", "\x00", "a", "b", "\xff", strings.Repeat("c", 7), strings.Repeat("d", 15), strings.Repeat("e", 40)}
		prefix, pieceCount := strings.Repeat("p", random.IntN(30)), 1+random.IntN(7)
		buffer := &writeBuffer{}
		var expected []table.Entry
		for range 8 {
			for range 1 + random.IntN(1<<random.IntN(13)) {
				key := prefix[:len(prefix)*min(1, random.IntN(3000))]
				for range pieceCount {
					key += pieces[random.IntN(len(pieces))]
				}
				expected = append(expected, table.Entry{Key: []byte(key), Timestamp: hlc.Timestamp(random.Uint64())})
				if buffer.addEntry(&expected[len(expected)-1]); seed%2 == 0 {
					buffer.extendIndex()
				}
			}
			slices.SortFunc(expected, func(left, right table.Entry) int { return left.Compare(&right) })
			var cursor bufferCursor
			mode := []table.Mode{table.ModeForward, table.ModeReverse, table.ModeBulk}[random.IntN(3)]
			cursor.open(buffer, keyspan.Span{}, mode)
			for index := range expected {
				if mode == table.ModeReverse {
					index = len(expected) - 1 - index
				}
				if actual := cursor.Next(); actual == nil || actual.Compare(&expected[index]) != 0 {
					require.Equal(t, &expected[index], actual, "mode %d, index %d", mode, index)
				}
			}
			require.Nil(t, cursor.Next())
		}
	})
}

// At timestamp T, key i holds the latest timestamp at or below T that is congruent to i, unless
// the range delete of every 500th timestamp removed it.
func TestConcurrentReadersWriterAndMaintenance(t *testing.T) {
	const keyCount, writeCount, deleteInterval, history = 200, 30_000, 500, 2000
	shard, keys := newFixture(t), makeNumberedKeys(keyCount)
	shard.SetExpectsReads(true)
	var applied atomic.Uint64
	var group errgroup.Group
	repeatWhileWriting := func(step func() error) {
		group.Go(func() (err error) {
			for err == nil && applied.Load() < writeCount {
				err = step()
				runtime.Gosched()
			}
			return err
		})
	}
	for reader := range 3 {
		repeatWhileWriting(func() error {
			readTimestamp := hlc.Timestamp(applied.Load())
			view := shard.AcquireView()
			defer view.Release()
			actual, err := scanRows(view, keyspan.Span{}, readTimestamp, reader == 0, 0)
			if expectedCount := min(keyCount, int(readTimestamp%deleteInterval)+1, int(readTimestamp)); readTimestamp < view.GetGCThreshold() || err != nil {
				return err
			} else if len(actual) != expectedCount {
				return fmt.Errorf("scan at %d: expected %d rows, actual %d", readTimestamp, expectedCount, len(actual))
			}
			for _, scanned := range actual {
				if scanned.Timestamp+keyCount <= readTimestamp || scanned.Value != makeValue(keys[scanned.Timestamp%keyCount], scanned.Timestamp) {
					return fmt.Errorf("scan at %d: unexpected row %v", readTimestamp, scanned)
				}
			}
			return nil
		})
	}
	repeatWhileWriting(func() error {
		if compaction := shard.PlanCompaction(PlanOptions{EraseThrough: hlc.Timestamp(applied.Load()).Add(-3 * history)}); compaction != nil {
			return compaction.Run()
		}
		shard.FindSplitKey()
		return shard.engine.Reclaim(hlc.Timestamp(applied.Load()))
	})
	var checkpoints errgroup.Group
	for timestamp := hlc.Timestamp(1); timestamp <= writeCount; timestamp++ {
		if shard.putKeys(timestamp, keys[timestamp%keyCount]); timestamp%deleteInterval == 0 {
			shard.deleteRange("", "", timestamp-1)
		}
		if applied.Store(uint64(timestamp)); timestamp%700 == 0 {
			require.NoError(t, checkpoints.Wait())
			checkpoints.Go(shard.BeginCheckpoint(nil, timestamp.Add(-history), timestamp).Publish)
		}
	}
	require.NoError(t, checkpoints.Wait())
	require.NoError(t, group.Wait())
	shard.requireStableValues(writeCount, makeValue(keys[0], writeCount))
}

func TestCorruptTableAffectsOnlyItsShard(t *testing.T) {
	left := newFixture(t)
	right := left.splitAt("m", 0)
	left.putKeys(10, "a")
	left.publishCheckpoint(0)
	right.putKeys(10, "x")
	right.publishCheckpoint(0)
	const path = testDirectory + "/00000001.table"
	require.True(t, left.fs.Corrupt(path, 0))
	_, _, _, err := left.AcquireView().Get([]byte("a"), 10)
	require.ErrorIs(t, err, ErrCorruption)
	require.ErrorIs(t, left.planTables().Run(), ErrCorruption)
	_, err = copySnapshot(left.Tree, newFixture(t).engine, 100)
	require.ErrorIs(t, err, ErrCorruption)

	require.True(t, left.fs.Corrupt(path, int64(len(left.fs.ReadFile(path))-1)))
	recovered := left.openEngine()
	require.ErrorIs(t, recovered[0].Err, ErrCorruption)
	right.Tree = recovered[1].Tree
	right.requireValues(10, "x@10")
	require.NoError(t, left.engine.RemoveShard(1))
	require.Equal(t, []string{testDirectory + "/00000002.table", testDirectory + "/MANIFEST"}, left.fs.ListFiles())
}

func TestMissingManifestIsCorruption(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "a")
	shard.publishCheckpoint(0)
	require.NoError(t, shard.fs.Remove(testDirectory+"/MANIFEST"))
	_, _, err := Open(shard.engine.options)
	require.ErrorIs(t, err, ErrCorruption)
	require.True(t, shard.isOnDisk("a@10"))
}

func TestWhollyHiddenTableIsDroppedWithoutReading(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, makeNumberedKeys(5000)...)
	shard.publishCheckpoint(0)
	shard.deleteRange("k", "k002", 20)
	shard.deleteRange("k002", "l", 22)
	shard.publishCheckpoint(30)
	shard.fs.SetInjector(func(operation memfs.Operation, _ string) error {
		require.NotEqual(t, memfs.OperationRead, operation)
		return nil
	})
	require.NoError(t, shard.PlanCompaction(PlanOptions{}).Run())
	require.Len(t, shard.fs.ListFiles(), 1)
}

func TestTieringBoundsTablesAndWriteAmplification(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(256*200)
	for round := range 256 {
		shard.putKeys(hlc.Timestamp(round+1), keys[200*round:][:200]...)
		shard.publishCheckpoint(0)
		for plan := shard.PlanCompaction(PlanOptions{}); plan != nil; plan = shard.PlanCompaction(PlanOptions{}) {
			require.NoError(t, plan.Run())
		}
		require.LessOrEqual(t, shard.GetStats().TableCount, 2*defaultFanIn)
	}
	stats := shard.engine.GetStats()
	require.Less(t, stats.CompactedBytes, 2*stats.FlushedBytes)
}

func TestImminentErasureDefersMergesUpToTwiceTheFanIn(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(2*defaultFanIn*200)
	for tableCount := 1; tableCount <= 2*defaultFanIn; tableCount++ {
		shard.putKeys(hlc.Timestamp(tableCount), keys[200*(tableCount-1):][:200]...)
		shard.publishCheckpoint(0)
		require.Equal(t, tableCount >= defaultFanIn, shard.PlanCompaction(PlanOptions{}) != nil)
		require.Equal(t, tableCount == 2*defaultFanIn, shard.PlanCompaction(PlanOptions{IsErasureImminent: true}) != nil)
	}
}

func TestSplitKeyIsAShortSeparatorNearTheMiddle(t *testing.T) {
	shard := newFixture(t)
	require.Nil(t, shard.FindSplitKey())
	for tenant, rowCount := range []int{3000, 1400, 3600, 2000} {
		for _, key := range makeNumberedKeys(rowCount) {
			shard.putKeys(10, fmt.Sprintf("tenant%d/%s", tenant, key))
		}
	}
	require.Equal(t, "tenant2", string(shard.FindSplitKey()))
	shard.publishCheckpoint(0)
	require.Equal(t, "tenant2", string(shard.FindSplitKey()))
	totalBytes := shard.GetStats().TableBytes
	right := shard.splitAt("tenant2", 0)
	require.InDelta(t, 0.56, float64(right.GetStats().TableBytes)/float64(totalBytes), 0.05)
	require.Len(t, shard.fs.ListFiles(), 2)
}

func TestEmptyTreeIsSmall(t *testing.T) {
	shard, specs := newFixture(t), make([]TreeSpec, 2000)
	for index := range specs {
		specs[index].ShardID = identity.ShardID(index + 2)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := shard.engine.CreateTrees(specs)
	require.NoError(t, err)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/uint64(len(specs)), uint64(4<<10))
}

func readChunks(t testing.TB) (chunks [][]byte) {
	source := newFixture(t)
	source.putKeys(10, "a", "b", "c")
	source.deleteRange("b", "c", 20)
	source.publishCheckpoint(0)
	reader := source.OpenSnapshot()
	defer reader.Close()
	for {
		chunk, isLast, err := reader.ReadChunk(1)
		require.NoError(t, err)
		if chunks = append(chunks, chunk); isLast {
			return chunks
		}
	}
}

func TestIncompleteSnapshotIsNotInstalled(t *testing.T) {
	chunks := readChunks(t)
	for omitted := range chunks {
		shard := newFixture(t)
		shard.putKeys(5, "z")
		writer := shard.engine.NewSnapshotWriter(TreeSpec{ShardID: 1})
		for _, chunk := range slices.Concat(chunks[:omitted], chunks[omitted+1:]) {
			_ = writer.WriteChunk(chunk)
		}
		_, err := writer.Install()
		require.Error(t, err)
		require.Len(t, shard.fs.ListFiles(), 1)
		shard.requireValues(30, "z@5")
	}
}

func FuzzSnapshotChunk(f *testing.F) {
	for _, chunk := range readChunks(f) {
		f.Add(chunk[5], chunk[chunkHeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		writer := newFixture(t).engine.NewSnapshotWriter(TreeSpec{ShardID: 1})
		for sequence, chunk := range [][]byte{append(make([]byte, chunkHeaderBytes), payload...), make([]byte, chunkHeaderBytes)} {
			chunk[4], chunk[5], chunk[6] = snapshotVersion, []byte{kind, chunkLastEntries}[sequence], byte(sequence)
			binary.LittleEndian.PutUint32(chunk, crc32.Checksum(chunk[4:], checksumTable))
			_ = writer.WriteChunk(chunk)
		}
		if tree, err := writer.Install(); err == nil {
			rows, err := scanRows(tree.AcquireView(), keyspan.Span{}, hlc.MaxTimestamp, false, 0)
			require.NoError(t, err)
			require.True(t, slices.IsSortedFunc(rows, func(left, right row) int { return strings.Compare(left.Key, right.Key) }))
		}
	})
}

// Every release must read these directories. A new format gets a new one.
func TestGoldenDirectoriesOpen(t *testing.T) {
	for _, name := range []string{"format-1", "format-2", "format-3", "format-4", "format-5", "format-5-origins", "format-5-runs"} {
		t.Run(name, func(t *testing.T) { checkGoldenDirectory(t, filepath.Join("testdata", name)) })
	}
}

func checkGoldenDirectory(t *testing.T, golden string) {
	keys := makeNumberedKeys(600)
	if _, err := os.Stat(golden); *writesGolden && err != nil {
		shard := &fixture{t: t}
		engine, _, err := Open(Options{FS: osfs.New(), Directory: golden, MaxTableBytes: 4 << 10})
		require.NoError(t, err)
		trees, err := engine.CreateTrees([]TreeSpec{{ShardID: 1, ReplicaID: 1}})
		require.NoError(t, err)
		shard.engine, shard.Tree = engine, trees[0]
		shard.EnableIndexedOrigins()
		engine.EnableBoundedTables()
		shard.putKeys(10, slices.Concat([]string{"a", "b", "c", "x"}, keys)...)
		shard.publishCheckpoint(0)
		shard.Put([]byte("a"), []byte("a@tie"), 10, tombstone.RequestID{ClientID: 1, Sequence: 2, Timestamp: 3})
		shard.Delete([]byte("b"), 15, tombstone.RequestID{})
		shard.deleteRange("c", keys[599], 20)
		shard.loadKeys(7, 25, "b", "c")
		shard.SetDeleteThreshold(3)
		shard.publishCheckpoint(5)
		shard.splitAt("m", 5)
		shard.interruptMerge(1)
		require.NoError(t, engine.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(golden)))
	engine, recovered, err := Open(Options{FS: osfs.New(), Directory: directory})
	require.NoError(t, err)
	require.Len(t, recovered, 2)
	left, right := &fixture{t: t, Tree: recovered[0].Tree}, &fixture{t: t, Tree: recovered[1].Tree}
	expected := []string{"a@tie", "b@10", "c@10"}
	for _, key := range keys {
		expected = append(expected, makeValue(key, 10))
	}
	left.requireValues(10, expected...)
	left.requireValues(21, "a@tie", makeValue(keys[599], 10))
	right.requireValues(21, "x@10")
	expectedDeleteThreshold := hlc.Timestamp(5)
	if filepath.Base(golden) >= "format-4" {
		left.requireValues(25, "a@tie", "b@7", "c@7", makeValue(keys[599], 10))
		expectedDeleteThreshold = 3
	}
	require.Equal(t, expectedDeleteThreshold, right.peekView().deleteThreshold)
	require.Equal(t, filepath.Base(golden) == "format-1", left.HasTableWithoutID())
	for compaction := left.PlanCompaction(PlanOptions{}); compaction != nil; compaction = left.PlanCompaction(PlanOptions{}) {
		require.NoError(t, compaction.Run())
	}
	require.False(t, left.HasTableWithoutID())
	left.requireValues(10, expected...)
	require.NoError(t, engine.Close())
}
