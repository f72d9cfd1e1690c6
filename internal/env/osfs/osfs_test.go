package osfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRemoveLeavesOtherNamesOfFileWhole(t *testing.T) {
	directory, expected := t.TempDir(), make([]byte, 5<<20)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	require.NoError(t, os.WriteFile(getPath("table"), expected, fileMode))
	require.NoError(t, os.Link(getPath("table"), getPath("backup")))
	require.NoError(t, os.Symlink(getPath("backup"), getPath("link")))
	for _, name := range []string{"table", "link"} {
		require.NoError(t, New().Remove(getPath(name)))
		require.ErrorIs(t, New().Remove(getPath(name)), fs.ErrNotExist)
		actual, err := os.ReadFile(getPath("backup"))
		require.NoError(t, err)
		require.Len(t, actual, len(expected))
	}
	require.NoError(t, New().Remove(getPath("backup")))
	require.NoFileExists(t, getPath("backup"))
}

// The block layer reports transport, medium and timeout failures with errors other than EIO.
func TestEveryDeviceErrorIsAWritebackFailure(t *testing.T) {
	for _, err := range []error{unix.EIO, unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.ENOLINK, unix.ENODATA, unix.ETIMEDOUT, unix.EREMOTEIO, unix.EILSEQ} {
		require.True(t, isWritebackFailure(err), "%v", err)
	}
	require.False(t, isWritebackFailure(nil))
	require.False(t, isWritebackFailure(unix.ENOSYS))
}

func TestLastReferenceHasNoNameAndNoOtherHandle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table")
	handle, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	require.NoError(t, err)
	require.False(t, isLastReference(handle))
	reader, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.False(t, isLastReference(handle))
	require.NoError(t, reader.Close())
	require.True(t, isLastReference(handle))
	require.NoError(t, handle.Close())
}

func TestOnlyCachedRangesAreResident(t *testing.T) {
	handle, err := New().Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer handle.Close()
	pageBytes := int64(os.Getpagesize())
	require.NoError(t, handle.Truncate(1<<30))
	_, err = handle.WriteAt(make([]byte, 2*pageBytes), 0)
	require.NoError(t, err)
	if !handle.IsResident(0, 1) {
		t.Skip("the kernel or the file system does not support cachestat")
	}
	require.True(t, handle.IsResident(pageBytes-1, pageBytes+1))
	require.False(t, handle.IsResident(pageBytes, 1<<29), "a range with uncached pages")
	require.False(t, handle.IsResident(1<<29, 1))
	require.False(t, handle.IsResident(1<<29, 1), "the first call has started a read")
}

// An update of the access time waits for the file system's journal, even in a read with RWF_NOWAIT.
func TestReadsKeepTheAccessTime(t *testing.T) {
	path, accessTime := filepath.Join(t.TempDir(), "file"), time.Unix(1e9, 0)
	require.NoError(t, os.WriteFile(path, []byte("block"), fileMode))
	require.NoError(t, os.Chtimes(path, accessTime, accessTime))
	handle, err := New().Open(path)
	require.NoError(t, err)
	defer handle.Close()
	handle.TryReadAt(make([]byte, 5), 0)
	_, err = handle.ReadAt(make([]byte, 5), 0)
	require.NoError(t, err)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.Equal(t, accessTime, time.Unix(status.Atim.Unix()))
}
