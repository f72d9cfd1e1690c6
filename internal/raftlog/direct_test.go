package raftlog

import (
	"math"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// directDisk gives its files direct writes, whose callbacks the test runs, and counts their reads.
type directDisk struct {
	env.FS
	t         *testing.T
	done      func(error)
	readCount int
}

type directFile struct {
	env.File
	disk *directDisk
}

func (disk *directDisk) Create(path string) (env.File, error) {
	file, err := disk.FS.Create(path)
	return directFile{file, disk}, err
}

func (file directFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.disk.readCount++
	return file.File.ReadAt(buffer, offset)
}

func (file directFile) StartDirectWrite(data []byte, offset int64, done func(error)) bool {
	require.Zero(file.disk.t, (uintptr(unsafe.Pointer(&data[0]))|uintptr(len(data))|uintptr(offset))%env.DirectBlockBytes, "alignment")
	require.NoError(file.disk.t, writeDurably(file, data, offset))
	file.disk.done = done
	return true
}

func openDirectLog(t *testing.T) (*harness, *directDisk, *Group) {
	harness := newHarness(t, 1)
	disk := &directDisk{FS: harness.disk, t: t}
	harness.process = harness.world.StartProcess()
	var err error
	harness.log, err = Open(Options{
		FS: disk, Directory: testDirectory, Loop: harness.process, Executor: harness.process, Witness: harness.witness,
		Random: harness.world.NewRandom(), OnFailure: func(err error) { harness.failure = err },
	})
	require.NoError(t, err)
	group := harness.log.OpenGroup(firstKey, 0, 1)
	harness.log.FinishRecovery()
	return harness, disk, group
}

// appendDirectly appends an entry whose write ends with result, and reports whether its sync completed.
func (disk *directDisk) appendDirectly(harness *harness, group *Group, data string, result error) (isSynced bool) {
	group.Append([]raft.Entry{makeEntry(group.GetLastIndex()+1, 1, data)}, HardState{Term: 1, IsVerified: true}, 0)
	harness.process.Post(func() { harness.log.Sync(func() { isSynced = true }) })
	harness.world.RunFor(time.Second)
	require.False(disk.t, isSynced, "before the write has ended")
	harness.process.Post(func() { disk.done(result) })
	harness.world.RunFor(time.Second)
	return isSynced
}

func TestSyncEndsWithItsAlignedDirectWrite(t *testing.T) {
	harness, disk, group := openDirectLog(t)
	var expected []string
	for _, byteCount := range []int{1, 4045, 4046, 4047, 4048, 4049, 60_000, 1, 3 << 20, 1, 1, 1} {
		expected = append(expected, strings.Repeat("x", byteCount))
		require.True(t, disk.appendDirectly(harness, group, expected[len(expected)-1], nil))
		_, witnessedSequence := harness.witness.Load()
		require.Equal(t, harness.log.lastSequence, witnessedSequence)
	}
	require.Equal(t, expected, readAllData(t, harness.restart(0)))
}

func TestFailedDirectWriteStopsTheLog(t *testing.T) {
	harness, disk, group := openDirectLog(t)
	require.False(t, disk.appendDirectly(harness, group, "data", syscall.EIO))
	require.ErrorIs(t, harness.failure, syscall.EIO)
}

func TestUncachedEntriesAreFirstReadByATask(t *testing.T) {
	harness, disk, group := openDirectLog(t)
	for range 3 {
		require.True(t, disk.appendDirectly(harness, group, "data", nil))
	}
	doneCount := 0
	prefetchEntries := func(low, high uint64) bool {
		return group.PrefetchEntries(low, high, math.MaxInt, func() { doneCount++ })
	}
	require.True(t, prefetchEntries(1, 4), "cached entries")
	group.ReleaseCache(2)
	require.False(t, prefetchEntries(1, 2))
	require.False(t, prefetchEntries(1, 4))
	require.Zero(t, disk.readCount)
	harness.world.RunFor(time.Second)
	require.Equal(t, [2]int{2, 1}, [2]int{doneCount, disk.readCount})
	require.True(t, prefetchEntries(1, 2))
	require.False(t, prefetchEntries(1, 4))
	harness.world.RunFor(time.Second)
	require.True(t, prefetchEntries(1, 4))
}
