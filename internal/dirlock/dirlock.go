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

// The file has two locks. The one at processOffset is a POSIX record lock, so that the kernel can name its holder. The one at
// descriptionOffset lasts until every inherited descriptor is closed, which for a teardown.Holder is after the last write.
const processOffset, descriptionOffset = 0, 1

// Acquire locks directory until the file is closed or the process ends. It waits for the last writes of a process that has ended.
// A process must not call it twice for one directory.
func Acquire(directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, FileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: processOffset, Len: 1})
	if err == nil {
		err = lockDescription(file)
	}
	if err == nil {
		return file, nil
	}
	_ = file.Close()
	if holder, _ := FindHolder(directory); holder != 0 {
		return nil, fmt.Errorf("data directory %s is in use by process %d", directory, holder)
	}
	return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
}

func lockDescription(file *os.File) (err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK, Start: descriptionOffset, Len: 1})
	}
	return err
}

// FindHolder returns the ID of the process that holds the lock, or zero. The holder itself must
// not call it: closing any descriptor of the file releases the lock.
func FindHolder(directory string) (int, error) {
	lock, err := findLock(directory, processOffset)
	if lock == nil {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("data directory %s is locked from another PID namespace or machine", directory)
	}
	return int(lock.Pid), nil
}

// IsReleased reports whether no write of an earlier process can still reach directory. As for FindHolder, the holder must not call it.
func IsReleased(directory string) (bool, error) {
	lock, err := findLock(directory, descriptionOffset)
	return lock == nil, err
}

// findLock returns nil if the byte at offset has no lock.
func findLock(directory string, offset int64) (*unix.Flock_t, error) {
	file, err := os.Open(filepath.Join(directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, lock)
	if err != nil {
		return nil, fmt.Errorf("query the lock of %s: %w", directory, err)
	}
	if lock.Type == unix.F_UNLCK {
		return nil, nil
	}
	return lock, nil
}
