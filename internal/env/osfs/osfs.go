// Package osfs implements env.FS on the operating system's files.
package osfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// Stored rows are private to the user that runs the node.
const (
	fileMode      = 0o600
	directoryMode = 0o700
)

type fileSystem struct{}

// New returns the operating system's file system.
func New() env.FS { return fileSystem{} }

func (fileSystem) Create(path string) (env.File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (fileSystem) Open(path string) (env.File, error) { return openFile(path, os.O_RDWR) }

// Remove frees the file's blocks in steps. Discarding those of a large file at once blocks the
// disk, and with it the log's syncs, for tens of milliseconds.
func (fileSystem) Remove(path string) error {
	const stepBytes = 2 << 20
	handle, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return os.Remove(path)
	}
	defer func() { _ = handle.Close() }()
	if err := os.Remove(path); err != nil {
		return err
	}
	// A hard link, as a backup makes, keeps the contents. After an error, closing frees the rest.
	var status unix.Stat_t
	if unix.Fstat(int(handle.Fd()), &status) == nil && status.Nlink == 0 {
		for size := status.Size / stepBytes * stepBytes; size > 0 && err == nil; size -= stepBytes {
			err = handle.Truncate(size)
		}
	}
	return nil
}

func (fileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (fileSystem) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}

func (system fileSystem) MakeDirectory(directory string) error {
	directory = filepath.Clean(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := system.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return system.SyncDirectory(parent)
}

func (fileSystem) SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

func (fileSystem) GetDiskUsage(directory string) (env.DiskUsage, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return env.DiskUsage{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	blockBytes := uint64(status.Bsize)
	return env.DiskUsage{TotalBytes: status.Blocks * blockBytes, AvailableBytes: status.Bavail * blockBytes}, nil
}

type file struct{ *os.File }

func openFile(path string, flags int) (env.File, error) {
	handle, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return file{handle}, nil
}

func (handle file) GetSize() (int64, error) {
	info, err := handle.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
