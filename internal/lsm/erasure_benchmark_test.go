package lsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// An erasedShard holds erasedPeriodCount periods of messages, each with an index row at a random key.
const erasedPeriodCount, erasedChannelCount, messagesPerPeriod = 100, 200, 15_000

type erasedShard struct {
	*loadedTree
	random     *rand.Rand
	channels   []benchmarkChannel
	periodEnds []hlc.Timestamp
}

// writePeriod also edits 7% and deletes 4% of the new messages.
func (shard *erasedShard) writePeriod() {
	random, value := shard.random, make([]byte, 0, 1024)
	for range messagesPerPeriod {
		channel := &shard.channels[random.IntN(len(shard.channels))]
		channel.messageCount++
		shard.putRow(channel.appendKey(nil, 0, channel.messageCount), appendMessage(value, random, 20+random.IntN(360)))
		shard.putRow(channel.appendKey(nil, 1, random.Uint64()), appendMessage(value, random, 24))
		recentKey := channel.appendKey(nil, 0, channel.messageCount-random.Uint64N(min(channel.messageCount, 12)))
		if choice := random.IntN(100); choice < 7 {
			shard.putRow(recentKey, appendMessage(value, random, 200))
		} else if choice < 11 {
			shard.deleteKey(recentKey)
		}
	}
	shard.periodEnds = append(shard.periodEnds, shard.clock)
}

func (shard *erasedShard) deleteKey(key []byte) {
	shard.clock++
	shard.Delete(key, shard.clock, tombstone.RequestID{})
}

func (shard *erasedShard) purgeSpan(span keyspan.Span, cutoff hlc.Timestamp) {
	shard.clock++
	shard.AddTombstones([]tombstone.Tombstone{{Span: span, RuleVersion: tombstone.CurrentRuleVersion, Cutoff: cutoff, Commit: shard.clock}})
}

// erasurePatterns each remove about 1% of the rows.
var erasurePatterns = []struct {
	name       string
	deleteRows func(shard *erasedShard, round int)
}{
	{"channels", func(shard *erasedShard, round int) {
		for _, index := range []int{3 * round, erasedChannelCount/2 + 3*round} {
			shard.purgeSpan(keyspan.FromPrefix(shard.channels[index].prefix), shard.clock)
		}
	}},
	{"trims", func(shard *erasedShard, round int) {
		for _, channel := range shard.channels {
			endKey := channel.appendKey(nil, 0, uint64(2*(round+1)*messagesPerPeriod/erasedChannelCount))
			shard.purgeSpan(keyspan.Span{Start: channel.prefix, End: endKey}, shard.clock)
		}
	}},
	{"retention", func(shard *erasedShard, round int) { shard.purgeSpan(keyspan.Span{}, shard.periodEnds[round]) }},
	{"random-messages", func(shard *erasedShard, _ int) {
		for range 2 * messagesPerPeriod {
			channel := &shard.channels[shard.random.IntN(len(shard.channels))]
			shard.deleteKey(channel.appendKey(nil, 0, shard.random.Uint64N(channel.messageCount)))
		}
	}},
}

// getAllocatedBytes returns the disk space of the engine's files.
func (shard *erasedShard) getAllocatedBytes() (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(shard.engine.options.Directory, "*"))
	require.NoError(shard.t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(shard.t, err)
		byteCount += 512 * info.Sys().(*syscall.Stat_t).Blocks
	}
	return byteCount
}

func measureErasures(b *testing.B, deleteRows func(*erasedShard, int), minRevisedBytes int64) {
	const roundCount = 20
	shard := &erasedShard{loadedTree: newLoadedTree(b, 8<<20, 64<<20), random: rand.New(rand.NewPCG(*benchmarkSeed, 0))}
	shard.engine.options.MinRevisedBytes = minRevisedBytes
	for index := range erasedChannelCount {
		shard.channels = append(shard.channels, benchmarkChannel{prefix: fmt.Appendf(nil, "tenant-%06d/%02d/", index/10, index%10)})
	}
	runCompactions := func() {
		shard.publishCheckpoint(shard.clock)
		options := PlanOptions{EraseThrough: shard.clock, ToleratesGarbage: true, MinReclaimedFraction: 0.1, MaxReclamationBytes: math.MaxInt64}
		for compaction := shard.PlanCompaction(options); compaction != nil; compaction = shard.PlanCompaction(options) {
			require.NoError(b, compaction.Run())
		}
	}
	for range erasedPeriodCount {
		shard.writePeriod()
	}
	runCompactions()
	var writtenBytes, allocatedBytes, tableCount, cpuSeconds float64
	for round := range roundCount {
		previousBytes := shard.engine.GetStats().CompactedBytes
		shard.writePeriod()
		deleteRows(shard, round)
		startCPU := getProcessCPU()
		runCompactions()
		cpuSeconds += (getProcessCPU() - startCPU).Seconds()
		stats := shard.engine.GetStats()
		writtenBytes += float64(stats.CompactedBytes - previousBytes)
		allocatedBytes, tableCount = allocatedBytes+float64(shard.getAllocatedBytes()), tableCount+float64(stats.TableCount)
	}
	b.ReportMetric(100*writtenBytes/allocatedBytes, "rewritten-%")
	b.ReportMetric(allocatedBytes/roundCount/1e6, "disk-MB")
	b.ReportMetric(tableCount/roundCount, "tables")
	b.ReportMetric(cpuSeconds/roundCount, "cpu-s/erasure")
}

// BenchmarkErasure adds and erases 1% of a shard's rows 20 times, and counts all compactions. Run it with -benchtime 1x.
func BenchmarkErasure(b *testing.B) {
	for _, pattern := range erasurePatterns {
		for index, minRevisedBytes := range []int64{defaultMinRevisedBytes, math.MaxInt64} {
			b.Run(pattern.name+[]string{"/revisions", "/merges"}[index], func(b *testing.B) {
				for b.Loop() {
					measureErasures(b, pattern.deleteRows, minRevisedBytes)
				}
			})
		}
	}
}
