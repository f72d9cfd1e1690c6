package lsm

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

var (
	benchmarkChannelCount = flag.Int("channels", 5000, "channels of BenchmarkFullShard")
	benchmarkValueBytes   = flag.Int("value-bytes", 200, "value size of BenchmarkFullShard")
	benchmarkMaxRunCount  = flag.Int("max-runs", 0, "replaces the run limit in benchmarks")
	benchmarkRowsPerRead  = flag.Int("rows-per-read", 20, "rows that BenchmarkFullShard writes per cold page; messaging has about 4")
	benchmarkShardMiB     = flag.Int64("shard-mib", 1024, "final size of BenchmarkFullShard")
)

// requestCountingFS counts the disk requests of a machine whose page cache holds only what was read since
// cachedPages was cleared. It is not safe for concurrent use.
type requestCountingFS struct {
	env.FS
	// While cachedPages is nil, every page counts as cached.
	cachedPages             map[filePage]bool
	requestCount, readBytes int64
}

type filePage struct {
	path  string
	index int64
}

type requestCountingFile struct {
	env.File
	system *requestCountingFS
	path   string
}

func (system *requestCountingFS) Open(path string) (env.File, error) {
	file, err := system.FS.Open(path)
	return &requestCountingFile{file, system, path}, err
}

// requestPages counts one request, unless the range is cached.
func (file *requestCountingFile) requestPages(offset, length int64) (wasCached bool) {
	const pageBytes = 4096
	pages := file.system.cachedPages
	previousCount := len(pages)
	for index := offset / pageBytes; pages != nil && index*pageBytes < offset+length; index++ {
		pages[filePage{file.path, index}] = true
	}
	if len(pages) > previousCount {
		file.system.requestCount++
	}
	return len(pages) == previousCount
}

func (file *requestCountingFile) StartReadahead(offset, length int64) {
	file.requestPages(offset, length)
}

func (file *requestCountingFile) ReadAt(destination []byte, offset int64) (int, error) {
	file.requestPages(offset, int64(len(destination)))
	file.system.readBytes += int64(len(destination))
	return file.File.ReadAt(destination, offset)
}

func (file *requestCountingFile) ReadOnceAt(destination []byte, offset int64) (int, error) {
	return file.ReadAt(destination, offset)
}

// TryReadAt starts a request after a miss, as Linux does.
func (file *requestCountingFile) TryReadAt(destination []byte, offset int64) bool {
	if !file.requestPages(offset, int64(len(destination))) {
		return false
	}
	count, _ := file.ReadAt(destination, offset)
	return count == len(destination)
}

// fullShard is a shard with its share of the memory of a 16 GiB node that stores 225 GB.
type fullShard struct {
	*loadedTree
	disk   *requestCountingFS
	random *rand.Rand
	// channels holds the channel of each row, by sequence number.
	channels []int32
}

// putRows skews the channels' activity: the square of a uniform variable has a density of x^-0.5.
func (shard *fullShard) putRows(rowCount int) {
	var value []byte
	for range rowCount {
		uniform := shard.random.Float64()
		channel := int(uniform*uniform*float64(*benchmarkChannelCount)) * 7919 % *benchmarkChannelCount
		value = appendMessage(value[:0], shard.random, *benchmarkValueBytes)
		shard.putRow(makeChannelKey(channel, len(shard.channels)), value)
		shard.channels = append(shard.channels, int32(channel))
	}
}

func (shard *fullShard) getKey(sequence int) []byte {
	return makeChannelKey(int(shard.channels[sequence]), sequence)
}

func (shard *fullShard) readNewestPage() {
	shard.scanPage(makeChannelSpan(shard.random.IntN(*benchmarkChannelCount)), true, pageRowCount)
}

func (shard *fullShard) readOlderPage() {
	sequence := shard.random.IntN(len(shard.channels))
	shard.scanPage(keyspan.Span{Start: makeChannelKey(int(shard.channels[sequence]), 0), End: shard.getKey(sequence)}, true, pageRowCount)
}

