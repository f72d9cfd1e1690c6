package lsm

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// evictTables removes the engine's tables, and no other file, from the page cache.
func (tree *loadedTree) evictTables() {
	for _, live := range tree.peekView().tables {
		file, err := os.Open(filepath.Join(tree.engine.options.Directory, live.file.number.GetFileName()))
		require.NoError(tree.t, err)
		require.NoError(tree.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(tree.t, file.Close())
	}
}

func getDiskReadBytes() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return 512 * usage.Inblock
}

// BenchmarkColdPages loads 2.2 GiB of rows through 8 MiB of write buffer and 32 MiB of block cache. At 20
// moments of the load's second half it reads the newest 50 rows of random channels, each time with
// no table in the page cache. Run it with -benchtime 1x, and with TMPDIR on the disk to measure.
func BenchmarkColdPages(b *testing.B) {
	const channelCount, rowCount, roundCount, pagesPerRound = 20_000, 10_700_000, 20, 100
	for _, fanIn := range []int{2, 4, 6, 8} {
		b.Run(fmt.Sprintf("fan-in=%d", fanIn), func(b *testing.B) {
			for b.Loop() {
				tree, random := newLoadedTree(b, 8<<20, 32<<20), rand.New(rand.NewPCG(*benchmarkSeed, 0))
				tree.fanIn = fanIn
				var value []byte
				var latencies []float64
				var blockCount, diskBytes, tableCount int64
				readPage := func() { tree.scanPage(makeChannelSpan(random.IntN(channelCount)), true, 50) }
				for sequence := range rowCount {
					value = appendMessage(value[:0], random, 200)
					tree.putRow(makeChannelKey(random.IntN(channelCount), sequence), value)
					if sequence < rowCount/2 || (sequence+1)%(rowCount/2/roundCount) != 0 {
						continue
					}
					measureMeanNanoseconds(500, readPage) // It warms the block cache.
					startStats, startBytes := tree.engine.GetStats(), getDiskReadBytes()
					for range pagesPerRound {
						tree.evictTables()
						latencies = append(latencies, measureMeanNanoseconds(1, readPage))
					}
					blockCount += tree.engine.GetStats().CacheMissCount - startStats.CacheMissCount
					diskBytes, tableCount = diskBytes+getDiskReadBytes()-startBytes, tableCount+startStats.TableCount
				}
				slices.Sort(latencies)
				stats, pageCount := tree.engine.GetStats(), float64(len(latencies))
				b.ReportMetric(latencies[len(latencies)/2]/1e3, "p50-µs/page")
				b.ReportMetric(latencies[len(latencies)*99/100]/1e3, "p99-µs/page")
				b.ReportMetric(float64(blockCount)/pageCount, "block-reads/page")
				b.ReportMetric(float64(diskBytes>>10)/pageCount, "disk-KiB/page")
				b.ReportMetric(float64(tableCount)/roundCount, "tables")
				b.ReportMetric(1+float64(stats.CompactedBytes)/float64(stats.FlushedBytes), "write-amplification")
			}
		})
	}
}

// BenchmarkColdScan reads 200,000 rows in each direction, with no table in the page cache.
func BenchmarkColdScan(b *testing.B) {
	const rowCount = 200_000
	tree, random := newLoadedTree(b, 1<<30, 1<<20), rand.New(rand.NewPCG(*benchmarkSeed, 0))
	for sequence := range rowCount {
		tree.putRow(makeChannelKey(1, sequence), appendMessage(nil, random, 200))
	}
	tree.publishCheckpoint(0)
	for _, reverse := range []bool{false, true} {
		b.Run(fmt.Sprintf("reverse=%t", reverse), func(b *testing.B) {
			for b.Loop() {
				tree.evictTables()
				require.Equal(b, rowCount, tree.scanPage(makeChannelSpan(1), reverse, rowCount+1))
			}
		})
	}
}
