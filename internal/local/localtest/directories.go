package localtest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/dirlock"
)

const (
	memoryFileSystem       = "/dev/shm"
	memoryDirectoryPattern = "tidemark-test-*"
	// minFreeMemoryBytes excludes the small tmpfs of a container.
	minFreeMemoryBytes = 8 << 30
)

// diskDirectory is the temporary directory that the process started with.
var diskDirectory = os.TempDir()

// CreateDiskDirectory replaces t.TempDir in a test whose subject is the file system.
func CreateDiskDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(diskDirectory, "tidemark-disk-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// useMemoryDirectory sets TMPDIR to a new directory on a tmpfs, if there is a suitable one, so that
// no sync waits for the writes of other programs.
func useMemoryDirectory() (remove func() error, err error) {
	var fileSystem unix.Statfs_t
	if unix.Statfs(memoryFileSystem, &fileSystem) != nil || fileSystem.Flags&(unix.ST_NOEXEC|unix.ST_RDONLY) != 0 ||
		fileSystem.Bavail*uint64(fileSystem.Bsize) < minFreeMemoryBytes {
		return func() error { return nil }, nil
	}
	removeAbandonedDirectories(memoryFileSystem)
	directory, err := os.MkdirTemp(memoryFileSystem, memoryDirectoryPattern)
	if err != nil {
		return nil, err
	}
	lock, err := dirlock.Acquire(directory)
	if err != nil {
		return nil, err
	}
	return func() error { return errors.Join(os.RemoveAll(directory), lock.Close()) }, os.Setenv("TMPDIR", directory)
}

// removeAbandonedDirectories frees the memory of test processes that were killed.
func removeAbandonedDirectories(parent string) {
	const minAge = time.Minute // A new directory is not locked yet.
	directories, _ := filepath.Glob(filepath.Join(parent, memoryDirectoryPattern))
	for _, directory := range directories {
		info, statError := os.Stat(directory)
		holder, lockError := dirlock.FindHolder(directory)
		if statError == nil && lockError == nil && holder == 0 && time.Since(info.ModTime()) > minAge {
			_ = os.RemoveAll(directory) // Another process may remove it too.
		}
	}
}
