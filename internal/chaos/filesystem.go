package chaos

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// The subdirectories of a data directory.
const logDirectoryName, tableDirectoryName = "log", "tables"

// fileOperation is a kind of change to a file system.
type fileOperation uint32

const (
	operationCreate fileOperation = iota
	operationWrite
	operationSync
	operationTruncate
	operationRename
	operationRemove
	operationSyncDirectory
)

func (operation fileOperation) String() string {
	return [...]string{"create", "write", "sync", "truncate", "rename", "remove", "sync_directory"}[operation]
}

// faultyFS applies a node's Faults to its file system.
type faultyFS struct {
	env.FS
	faults        *Faults
	dataDirectory string
	space         usedSpace
	// unsynced maps a path to its *unsyncedWrites.
	unsynced sync.Map
}

// beginChange waits out the injected delays, and returns the injected error of an operation in directory.
func (system *faultyFS) beginChange(operation fileOperation, directory string) error {
	faults := system.faults
	waitWhileSet(&faults.IsDiskStalled)
	if faults.CrashCountdown.Load() > 0 && filepath.Base(directory) == tableDirectoryName && faults.CrashCountdown.Add(-1) == 0 ||
		faults.CrashPoints.claimPoint() {
		faults.CrashOperation.Store(uint32(operation))
		killProcess()
	}
	if operation != operationSync && operation != operationSyncDirectory {
		return nil
	}
	time.Sleep(time.Duration(faults.SyncDelay.Load()))
	if faults.FailsSync.Load() {
		return fmt.Errorf("injected failure of a sync in %s: %w", directory, syscall.EIO)
	}
	return nil
}

func (system *faultyFS) wrapFile(path string, open func(string) (env.File, error)) (env.File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	direct, _ := file.(env.DirectFile)
	file = limitedFile{file, system}
	if system.faults.BuffersWrites.Load() {
		writes, _ := system.unsynced.LoadOrStore(path, &unsyncedWrites{})
		file = &bufferedFile{file, writes.(*unsyncedWrites)}
	}
	return faultyFile{file, direct, system, filepath.Dir(path)}, nil
}

func (system *faultyFS) Create(path string) (env.File, error) {
	if err := system.beginChange(operationCreate, filepath.Dir(path)); err != nil {
		return nil, err
	}
	system.unsynced.Delete(path)
	defer system.trackSizes(path)()
	return system.wrapFile(path, system.FS.Create)
}

func (system *faultyFS) Open(path string) (env.File, error) {
	return system.wrapFile(path, system.FS.Open)
}

func (system *faultyFS) Remove(path string) error {
	if err := system.beginChange(operationRemove, filepath.Dir(path)); err != nil {
		return err
	}
	system.unsynced.Delete(path)
	defer system.trackSizes(path)()
	return system.FS.Remove(path)
}

func (system *faultyFS) Rename(oldPath, newPath string) error {
	if err := system.beginChange(operationRename, filepath.Dir(newPath)); err != nil {
		return err
	}
	system.unsynced.Delete(newPath)
	if writes, found := system.unsynced.LoadAndDelete(oldPath); found {
		system.unsynced.Store(newPath, writes)
	}
	defer system.trackSizes(oldPath, newPath)()
	return system.FS.Rename(oldPath, newPath)
}

func (system *faultyFS) SyncDirectory(directory string) error {
	if err := system.beginChange(operationSyncDirectory, directory); err != nil {
		return err
	}
	return system.FS.SyncDirectory(directory)
}

type faultyFile struct {
	env.File
	// direct is the innermost file, or nil.
	direct    env.DirectFile
	system    *faultyFS
	directory string
}

func (file faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := file.system.beginChange(operationWrite, file.directory); err != nil {
		return 0, err
	}
	return file.File.WriteAt(data, offset)
}

