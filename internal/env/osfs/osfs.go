// Package osfs implements env.FS on the operating system's files.
package osfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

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

// NewReadOnly returns a file system that opens files only for reading, as a read-only mount requires.
func NewReadOnly() env.FS { return readOnlyFileSystem{} }

type readOnlyFileSystem struct{ fileSystem }

func (readOnlyFileSystem) Open(path string) (env.File, error) { return openFile(path, os.O_RDONLY) }

// Remove frees the file's blocks in steps, as Truncate does, unless something else can still read them.
func (fileSystem) Remove(path string) error {
	handle, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return os.Remove(path)
	}
	defer func() { _ = handle.Close() }()
	if err := os.Remove(path); err != nil {
		return err
	}
	if isLastReference(handle) {
		_ = file{handle}.Truncate(0) // After an error, closing frees the rest.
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

type file struct{ *os.File }

func openFile(path string, flags int) (env.File, error) {
	handle, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	// An update of the access time waits for the file system's journal, even in TryReadAt. Only the file's owner may disable it.
	_, _ = unix.FcntlInt(handle.Fd(), unix.F_SETFL, flags&unix.O_DIRECT|unix.O_NOATIME)
	return file{handle}, nil
}

func (handle file) GetSize() (int64, error) {
	info, err := handle.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// discardStepBytes is the most that one system call discards.
const discardStepBytes = 2 << 20

// Truncate shrinks a file in steps, which take half of the time. Discarding many blocks at once occupies the disk, and so delays
// the log's syncs, for tens of milliseconds.
func (handle file) Truncate(size int64) error {
	current, err := handle.GetSize()
	for step := current / discardStepBytes * discardStepBytes; step > size && err == nil; step -= discardStepBytes {
		startTime := time.Now()
		err = handle.File.Truncate(step)
		time.Sleep(time.Since(startTime))
	}
	if err != nil {
		return err
	}
	return handle.File.Truncate(size)
}

// isLastReference reports whether the file has no name and no other handle, in any process. The
// kernel grants a write lease only to a file's sole handle.
func isLastReference(handle *os.File) bool {
	var status unix.Stat_t
	if unix.Fstat(int(handle.Fd()), &status) != nil || status.Nlink != 0 {
		return false
	}
	if _, err := unix.FcntlInt(handle.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(handle.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}

// PunchHole has the steps of Truncate. It writes zeros where the file system has no holes.
func (handle file) PunchHole(offset, length int64) error {
	for end := offset + length; offset < end; {
		startTime, stepEnd := time.Now(), min((offset/discardStepBytes+1)*discardStepBytes, end)
		err := unix.Fallocate(int(handle.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, stepEnd-offset)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if errors.Is(err, errors.ErrUnsupported) {
			_, err = handle.WriteAt(make([]byte, stepEnd-offset), offset)
		}
		if err != nil {
			return &fs.PathError{Op: "punch a hole in", Path: handle.Name(), Err: err}
		}
		// The pages at a hole's ends are zeroed in the page cache. One Sync of thousands would fill the disk's queue.
		if err := handle.StartWriteback(); err != nil {
			return err
		}
		offset = stepEnd
		// An idle runtime rounds a shorter sleep up to a millisecond, which would multiply the time for many small holes.
		if elapsed := time.Since(startTime); elapsed >= time.Millisecond {
			time.Sleep(elapsed)
		}
	}
	return nil
}