func (shard *fullShard) readRow() {
	shard.getRow(shard.getKey(shard.random.IntN(len(shard.channels))), *benchmarkValueBytes)
}

// countRequests returns the mean disk requests of read with an empty page cache.
func (shard *fullShard) countRequests(readCount int, read func()) float64 {
	shard.disk.requestCount = 0
	for range readCount {
		shard.disk.cachedPages = map[filePage]bool{}
		read()
	}
	shard.disk.cachedPages = nil
	return float64(shard.disk.requestCount) / float64(readCount)
}

func (shard *fullShard) reportErasure(b *testing.B, name string) {
	shard.clock += 2
	shard.publishCheckpoint(shard.clock)
	shard.disk.readBytes = 0
	previousBytes := shard.engine.GetStats().CompactedBytes
	for shard.GetErasedThrough() < shard.clock {
		require.NoError(b, shard.PlanCompaction(PlanOptions{EraseThrough: shard.clock}).Run())
	}
	b.ReportMetric(float64(shard.engine.GetStats().CompactedBytes-previousBytes)/(1<<20), "written-MiB/erasure-"+name)
	b.ReportMetric(float64(shard.disk.readBytes)/(1<<20), "read-MiB/erasure-"+name)
}

// BenchmarkFullShard grows a shard to 1 GiB under cold reads. At 13 sizes from five eighths of that on, it counts the
// disk requests of cold reads, and times the same reads from the page cache. Then it erases. Run it with -benchtime 1x.
func BenchmarkFullShard(b *testing.B) {
	const roundCount, timedReadCount = 13, 5000
	finalBytes := *benchmarkShardMiB << 20
	for b.Loop() {
		disk, random := &requestCountingFS{FS: osfs.New()}, rand.New(rand.NewPCG(*benchmarkSeed, 0))
		shard := &fullShard{loadedTree: newLoadedTreeOn(b, disk, 4<<20, finalBytes/100), disk: disk, random: random}
		totals := map[string]float64{}
		for round := range int64(roundCount) {
			for shard.GetStats().TableBytes < finalBytes/32*(20+round) {
				shard.putRows(*benchmarkRowsPerRead)
				shard.countRequests(1, shard.readNewestPage)
			}
			totals["runs"] += float64(shard.GetStats().RunCount)
			for index, read := range []func(){shard.readNewestPage, shard.readOlderPage, shard.readRow} {
				name, startCPU := []string{"newest-page", "older-page", "get"}[index], getProcessCPU()
				measureMeanNanoseconds(timedReadCount, read)
				totals["cpu-µs/"+name] += float64(getProcessCPU()-startCPU) / timedReadCount / 1e3
				totals["requests/"+name] += shard.countRequests(200, read)
			}
		}
		for unit, total := range totals {
			b.ReportMetric(total/roundCount, unit)
		}
		stats := shard.engine.GetStats()
		b.ReportMetric(1+float64(stats.CompactedBytes)/float64(stats.FlushedBytes), "write-amplification")

		b.ReportMetric(float64(stats.MetadataBytes<<10)/float64(stats.TableBytes), "metadata-MiB/GiB")
		for _, live := range shard.peekView().tables {
			live.file.ReleaseResources()
		}
		measureMeanNanoseconds(timedReadCount, shard.readOlderPage)
		b.ReportMetric(float64(shard.engine.GetStats().MetadataBytes<<10)/float64(stats.TableBytes), "index-MiB/GiB")

		shard.reportErasure(b, "first")
		shard.putRows(1000)
		shard.reportErasure(b, "after-inserts")
		shard.deleteRange(string(shard.getKey(0))+"a", string(shard.getKey(0))+"b", shard.clock)
		shard.reportErasure(b, "after-empty-delete")
		shard.putRow(shard.getKey(len(shard.channels)-1), nil)
		shard.reportErasure(b, "after-recent-edit")
	}
}
