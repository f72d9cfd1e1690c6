// Package dirlock gives one process exclusive use of a data directory.
package dirlock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FileName is the lock file within the directory.
const FileName = "LOCK"

// Acquire locks directory until the file is closed or the process ends. The lock is a POSIX record
// lock, so that the kernel can name its holder; it does not exclude the calling process.
func Acquire(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, FileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if err == nil {
		return file, nil
	}
	_ = file.Close()
	if holder, _ := FindHolder(directory); holder != 0 {
		return nil, fmt.Errorf("data directory %s is in use by process %d", directory, holder)
	}
	return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
}

// FindHolder returns the ID of the process that holds the lock, or zero. The holder itself must
// not call it: closing any descriptor of the file releases the lock.
func FindHolder(directory string) (int, error) {
	file, err := os.Open(filepath.Join(directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
		return 0, fmt.Errorf("query the lock of %s: %w", directory, err)
	}
	if lock.Type == unix.F_UNLCK {
		return 0, nil
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("data directory %s is locked from another PID namespace or machine", directory)
	}
	return int(lock.Pid), nil
}
