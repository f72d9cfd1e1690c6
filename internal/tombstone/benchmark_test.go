package tombstone

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	benchmarkTombstoneCount = 100_000
	benchmarkRowCount       = 250_000
	firstCommit             = hlc.Timestamp(10_000_000)
)

var overlapShapes = []string{"nested", "concentric", "staircase", "random", "short", "shuffled-cutoffs"}

func makeRowKey(row int) []byte {
	return fmt.Appendf(nil, "tenant/%06d/channel/%04d/message/%010d", 42, row/1000, row)
}

// generateTombstones returns tombstones over benchmarkRowCount rows, in commit order.
func generateTombstones(shape string, count int) []Tombstone {
	random := rand.New(rand.NewPCG(1, 2))
	tombstones := make([]Tombstone, count)
	for index := range tombstones {
		cutoff, offset := hlc.Timestamp(index+1), index*benchmarkRowCount/count
		start := random.IntN(benchmarkRowCount)
		end := start + 1 + random.IntN(200)
		switch shape {
		case "nested":
			start, end = 0, offset+1
		case "concentric":
			start, end = offset/2, benchmarkRowCount-offset/2
		case "staircase":
			start, end = offset, offset+benchmarkRowCount/10
		case "random":
			end = start + 1 + random.IntN(benchmarkRowCount-start)
		case "short":
			end = start + 1 + random.IntN(10)
		case "shuffled-cutoffs":
			cutoff = hlc.Timestamp(1 + random.IntN(count))
		}
		tombstones[index] = Tombstone{
			Span: keyspan.Span{Start: makeRowKey(start), End: makeRowKey(end)}, RuleVersion: CurrentRuleVersion,
			Cutoff: cutoff, Commit: firstCommit + hlc.Timestamp(index),
		}
	}
	return tombstones
}

// BenchmarkSeek times a new cursor that visits 1 or 50 consecutive rows at a random position.
func BenchmarkSeek(b *testing.B) {
	keys := make([][]byte, benchmarkRowCount)
	for row := range keys {
		keys[row] = makeRowKey(row)
	}
	for _, shape := range overlapShapes {
		tombstones := generateTombstones(shape, benchmarkTombstoneCount+999)
		index := new(Index).Insert(tombstones[:benchmarkTombstoneCount])
		for position := benchmarkTombstoneCount; position < len(tombstones); position++ {
			index = index.Insert(tombstones[position : position+1])
		}
		for _, age := range []string{"latest", "historical"} {
			for _, rowCount := range []int{1, 50} {
				b.Run(fmt.Sprintf("%s/%s/rows=%d", shape, age, rowCount), func(b *testing.B) {
					random := rand.New(rand.NewPCG(3, 4))
					for b.Loop() {
						readTimestamp := hlc.MaxTimestamp
						if age == "historical" {
							readTimestamp = firstCommit + hlc.Timestamp(random.IntN(benchmarkTombstoneCount))
						}
						cursor := index.NewCursor(readTimestamp)
						for _, key := range keys[random.IntN(len(keys)-rowCount):][:rowCount] {
							cursor.Seek(key)
						}
					}
				})
			}
		}
	}
}

// BenchmarkInsert builds an index of 100,000 tombstones in one batch and one at a time.
// slowest-ms excludes the deferred merges.
func BenchmarkInsert(b *testing.B) {
	for _, shape := range overlapShapes {
		tombstones := generateTombstones(shape, benchmarkTombstoneCount)
		for _, batchLength := range []int{benchmarkTombstoneCount, 1} {
			b.Run(fmt.Sprintf("%s/batch=%d", shape, batchLength), func(b *testing.B) {
				var index *Index
				var slowest time.Duration
				heapBefore := measureHeapBytes()
				for b.Loop() {
					index = nil
					for position := 0; position < len(tombstones); position += batchLength {
						start := time.Now()
						index = index.Insert(tombstones[position : position+batchLength])
						slowest = max(slowest, time.Since(start))
						index = index.MergeDeferred()(index)
					}
				}
				b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
				b.ReportMetric((measureHeapBytes()-heapBefore)/1e6, "index-MB")
				runtime.KeepAlive(index)
			})
		}
	}
}

func measureHeapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
