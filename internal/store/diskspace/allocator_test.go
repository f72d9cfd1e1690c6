package diskspace

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/replica"
)

const testCapacityBytes, testLogBytes, testBufferBytes, testTableBytes = 32 << 20, 2 << 20, 1 << 20, 1 << 20

// twoVolumeFS has the log on a volume of its own.
type twoVolumeFS struct {
	*memfs.FS
	log *memfs.FS
}

func (system twoVolumeFS) findVolume(path string) *memfs.FS {
	if strings.HasPrefix(path, "/data/log") {
		return system.log
	}
	return system.FS
}

func (system twoVolumeFS) Create(path string) (env.File, error) {
	return system.findVolume(path).Create(path)
}

func (system twoVolumeFS) ResizeBallast(directory string, size int64) error {
	return system.findVolume(directory).ResizeBallast(directory, size)
}

func (system twoVolumeFS) GetDiskUsage(directory string) (env.DiskUsage, error) {
	usage, err := system.findVolume(directory).GetDiskUsage(directory)
	if system.findVolume(directory) == system.log {
		usage.VolumeID = 1
	}
	return usage, err
}

// takeFreeSpace does what another program might.
func (system twoVolumeFS) takeFreeSpace(t *testing.T, directory string) {
	filler, err := system.Create(directory + "/filler")
	require.NoError(t, err)
	usage, err := system.GetDiskUsage(directory)
	require.NoError(t, err)
	require.NoError(t, filler.Truncate(int64(usage.AvailableBytes)))
}

func (system twoVolumeFS) newAllocator() *Allocator {
	return NewAllocator(Policy{WriteBufferBytes: 4 << 20}, system, "/data", func() int64 { return testBufferBytes })
}

func startAllocator(t *testing.T) (twoVolumeFS, *Allocator) {
	random := rand.New(rand.NewPCG(1, 1))
	system := twoVolumeFS{memfs.New(random), memfs.New(random)}
	for _, directory := range []string{"/data/tables", "/data/log"} {
		require.NoError(t, system.findVolume(directory).MakeDirectory(directory))
		system.findVolume(directory).SetCapacity(testCapacityBytes)
	}
	allocator := system.newAllocator()
	allocator.SetTableBytes(testTableBytes)
	require.Zero(t, refillBallasts(t, allocator))
	return system, allocator
}

func refillBallasts(t *testing.T, allocator *Allocator) replica.DiskState {
	measurement, err := allocator.RefillBallasts()
	require.NoError(t, err)
	return measurement.State
}

// writeUntilFull returns the size that a new file reaches. checkWrite precedes each block.
func writeUntilFull(t *testing.T, system env.FS, path string, checkWrite func() error) (size int64) {
	file, err := system.Create(path)
	for ; err == nil; size += blockBytes {
		err = checkWrite()
		if err == nil {
			_, err = file.WriteAt(make([]byte, blockBytes), size)
		}
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	return size - blockBytes
}

func permitWrite() error { return nil }

func TestEachKindOfWriteGetsItsReservationOnAVolumeThatAnotherProgramHasFilled(t *testing.T) {
	system, allocator := startAllocator(t)
	system.takeFreeSpace(t, "/data")
	require.Equal(t, replica.DiskState{RefusesPuts: true}, refillBallasts(t, allocator))
	writeTable := func(name string, isFlush bool) int64 {
		return writeUntilFull(t, allocator.WrapFS(system), "/data/tables/"+name, func() error { return allocator.CheckTableWrite(blockBytes, isFlush) })
	}
	require.GreaterOrEqual(t, writeTable("compacted", false), int64(testTableBytes))
	require.GreaterOrEqual(t, writeTable("flushed", true), int64(testBufferBytes))
	require.Positive(t, writeUntilFull(t, system.newAllocator().WrapFS(system), "/data/tables/MANIFEST", permitWrite), "after a restart")
}

func TestLogVolumeHasItsOwnBallastAndKeepsPartOfItForAStart(t *testing.T) {
	system, allocator := startAllocator(t)
	system.takeFreeSpace(t, "/data/log")
	require.GreaterOrEqual(t, writeUntilFull(t, allocator.WrapFS(system), "/data/log/first", permitWrite), int64(testLogBytes))
	require.True(t, refillBallasts(t, allocator).IsExhausted)
	require.Zero(t, writeUntilFull(t, allocator.WrapFS(system), "/data/log/second", permitWrite))
	require.NoError(t, allocator.CheckTableWrite(testCapacityBytes/2, false))
	require.EqualValues(t, testLogBytes/8, writeUntilFull(t, system.newAllocator().WrapFS(system), "/data/log/third", permitWrite))
}

func TestBallastIsRefilled(t *testing.T) {
	system, allocator := startAllocator(t)
	getBallastBytes := func(directory string) uint64 {
		usage, err := system.GetDiskUsage(directory)
		require.NoError(t, err)
		return usage.BallastBytes
	}
	expectedBytes := getBallastBytes("/data")
	require.NoError(t, system.ResizeBallast("/data", 0))
	require.NoError(t, system.ResizeBallast("/data/tables", blockBytes))
	refillBallasts(t, allocator)
	require.Equal(t, expectedBytes, getBallastBytes("/data"))
	require.Zero(t, getBallastBytes("/data/tables"), "a second ballast on one volume")
}
