package raftlog

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

func getSegmentWatermark(_ raft.Entry, segmentTimestamp hlc.Timestamp) hlc.Timestamp {
	return segmentTimestamp
}

func TestSegmentIsKeptUntilItsRewrittenEntriesAreDurable(t *testing.T) {
	harness, expected := newHarness(t, 1), []string{strings.Repeat("a", 1000), "b"}
	group := harness.restart(0)
	for _, data := range expected {
		harness.appendSynced(group, data)
	}
	harness.process.SetStalled(env.TaskLog, true)
	group.Rewrite(getSegmentWatermark)
	harness.log.Rotate()
	harness.world.RunFor(time.Second)
	require.Equal(t, expected, readAllData(t, harness.restart(0)))
}

// A kept log can be larger than the write buffers.
func TestRewriteHoldsOneCopyOfTheEntries(t *testing.T) {
	const entryCount, entryBytes = 128, 256 << 10
	harness := newHarness(t, 1)
	group := harness.restart(0)
	for range entryCount {
		harness.appendSynced(group, strings.Repeat("a", entryBytes))
	}
	getHeapBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	baseBytes := getHeapBytes()
	group.Rewrite(getSegmentWatermark)
	require.Less(t, getHeapBytes()-baseBytes, int64(entryCount*entryBytes*5/4))
	harness.waitUntilIdle()
	require.Zero(t, harness.log.GetStats().CacheBytes, "one cached entry keeps the whole copy")
}

// Raft's messages and the applier keep entries while later batches are written.
func TestEntriesThatAreReadDuringARewriteDoNotChange(t *testing.T) {
	harness, expected := newHarness(t, 1), strings.Repeat("a", 100)
	group := harness.restart(0)
	harness.appendSynced(group, expected)
	group.Rewrite(getSegmentWatermark)
	entries, err := group.GetEntries(1, 2, 0)
	require.NoError(t, err)
	actual := entries[0].Data
	harness.waitUntilIdle()
	for range 4 {
		harness.appendSynced(group, strings.Repeat("b", 200))
	}
	require.Equal(t, expected, string(actual))
}

func TestAppendDoesNotWaitForTheRewriteOfAnotherGroup(t *testing.T) {
	const entryCount, entryBytes = 32, 256 << 10
	harness := newHarness(t, 1)
	group := harness.restart(0)
	for range entryCount {
		harness.appendSynced(group, strings.Repeat("a", entryBytes))
	}
	startBytes, precedingBytes := harness.log.GetStats().WrittenBytes, uint64(0)
	group.Rewrite(getSegmentWatermark)
	harness.log.OpenGroup(secondKey, 0, 0).Append([]raft.Entry{makeEntry(1, 1, "b")}, HardState{Term: 1}, 0)
	harness.log.Sync(func() { precedingBytes = harness.log.GetStats().WrittenBytes - startBytes })
	harness.waitUntilIdle()
	assert.Less(knownbug.ExpectFailure(t, "kept-log-rewrite-memory"), precedingBytes, uint64(entryCount*entryBytes/2))
}

func TestReplaceStateKeepsTheLastStateAndOtherRecords(t *testing.T) {
	harness := newHarness(t, 1)
	other := harness.restart(0)
	group := harness.log.OpenGroup(secondKey, 0, 0)
	for term := range uint64(1000) {
		if term == 500 {
			other.Append([]raft.Entry{makeEntry(1, 1, "a")}, HardState{Term: 1}, 0)
		}
		group.ReplaceState(HardState{Term: term})
	}
	require.Less(t, harness.log.GetBytes(), int64(1000))
	harness.waitUntilIdle()
	group.ReplaceState(HardState{Term: 1000})
	harness.waitUntilIdle()
	require.NoError(t, harness.openLog())
	require.Equal(t, uint64(1000), harness.log.OpenGroup(secondKey, 0, 0).GetHardState().Term)
	require.Equal(t, []string{"a"}, readAllData(t, harness.log.OpenGroup(firstKey, 0, 1)))
}
