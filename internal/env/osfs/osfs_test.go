package osfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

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
