package osfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which needs no journal commit when the size is unchanged.
// Other systems use os.File.Sync.
func (handle file) Sync() error {
	for {
		err := unix.Fdatasync(int(handle.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: handle.Name(), Err: err}
		}
	}
}

// StartWriteback implements env.File.
func (handle file) StartWriteback() error {
	err := unix.SyncFileRange(int(handle.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	// It is only a hint, which some file systems lack. A failed write is reported only once, so it counts.
	if errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOSPC) {
		return &fs.PathError{Op: "sync_file_range", Path: handle.Name(), Err: err}
	}
	return nil
}

// StartReadahead implements env.File.
func (handle file) StartReadahead(offset, length int64) {
	_ = unix.Fadvise(int(handle.Fd()), offset, length, unix.FADV_WILLNEED) // The read reports any error.
}
