package chaos

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/osfs"
)

func TestFileFaults(t *testing.T) {
	directory := t.TempDir()
	system, path := &faultyFS{FS: osfs.New(), faults: &Faults{}, dataDirectory: directory}, filepath.Join(directory, "file")
	system.faults.BuffersWrites.Store(true)
	file, err := system.Create(path)
	require.NoError(t, err)
	writeText := func(text string, offset int64) {
		_, err := file.WriteAt([]byte(text), offset)
		require.NoError(t, err)
	}
	requireContent := func(expectedInProcess, expectedOnDisk string) {
		buffer := make([]byte, 16)
		byteCount, err := file.ReadAt(buffer, 0)
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expectedInProcess, string(buffer[:byteCount]))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expectedOnDisk, string(content))
	}

	writeText("abcd", 0)
	requireContent("abcd", "")
	require.NoError(t, file.Sync())
	writeText("XYZ", 2)
	requireContent("abXYZ", "abcd")
	require.NoError(t, file.Close())
	file, err = system.Open(path)
	require.NoError(t, err)
	requireContent("abXYZ", "abcd")

	system.faults.FailsSync.Store(true)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	system.faults.Clear()
	system.faults.CapacityBytes.Store(4)
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	requireContent("abXYZ", "abcd")
	system.faults.Clear()
	require.NoError(t, file.Close())
}

func TestCapacityCountsEveryChangeOfSize(t *testing.T) {
	directory := t.TempDir()
	system := &faultyFS{FS: osfs.New(), faults: &Faults{}, dataDirectory: directory}
	file, err := system.Create(filepath.Join(directory, "file"))
	require.NoError(t, err)
	growFile := func(size int64) error {
		_, err := file.WriteAt([]byte{1}, size-1)
		return err
	}
	system.faults.CapacityBytes.Store(100)
	require.NoError(t, growFile(10))
	require.NoError(t, system.ResizeBallast(directory, 50))
	require.ErrorIs(t, growFile(51), syscall.ENOSPC)
	require.NoError(t, growFile(50))
	require.NoError(t, system.ResizeBallast(directory, 0))
	require.NoError(t, growFile(51))
	require.NoError(t, file.Truncate(100))
	require.ErrorIs(t, growFile(101), syscall.ENOSPC)
	require.NoError(t, file.Truncate(0))
	require.NoError(t, growFile(1))
	requireAvailableBytes := func(expected int) {
		usage, err := system.GetDiskUsage(directory)
		require.NoError(t, err)
		require.EqualValues(t, expected, usage.AvailableBytes)
	}
	requireAvailableBytes(99)
	require.NoError(t, system.ResizeBallast(directory, 50))
	require.NoError(t, system.Rename(filepath.Join(directory, "file"), filepath.Join(directory, env.BallastFileName)))
	requireAvailableBytes(99)
	require.NoError(t, system.Remove(filepath.Join(directory, env.BallastFileName)))
	requireAvailableBytes(100)
	require.NoError(t, file.Close())
}
