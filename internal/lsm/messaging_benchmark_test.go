package lsm

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osenv"
	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

var (
	benchmarkSeed      = flag.Uint64("seed", 1, "seed of BenchmarkMessaging")
	benchmarkBuffer    = flag.Int64("buffer-mib", 192, "write buffer budget of BenchmarkMessaging")
	benchmarkHugePages = flag.Bool("huge-pages", true, "back the heap of BenchmarkMessaging with huge pages, as a node does")
	benchmarkCache     = flag.Int64("cache-mib", 256, "block cache of BenchmarkMessaging")
	benchmarkErasure   = flag.Duration("erasure-period", 58*time.Second, "how often erasure rewrites each shard in BenchmarkMessaging")
	benchmarkDuration  = flag.Duration("simulated", 200*time.Second, "simulated time that BenchmarkMessaging measures, after as much warm-up")
)

// One node of five, at a quarter of the size of the main job: it stores every shard and serves the
// reads of a fifth of them.
const (
	tenantCount, channelsPerTenant = 1500, 8
	shardCount, replicaCount       = 10, 5
	writesPerSecond                = 30_000
	writesPerBatch                 = 30
	writesPerRangeDelete           = 2500
	history, retention             = 30 * time.Second, 60 * time.Second
	pageRowCount                   = 50
)

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// appendMessage appends a value that compresses 2:1.
func appendMessage(value []byte, random *rand.Rand, size int) []byte {
	start := len(value)
	for len(value) < start+size/2 {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return append(value, value[start:]...)[:start+size]
}

type benchmarkChannel struct {
	prefix       []byte
	tree         *Tree
	isLeader     bool
	messageCount uint64
}

func (channel *benchmarkChannel) appendKey(key []byte, kind byte, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(key, channel.prefix...), 0x14+kind), sequence)
}

type pendingRow struct {
	tree       *Tree
	key, value []byte
}

type messagingNode struct {
	b        *testing.B
	random   *rand.Rand
	engine   *Engine
	trees    []*Tree
	channels []benchmarkChannel
	// draws holds channel indexes in proportion to their traffic.
	draws       []int32
	clock       hlc.Timestamp
	expiryCount int

	arena, page []byte
	rows        []pendingRow
	messagingCounters
}

type messagingCounters struct {
	putTime, scanTime, flushTime, compactionTime, generatorTime time.Duration
	writeCount, rowCount, scanCount, scannedRowCount            int
	maxTableBytes                                               int64
}

func newMessagingNode(b *testing.B) *messagingNode {
	if *benchmarkHugePages {
		osenv.EnableHugePages(4 << 30)
	}
	engine, _, err := Open(Options{FS: osfs.New(), Directory: b.TempDir(), BlockCacheBytes: *benchmarkCache << 20})
	require.NoError(b, err)
	engine.EnableBoundedTables()
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	node := &messagingNode{b: b, random: rand.New(rand.NewPCG(*benchmarkSeed, 0)), engine: engine, clock: hlc.MinValidTimestamp}
	var cumulativeWeights []float64
	totalWeight := 0.0
	for tenant, rank := range node.random.Perm(tenantCount) {
		for number := range channelsPerTenant {
			node.channels = append(node.channels, benchmarkChannel{prefix: fmt.Appendf(nil, "\x02load-%06d\x00\x15%c", tenant, number+1)})
			totalWeight += min(0.25, 1/float64((rank+1)*(number+1)))
			cumulativeWeights = append(cumulativeWeights, totalWeight)
		}
	}
	for shard, first := 0, 0; shard < shardCount; shard++ {
		spec, end := TreeSpec{ShardID: identity.ShardID(shard + 1)}, len(node.channels)
		if shard > 0 {
			spec.Span.Start = node.getTenantSpan(first).Start
		}
		if shard < shardCount-1 {
			end = sort.SearchFloat64s(cumulativeWeights, totalWeight*float64(shard+1)/shardCount) / channelsPerTenant * channelsPerTenant
			end = max(end, first+channelsPerTenant)
			spec.Span.End = node.getTenantSpan(end).Start
		}
		trees, err := engine.CreateTrees([]TreeSpec{spec})
		require.NoError(b, err)
		trees[0].SetExpectsReads(shard%replicaCount == 0)
		for node.trees = append(node.trees, trees[0]); first < end; first++ {
			node.channels[first].tree, node.channels[first].isLeader = trees[0], shard%replicaCount == 0
		}
	}
	for range 1 << 20 {
		node.draws = append(node.draws, int32(sort.SearchFloat64s(cumulativeWeights, node.random.Float64()*totalWeight)))
	}
	return node
}

func (node *messagingNode) getTenantSpan(channelIndex int) keyspan.Span {
	prefix := node.channels[channelIndex].prefix
	return keyspan.FromPrefix(prefix[:len(prefix)-2])
}

func (node *messagingNode) drawChannelIndex() int {
	return int(node.draws[node.random.IntN(len(node.draws))])
}

