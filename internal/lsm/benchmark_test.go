package lsm

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// loadedTree is one tree on disk, maintained as the store does.
type loadedTree struct {
	*fixture
	bufferBytes int64
	fanIn       int
	clock       hlc.Timestamp
}

func newLoadedTree(b *testing.B, bufferBytes, cacheBytes int64) *loadedTree {
	return newLoadedTreeOn(b, osfs.New(), bufferBytes, cacheBytes)
}

func newLoadedTreeOn(b *testing.B, fileSystem env.FS, bufferBytes, cacheBytes int64) *loadedTree {
	engine, _, err := Open(Options{FS: fileSystem, Directory: b.TempDir(), BlockCacheBytes: cacheBytes})
	require.NoError(b, err)
	engine.EnableBoundedTables()
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	trees, err := engine.CreateTrees([]TreeSpec{{ShardID: 1}})
	require.NoError(b, err)
	return &loadedTree{fixture: &fixture{t: b, engine: engine, Tree: trees[0]}, bufferBytes: bufferBytes}
}

func (tree *loadedTree) putRow(key, value []byte) {
	tree.clock++
	if tree.Put(key, value, tree.clock, tombstone.RequestID{}); tree.engine.GetBufferBytes() > tree.bufferBytes {
		tree.publishCheckpoint(0)
		if compaction := tree.PlanCompaction(PlanOptions{FanIn: tree.fanIn, MaxRunCount: *benchmarkMaxRunCount}); compaction != nil {
			require.NoError(tree.t, compaction.Run())
		}
	}
}

func (tree *loadedTree) scanPage(span keyspan.Span, reverse bool, limit int) (rowCount int) {
	view := tree.AcquireView()
	defer view.Release()
	err := view.Scan(span, tree.clock, reverse, func([]byte, []byte, hlc.Timestamp) bool {
		rowCount++
		return rowCount < limit
	})
	if err != nil {
		tree.t.Fatal(err)
	}
	return rowCount
}

func (tree *loadedTree) getRow(key []byte, expectedBytes int) {
	view := tree.AcquireView()
	defer view.Release()
	if value, _, found, err := view.Get(key, tree.clock); !found || len(value) != expectedBytes {
		tree.t.Fatalf("get of %q returned %d bytes and error %v", key, len(value), err)
	}
}

func measureMeanNanoseconds(count int, operation func()) float64 {
	start := time.Now()
	for range count {
		operation()
	}
	return float64(time.Since(start)) / float64(count)
}

func makeChannelKey(channel, sequence int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte("channel/"), uint32(channel)), uint64(sequence))
}

func makeChannelSpan(channel int) keyspan.Span {
	return keyspan.Span{Start: makeChannelKey(channel, 0), End: makeChannelKey(channel+1, 0)}
}

// BenchmarkShapes loads 512 MiB, or 4 million rows, under random keys through a 32 MiB write buffer,
// and reads them through a 1 GiB cache. Run it with -benchtime 1x.
func BenchmarkShapes(b *testing.B) {
	for _, shape := range [][2]int{{16, 10}, {16, 200}, {16, 4 << 10}, {16, 64 << 10}, {16, 1 << 20}, {256, 200}, {8 << 10, 200}} {
		keyBytes, valueBytes := shape[0], shape[1]
		b.Run(fmt.Sprintf("key=%d/value=%d", keyBytes, valueBytes), func(b *testing.B) {
			random, rowCount := rand.New(rand.NewPCG(*benchmarkSeed, 0)), min(4<<20, 512<<20/(keyBytes+valueBytes))
			var source []byte
			for len(source) < 64<<20 {
				source = appendMessage(source, random, min(valueBytes, 1024))
			}
			keySource := make([]byte, rowCount+keyBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(*benchmarkSeed)}).Read(keySource)
			getKey := func(index int) []byte { return keySource[index:][:keyBytes] }
			for b.Loop() {
				tree, startCPU := newLoadedTree(b, 32<<20, 1<<30), getProcessCPU()
				for index := range rowCount {
					tree.putRow(getKey(index), source[index*valueBytes%(len(source)-valueBytes):][:valueBytes])
				}
				b.ReportMetric(float64(getProcessCPU()-startCPU)/float64(rowCount), "load-cpu-ns/row")
				b.ReportMetric(measureMeanNanoseconds(1, func() { require.Equal(b, rowCount, tree.scanPage(keyspan.Span{}, false, rowCount+1)) })/float64(rowCount), "full-scan-ns/row")
				b.ReportMetric(measureMeanNanoseconds(min(rowCount, 100_000), func() { tree.getRow(getKey(random.IntN(rowCount)), valueBytes) }), "ns/get")
				b.ReportMetric(measureMeanNanoseconds(min(rowCount, 100_000), func() { tree.scanPage(keyspan.Span{Start: getKey(random.IntN(rowCount))}, false, 50) }), "ns/page")
			}
		})
	}
}

// BenchmarkFirstPageAfterPurge reads a channel that was purged of 5,000,000 rows, with an empty block
// cache. A fifth of the rows are in the write buffer. Run it with -benchtime 1x.
func BenchmarkFirstPageAfterPurge(b *testing.B) {
	for _, reverse := range []bool{true, false} {
		b.Run(fmt.Sprintf("reverse=%t", reverse), func(b *testing.B) {
			for b.Loop() {
				tree, value := newLoadedTree(b, 128<<20, 64<<20), make([]byte, 50)
				tree.SetExpectsReads(true)
				for sequence := range 5_000_000 {
					if tree.putRow(makeChannelKey(1, sequence), value); sequence%1000 == 0 {
						tree.putRow(makeChannelKey(0, sequence), value)
					}
				}
				span := makeChannelSpan(1)
				tree.deleteRange(string(span.Start), string(span.End), tree.clock)
				tree.putRow(makeChannelKey(1, 5_000_000), value)
				b.ReportMetric(measureMeanNanoseconds(1, func() { require.Equal(b, 1, tree.scanPage(span, reverse, 50)) })/1e3, "first-page-µs")
			}
		})
	}
}

// BenchmarkFirstReadOfFullBuffer builds the index of a 256 MiB write buffer, as the first read after a promotion does.
func BenchmarkFirstReadOfFullBuffer(b *testing.B) {
	tree, random, value := newLoadedTree(b, 1<<40, 0), rand.New(rand.NewPCG(1, 1)), make([]byte, 120)
	for sequence := 0; tree.engine.GetBufferBytes() < 256<<20; sequence++ {
		tree.putRow(makeChannelKey(random.IntN(5000), sequence), value)
	}
	for b.Loop() {
		tree.active.index = bufferIndex{}
		tree.active.hasNewRecords.Store(true)
		require.Equal(b, 50, tree.scanPage(makeChannelSpan(7), true, 50))
	}
}

// BenchmarkKeyWithManyVersions reads a key that has 1,000,000 versions within the history.
func BenchmarkKeyWithManyVersions(b *testing.B) {
	tree, key := newLoadedTree(b, 16<<20, 64<<20), []byte("counter")
	for range 1_000_000 {
		tree.putRow(key, make([]byte, 8))
	}
	tree.getRow(key, 8)
	b.Run("get", func(b *testing.B) {
		for b.Loop() {
			tree.getRow(key, 8)
		}
	})
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			tree.scanPage(keyspan.Span{}, true, 50)
		}
	})
}
