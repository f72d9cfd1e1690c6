package raftlog

import (
	"bytes"
	"fmt"
	"math"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// fillSegments appends 40 entries, which take several segments, and returns their data.
func fillSegments(harness *harness, group *Group) (expected []string) {
	for index := range 40 {
		expected = append(expected, fmt.Sprintf("%0100d", index))
		harness.appendSynced(group, expected[index])
	}
	return expected
}

func enableReplayCache(harness *harness, checkpointIndex uint64, replayBytes int64, workerCount int) {
	harness.configure = func(options *Options) {
		options.ReplayBytes, options.ScanWorkerCount = replayBytes, workerCount
		options.GetCheckpointIndex = func(GroupKey) uint64 { return checkpointIndex }
	}
}

// corruptEntry changes the first byte of the entry at index in its file.
func corruptEntry(harness *harness, group *Group, index uint64) {
	location := group.slots[index-group.baseIndex-1]
	file, err := harness.disk.Open(path.Join(testDirectory, formatFileName(location.segment, segmentSuffix)))
	require.NoError(harness.t, err)
	require.NoError(harness.t, writeDurably(file, []byte("x"), int64(location.offset)))
	require.NoError(harness.t, file.Close())
}

func TestOpenCachesTheEntriesAfterTheCheckpoint(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	expected := append(fillSegments(harness, group)[:29], "replacement")
	group.Append([]raft.Entry{makeEntry(30, 2, "replacement")}, HardState{Term: 2}, 0)
	harness.waitUntilIdle()

	enableReplayCache(harness, 10, 1<<20, 3)
	group = harness.restart(10)
	harness.waitUntilIdle()
	require.Equal(t, expected, readAllData(t, group))
	require.EqualValues(t, 10, harness.log.GetStats().CacheMissCount)

	group.ReleaseReplayedEntries(30)
	require.Zero(t, harness.log.GetStats().CacheBytes)
	fillSegments(harness, group)
	require.LessOrEqual(t, harness.log.GetStats().CacheBytes, harness.cacheBytes, "later entries must not use ReplayBytes")
}

func TestOpenCachesAtMostReplayBytes(t *testing.T) {
	harness := newHarness(t, 1)
	expected := fillSegments(harness, harness.restart(0))
	enableReplayCache(harness, 0, 2000, 3)
	group := harness.restart(0)
	require.LessOrEqual(t, harness.log.GetStats().CacheBytes, harness.cacheBytes+2000)
	require.Equal(t, expected, readAllData(t, group))
}

func TestParallelScanEndsAtTheFirstCorruptBatch(t *testing.T) {
	for corruptIndex := uint64(1); corruptIndex < 40; corruptIndex++ {
		harness := newHarness(t, 1)
		group := harness.restart(0)
		expected := fillSegments(harness, group)
		corruptEntry(harness, group, corruptIndex)
		enableReplayCache(harness, 0, 1<<20, 4)
		group = harness.restart(0)
		require.ErrorIs(t, harness.log.GetStats().Corruption, ErrCorruption)
		require.Equal(t, expected[:corruptIndex-1], append([]string{}, readAllData(t, group)...))
	}
}

func TestPrefetchedEntriesAreReadOnceAndOutsideTheReadPool(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	expected := fillSegments(harness, group)
	harness.process.SetStalled(env.TaskRead, true)
	require.False(t, group.PrefetchEntries(1, 41, math.MaxInt, func() {}))
	harness.world.RunFor(time.Second)
	require.True(t, group.PrefetchEntries(1, 41, math.MaxInt, nil))
	corruptEntry(harness, group, 5) // A second read would fail.
	require.Equal(t, expected, readAllData(t, group))
	require.Zero(t, harness.log.prefetched.byteCount)

	require.True(t, group.PrefetchEntries(1, 41, math.MaxInt, nil), "another caller's GetEntries must not undo a prefetch")
	_, err := group.GetEntries(1, 41, math.MaxInt)
	require.ErrorIs(t, err, ErrCorruption)
	require.ErrorIs(t, harness.failure, ErrCorruption)
}

func TestEntryThatIsReplacedDuringItsPrefetchIsNotReturned(t *testing.T) {
	harness := newHarness(t, 1)
	group := harness.restart(0)
	replacement := string(bytes.Repeat([]byte("r"), 100))
	expected := append(fillSegments(harness, group)[:4], replacement)
	require.False(t, group.PrefetchEntries(1, 41, math.MaxInt, func() {}))
	group.Append([]raft.Entry{makeEntry(5, 2, replacement)}, HardState{Term: 2}, 0)
	harness.waitUntilIdle()
	group.ReleaseCache(5)
	require.Equal(t, expected, readAllData(t, group))
}
