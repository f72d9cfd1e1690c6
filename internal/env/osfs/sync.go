package osfs

import (
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which needs no journal commit when the size is unchanged.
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
	if !isWritebackFailure(err) {
		return nil
	}
	return &fs.PathError{Op: "sync_file_range", Path: handle.Name(), Err: err}
}

// isWritebackFailure is false for the errors of a kernel, sandbox or file system without sync_file_range.
// Any other may be the device's, and the kernel reports it only once: the next Sync would succeed.
func isWritebackFailure(err error) bool {
	return !slices.Contains([]error{nil, unix.ENOSYS, unix.EOPNOTSUPP, unix.EINVAL, unix.ESPIPE, unix.EPERM, unix.EINTR}, err)
}

// StartReadahead implements env.File.
func (handle file) StartReadahead(offset, length int64) {
	_ = unix.Fadvise(int(handle.Fd()), offset, length, unix.FADV_WILLNEED) // The read reports any error.
}
