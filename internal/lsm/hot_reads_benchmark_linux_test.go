package lsm

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// getCachedBytes returns the size of the tables in the page cache. It needs Linux 6.5.
func (tree *loadedTree) getCachedBytes(tables []liveTable) (byteCount int64) {
	for _, live := range tables {
		file, err := os.Open(filepath.Join(tree.engine.options.Directory, live.file.number.GetFileName()))
		require.NoError(tree.t, err)
		var status unix.Cachestat_t
		require.NoError(tree.t, unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &status, 0))
		require.NoError(tree.t, file.Close())
		byteCount += int64(status.Cache) * int64(os.Getpagesize())
	}
	return byteCount
}

// BenchmarkHotReads reads the newest pages of 200 channels, about 1,000 times a second, during a task on a 256 MiB shard
// that is on disk only, and for a second after it. Run it with -benchtime 1x, and with TMPDIR on a disk.
func BenchmarkHotReads(b *testing.B) {
	shard := &fullShard{loadedTree: newLoadedTree(b, 32<<20, 32<<20), random: rand.New(rand.NewPCG(*benchmarkSeed, 0))}
	shard.putRows(2_000_000)
	shard.publishCheckpoint(0)
	readPage := func() { shard.scanPage(makeChannelSpan(25*shard.random.IntN(200)), true, pageRowCount) }
	repeatStep := func(runStep func() (isDone bool, err error)) {
		for isDone, err := false, error(nil); !isDone; require.NoError(b, err) {
			isDone, err = runStep()
		}
	}
	for _, task := range []struct {
		name string
		run  func()
	}{
		{"none", func() { time.Sleep(2 * time.Second) }},
		{"scrub", func() {
			var position ScrubPosition
			repeatStep(func() (isDone bool, err error) {
				_, isDone, err = shard.peekView().ScrubTable(&position, 4<<20)
				return isDone, err
			})
		}},
		{"snapshot", func() {
			reader := shard.OpenSnapshot()
			defer reader.Close()
			repeatStep(func() (isDone bool, err error) {
				_, isDone, err = reader.ReadChunk(256 << 10)
				return isDone, err
			})
		}},
		{"scan", func() { shard.scanPage(keyspan.Span{}, false, len(shard.channels)) }},
		{"merge", func() { shard.compactTables() }},
		{"rewrite", func() { shard.compactTables() }},
	} {
		b.Run(task.name, func(b *testing.B) {
			for b.Loop() {
				measureMeanNanoseconds(5000, readPage)
				shard.evictTables()
				previous := shard.AcquireView() // It keeps the files that a compaction replaces.
				var latencies []float64
				var missCount float64
				var isDone atomic.Bool
				var group sync.WaitGroup
				group.Go(func() {
					for ; !isDone.Load(); time.Sleep(time.Millisecond) {
						span := makeChannelSpan(25 * shard.random.IntN(200))
						latencies = append(latencies, measureMeanNanoseconds(1, func() {
							if !shard.scanCachedPage(span) {
								missCount++
								shard.scanPage(span, true, pageRowCount)
							}
						}))
					}
				})
				task.run()
				time.Sleep(time.Second)
				isDone.Store(true)
				group.Wait()
				cachedBytes := shard.getCachedBytes(previous.tables)
				if current := shard.peekView(); current != previous {
					cachedBytes += shard.getCachedBytes(current.tables)
				}
				previous.Release()
				require.NoError(b, shard.engine.Reclaim(0))
				slices.Sort(latencies)
				b.ReportMetric(latencies[len(latencies)*99/100]/1e3, "p99-µs")
				b.ReportMetric(100*missCount/float64(len(latencies)), "%-missed")
				b.ReportMetric(float64(cachedBytes)/(1<<20), "page-cache-MiB")
			}
		})
	}
}

func (tree *loadedTree) scanCachedPage(span keyspan.Span) (isCached bool) {
	view, err := tree.peekView().WithReadMode(ReadCached)
	rowCount := 0
	return err == nil && view.Scan(span, tree.clock, true, func([]byte, []byte, hlc.Timestamp) bool {
		rowCount++
		return rowCount < pageRowCount
	}) == nil
}