func (file faultyFile) Sync() error {
	if err := file.system.beginChange(operationSync, file.directory); err != nil {
		return err
	}
	err := file.File.Sync()
	if file.system.hasLoggedPurgeStep(file.directory) {
		killProcess()
	}
	return err
}

// StartDirectWrite has the faults of WriteAt and Sync. It leaves to them a write that may fail, or be followed by a crash.
func (file faultyFile) StartDirectWrite(data []byte, offset int64, done func(error)) bool {
	system := file.system
	if file.direct == nil || system.faults.CapacityBytes.Load() > 0 || system.faults.CrashPurgeStep.Load() != 0 ||
		system.beginChange(operationWrite, file.directory) != nil || system.beginChange(operationSync, file.directory) != nil {
		return false
	}
	return file.direct.StartDirectWrite(data, offset, done)
}

func (file faultyFile) Truncate(size int64) error {
	if err := file.system.beginChange(operationTruncate, file.directory); err != nil {
		return err
	}
	return file.File.Truncate(size)
}

func (file faultyFile) PunchHole(offset, length int64) error {
	if err := file.system.beginChange(operationTruncate, file.directory); err != nil {
		return err
	}
	return file.File.PunchHole(offset, length)
}

// bufferedFile holds its writes in memory until it is synced or truncated.
type bufferedFile struct {
	env.File
	*unsyncedWrites
}

// unsyncedWrites is shared by the handles of a file, and outlives them.
type unsyncedWrites struct {
	mutex   sync.RWMutex
	pending []pendingWrite
	// contents has the pending bytes at their offsets, or is nil. Like the kernel's dirty pages, it is outside
	// the Go heap: one unsynced table can exceed the node's memory limit.
	contents *os.File
}

type pendingWrite struct{ start, end int64 }

func (file *bufferedFile) WriteAt(data []byte, offset int64) (int, error) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.contents == nil {
		descriptor, err := unix.MemfdCreate("unsynced", unix.MFD_CLOEXEC)
		if err != nil {
			return 0, fmt.Errorf("create a memory file for unsynced writes: %w", err)
		}
		file.contents = os.NewFile(uintptr(descriptor), "unsynced")
	}
	if _, err := file.contents.WriteAt(data, offset); err != nil {
		return 0, err
	}
	file.pending = append(file.pending, pendingWrite{offset, offset + int64(len(data))})
	return len(data), nil
}

func (file *bufferedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	byteCount, err := file.File.ReadAt(buffer, offset)
	if len(file.pending) == 0 || (err != nil && !errors.Is(err, io.EOF)) {
		return byteCount, err
	}
	clear(buffer[byteCount:])
	for _, write := range file.pending {
		start, end := max(write.start, offset), min(write.end, offset+int64(len(buffer)))
		if start < end {
			if _, err := file.contents.ReadAt(buffer[start-offset:end-offset], start); err != nil {
				return 0, err
			}
		}
		byteCount = max(byteCount, int(end-offset))
	}
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (file *bufferedFile) GetSize() (int64, error) {
	file.mutex.RLock()
	defer file.mutex.RUnlock()
	size, err := file.File.GetSize()
	for _, write := range file.pending {
		size = max(size, write.end)
	}
	return size, err
}

func (file *bufferedFile) flushWrites() error {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.contents == nil {
		return nil
	}
	var data []byte
	for len(file.pending) > 0 {
		write := file.pending[0]
		data = slices.Grow(data[:0], int(write.end-write.start))[:write.end-write.start]
		if _, err := file.contents.ReadAt(data, write.start); err != nil {
			return err
		}
		if _, err := file.File.WriteAt(data, write.start); err != nil {
			return err
		}
		file.pending = file.pending[1:]
	}
	contents := file.contents
	file.pending, file.contents = nil, nil
	return contents.Close()
}

func (file *bufferedFile) Sync() error { return errors.Join(file.flushWrites(), file.File.Sync()) }

func (file *bufferedFile) Truncate(size int64) error {
	return errors.Join(file.flushWrites(), file.File.Truncate(size))
}