func (node *messagingNode) addRow(channel *benchmarkChannel, kind byte, sequence uint64, valueBytes int) {
	start := len(node.arena)
	node.arena = channel.appendKey(node.arena, kind, sequence)
	row := pendingRow{tree: channel.tree, key: node.arena[start:]}
	if start = len(node.arena); valueBytes > 0 {
		node.arena = appendMessage(node.arena, node.random, valueBytes)
		row.value = node.arena[start:]
		node.rowCount++
	}
	node.rows = append(node.rows, row)
}

func (node *messagingNode) runBatch() {
	generatorStart := time.Now()
	node.arena, node.rows = node.arena[:0], node.rows[:0]
	var reads []*benchmarkChannel
	for range writesPerBatch {
		channel := &node.channels[node.drawChannelIndex()]
		channel.messageCount++
		size := max(8, int(200*math.Exp(0.8*node.random.NormFloat64()-0.32)))
		node.addRow(channel, 0, channel.messageCount, size)
		node.addRow(channel, 1, node.random.Uint64(), 24)
		if choice, recent := node.random.IntN(100), channel.messageCount-node.random.Uint64N(min(channel.messageCount, 200)); choice < 7 {
			node.addRow(channel, 0, recent, size)
		} else if choice < 11 {
			node.addRow(channel, 0, recent, 0)
		}
		if node.writeCount++; node.writeCount%writesPerRangeDelete == 0 {
			node.deleteRange()
		}
		if read := &node.channels[node.drawChannelIndex()]; read.isLeader {
			reads = append(reads, read)
		}
	}
	putStart := time.Now()
	for _, row := range node.rows {
		if node.clock++; row.value == nil {
			row.tree.Delete(row.key, node.clock, tombstone.RequestID{})
		} else {
			row.tree.Put(row.key, row.value, node.clock, tombstone.RequestID{})
		}
	}
	scanStart := time.Now()
	for _, channel := range reads {
		node.scanChannel(channel)
	}
	node.generatorTime += putStart.Sub(generatorStart)
	node.putTime += scanStart.Sub(putStart)
	node.scanTime += time.Since(scanStart)
	node.clock = node.clock.Add(time.Second * writesPerBatch / writesPerSecond)
}

func (node *messagingNode) scanChannel(channel *benchmarkChannel) {
	bounds := channel.appendKey(channel.appendKey(node.arena[:0], 0, 0)[:len(channel.prefix)+1], 1, 0)
	span := keyspan.Span{Start: bounds[:len(channel.prefix)+1], End: bounds[len(channel.prefix)+1 : len(bounds)-8]}
	view, rowCount := channel.tree.AcquireView(), 0
	node.page = node.page[:0]
	err := view.Scan(span, node.clock, true, func(key, value []byte, _ hlc.Timestamp) bool {
		node.page = append(append(node.page, key...), value...)
		rowCount++
		return rowCount < pageRowCount
	})
	view.Release()
	if err != nil || (rowCount > 0 && !bytes.HasPrefix(node.page, span.Start)) {
		node.b.Fatalf("scan of %v returned %d rows and error %v", span, rowCount, err)
	}
	node.scanCount++
	node.scannedRowCount += rowCount
}

func (node *messagingNode) deleteRange() {
	index := node.drawChannelIndex()
	channel := &node.channels[index]
	deletion := tombstone.Tombstone{RuleVersion: tombstone.CurrentRuleVersion, Cutoff: node.clock, Commit: node.clock + 1}
	switch choice := node.random.IntN(100); {
	case choice < 60:
		index = node.expiryCount % tenantCount * channelsPerTenant
		deletion.Span, deletion.Cutoff = node.getTenantSpan(index), node.clock.Add(-retention)
		node.expiryCount++
	case choice < 85:
		sequence := channel.messageCount - node.random.Uint64N(min(channel.messageCount, 200)+1)
		deletion.Span = keyspan.Span{Start: channel.appendKey(nil, 0, 0), End: channel.appendKey(nil, 0, sequence+1)}
	case choice < 99:
		deletion.Span = keyspan.FromPrefix(channel.prefix)
	default:
		deletion.Span = node.getTenantSpan(index)
	}
	node.clock++
	node.channels[index].tree.AddTombstones([]tombstone.Tombstone{deletion})
}

func (node *messagingNode) publishCheckpoint(tree *Tree) {
	startCPU := getProcessCPU()
	require.NoError(node.b, tree.BeginCheckpoint(nil, node.clock.Add(-history), node.clock).Publish())
	node.flushTime += getProcessCPU() - startCPU
}

