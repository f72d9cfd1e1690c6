package chaos

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
