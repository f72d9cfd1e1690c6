package osfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

func (fileSystem) GetDiskUsage(directory string) (env.DiskUsage, error) {
	var volume unix.Statfs_t
	if err := unix.Statfs(directory, &volume); err != nil {
		return env.DiskUsage{}, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return env.DiskUsage{}, &fs.PathError{Op: "stat", Path: directory, Err: err}
	}
	blockBytes := uint64(volume.Frsize) // The unit of the block counts. Bsize is the preferred I/O size.
	return env.DiskUsage{
		TotalBytes: volume.Blocks * blockBytes, AvailableBytes: volume.Bavail * blockBytes,
		BallastBytes: uint64(getAllocatedBytes(filepath.Join(directory, env.BallastFileName))), VolumeID: status.Dev,
	}, nil
}

// getAllocatedBytes returns the size of the file at path without its holes, which a copy may have, or zero after an error.
func getAllocatedBytes(path string) int64 {
	const statBlockBytes = 512
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0
	}
	return min(status.Size, status.Blocks*statBlockBytes)
}

func (fileSystem) ResizeBallast(directory string, size int64) error {
	path := filepath.Join(directory, env.BallastFileName)
	if size == 0 {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	handle, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_NOFOLLOW, fileMode)
	if err != nil {
		return err
	}
	if size <= getAllocatedBytes(path) {
		err = handle.Truncate(size)
	} else {
		err = os.NewSyscallError("fallocate", unix.Fallocate(int(handle.Fd()), 0, 0, size))
	}
	return errors.Join(err, handle.Close())
}