// runMaintenance follows the store's policy: flush the largest buffers, and rewrite each shard
// once per erasure period. It does not pace them.
func (node *messagingNode) runMaintenance() {
	for node.engine.GetBufferBytes() > *benchmarkBuffer<<20 {
		node.publishCheckpoint(slices.MaxFunc(node.trees, func(left, right *Tree) int {
			return int(left.GetStats().BufferBytes - right.GetStats().BufferBytes)
		}))
	}
	var tableBytes, garbageBytes int64
	for _, tree := range node.trees {
		tableBytes, garbageBytes = tableBytes+tree.GetStats().TableBytes, garbageBytes+tree.GetStats().GarbageBytes
	}
	threshold, period := node.clock.Add(-history), hlc.Timestamp(*benchmarkErasure)
	node.engine.LimitSpares(tableBytes/8, threshold.Add(-*benchmarkErasure-*benchmarkErasure/8))
	require.NoError(node.b, node.engine.Reclaim(0))
	for index, tree := range node.trees {
		phase := period * hlc.Timestamp(index*7%shardCount) / shardCount
		options := PlanOptions{EraseThrough: threshold - (threshold+phase)%period, ToleratesGarbage: 4*garbageBytes <= tableBytes}
		if tree.GetStats().GCThreshold < options.EraseThrough {
			node.publishCheckpoint(tree)
		}
		if compaction := tree.PlanCompaction(options); compaction != nil {
			startCPU := getProcessCPU()
			require.NoError(node.b, compaction.Run())
			node.compactionTime += getProcessCPU() - startCPU
		}
	}
	diskBytes := node.engine.GetStats().TableBytes
	for _, spare := range node.engine.files.spares.files {
		diskBytes += spare.byteCount
	}
	node.maxTableBytes = max(node.maxTableBytes, diskBytes)
}

func (node *messagingNode) runFor(duration time.Duration) {
	for end := node.clock.Add(duration); node.clock < end; node.runMaintenance() {
		for range 100 {
			node.runBatch()
		}
	}
}

// measureRetainedBytes returns the table bytes after all garbage at the GC threshold is collected.
func (node *messagingNode) measureRetainedBytes() (before, after int64) {
	for _, tree := range node.trees {
		node.publishCheckpoint(tree)
	}
	before = node.engine.GetStats().TableBytes
	for _, tree := range node.trees {
		require.NoError(node.b, (&Compaction{tree: tree, inputs: tree.peekView().tables}).Run())
	}
	return before, node.engine.GetStats().TableBytes
}

// BenchmarkMessaging measures the engine's share of the main job in steady state, on one goroutine
// and in simulated time. Run it with -benchtime 1x. cluster-ns/write is the engine's CPU time for one
// write call and its read, over all five replicas.
func BenchmarkMessaging(b *testing.B) {
	node := newMessagingNode(b)
	node.runFor(*benchmarkDuration)
	node.messagingCounters = messagingCounters{}
	startStats, startCPU := node.engine.GetStats(), getProcessCPU()
	for b.Loop() {
		node.runFor(*benchmarkDuration)
	}
	totalCPU, stats, counters := getProcessCPU()-startCPU-node.generatorTime, node.engine.GetStats(), node.messagingCounters
	perRow := func(duration time.Duration) float64 { return float64(duration) / float64(counters.rowCount) }
	b.ReportMetric(perRow(counters.putTime), "put-ns/row")
	b.ReportMetric(perRow(counters.flushTime), "flush-ns/row")
	b.ReportMetric(perRow(counters.compactionTime), "compaction-ns/row")
	b.ReportMetric(float64(counters.scanTime)/float64(counters.scanCount), "ns/scan")
	b.ReportMetric(float64(counters.scannedRowCount)/float64(counters.scanCount), "rows/scan")
	// The leaders' share of the reads is not exactly a fifth.
	b.ReportMetric(replicaCount*float64(totalCPU-counters.scanTime)/float64(counters.writeCount)+float64(counters.scanTime)/float64(counters.scanCount), "cluster-ns/write")
	flushedBytes := float64(stats.FlushedBytes - startStats.FlushedBytes)
	b.ReportMetric(flushedBytes/float64(counters.rowCount), "flushed-B/row")
	b.ReportMetric(1+float64(stats.CompactedBytes-startStats.CompactedBytes)/flushedBytes, "write-amplification")
	b.ReportMetric(float64(stats.CopiedBlockCount-startStats.CopiedBlockCount)/float64(stats.CompactedBytes-startStats.CompactedBytes)*(1<<20), "copied-blocks/MiB")
	b.ReportMetric(float64(stats.RunCount)/shardCount, "runs/shard")
	b.ReportMetric(float64(stats.CacheMissCount-startStats.CacheMissCount)/float64(counters.scanCount), "block-reads/scan")
	b.ReportMetric(float64(stats.IndexedPageCount-startStats.IndexedPageCount)/float64(counters.scanCount), "indexed/scan")
	b.ReportMetric(float64(stats.VisibilityBytes>>10), "visibility-KiB")
	finalBytes, retainedBytes := node.measureRetainedBytes()
	b.ReportMetric(float64(max(finalBytes, counters.maxTableBytes))/float64(retainedBytes), "peak-space-amplification")
	b.ReportMetric(float64(retainedBytes>>20), "retained-MiB")
}
