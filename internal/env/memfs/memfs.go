// Package memfs implements env.FS in memory, with seeded crashes and injected faults.
//
// It keeps two versions of each file and name: the one that a process sees, and the durable one.
// Crash replaces the first with the second plus a random part of the unsynced changes.
package memfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/wilvane/tidemark/internal/env"
)

// DefaultCapacityBytes is the size of a new file system.
const DefaultCapacityBytes = 1 << 40

// FS is an in-memory file system. It is safe for concurrent use.
type FS struct {
	// RunDirectRead, if it is set when a file is opened, gives that an env.DirectReader. It runs read later, and then done on the loop.
	RunDirectRead func(read, done func())
	// HasNoResidentPages makes IsResident false. It must not change while files are in use.
	HasNoResidentPages bool

	mutex  sync.Mutex
	random *rand.Rand
	// directories are durable from their creation.
	directories   map[string]bool
	names         map[string]*inode
	durableNames  map[string]*inode
	unsyncedNames []nameChange
	// epoch increases when open handles become invalid.
	epoch         int
	capacityBytes int64
	// ballastBytes has the size of each directory's ballast, which has no name or contents here.
	ballastBytes  map[string]int64
	injector      Injector
	mutationCount int
	// firstFailingMutation is the mutationCount from which mutations fail, or negative.
	firstFailingMutation int
}

// nameChange is an atomic creation (no oldPath), removal (no newPath) or rename.
type nameChange struct {
	oldPath, newPath string
	inode            *inode
}

func (change nameChange) applyTo(names map[string]*inode) {
	if names[change.oldPath] == change.inode {
		delete(names, change.oldPath)
	}
	if change.newPath != "" {
		names[change.newPath] = change.inode
	}
}

func (change nameChange) getDirectory() string {
	if change.newPath != "" {
		return path.Dir(change.newPath)
	}
	return path.Dir(change.oldPath)
}

var _ env.FS = (*FS)(nil)

// New returns an empty file system whose crashes and corruption draw from random.
func New(random *rand.Rand) *FS {
	return &FS{
		random:               random,
		directories:          map[string]bool{".": true, "/": true},
		names:                map[string]*inode{},
		durableNames:         map[string]*inode{},
		ballastBytes:         map[string]int64{},
		capacityBytes:        DefaultCapacityBytes,
		firstFailingMutation: -1,
	}
}

func (system *FS) changeName(change nameChange) {
	change.applyTo(system.names)
	system.unsyncedNames = append(system.unsyncedNames, change)
}

// findInode runs the fault checks of operation, and returns the file at the clean path name.
func (system *FS) findInode(operation Operation, name string) (*inode, error) {
	if err := system.beginOperation(operation, name); err != nil {
		return nil, err
	}
	if node := system.names[name]; node != nil {
		return node, nil
	}
	return nil, newPathError(operation, name, fs.ErrNotExist)
}

// checkDirectory runs the fault checks of operation on name, which needs directory to exist.
func (system *FS) checkDirectory(operation Operation, name, directory string) error {
	if err := system.beginOperation(operation, name); err != nil {
		return err
	}
	if !system.directories[directory] {
		return newPathError(operation, name, fs.ErrNotExist)
	}
	return nil
}

// Create implements env.FS.
func (system *FS) Create(name string) (env.File, error) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	name = path.Clean(name)
	if err := system.checkDirectory(OperationCreate, name, path.Dir(name)); err != nil {
		return nil, err
	}
	node := system.names[name]
	if node == nil {
		node = &inode{}
		system.changeName(nameChange{newPath: name, inode: node})
	} else {
		node.changeData(dataChange{isTruncation: true})
	}
	return &file{system: system, inode: node, name: name, epoch: system.epoch}, nil
}

// Open implements env.FS.
func (system *FS) Open(name string) (env.File, error) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	name = path.Clean(name)
	node, err := system.findInode(OperationOpen, name)
	if err != nil {
		return nil, err
	}
	return &file{system: system, inode: node, name: name, epoch: system.epoch}, nil
}

// Remove implements env.FS.
func (system *FS) Remove(name string) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	name = path.Clean(name)
	node, err := system.findInode(OperationRemove, name)
	if err == nil {
		system.changeName(nameChange{oldPath: name, inode: node})
	}
	return err
}

// Rename implements env.FS.
func (system *FS) Rename(oldPath, newPath string) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	oldPath, newPath = path.Clean(oldPath), path.Clean(newPath)
	node, err := system.findInode(OperationRename, oldPath)
	if err != nil {
		return err
	}
	if !system.directories[path.Dir(newPath)] {
		return newPathError(OperationRename, newPath, fs.ErrNotExist)
	}
	system.changeName(nameChange{oldPath: oldPath, newPath: newPath, inode: node})
	return nil
}

// List implements env.FS.
func (system *FS) List(directory string) ([]string, error) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	directory = path.Clean(directory)
	if err := system.checkDirectory(OperationList, directory, directory); err != nil {
		return nil, err
	}
	var names []string
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(system.names)), maps.Keys(system.directories)) {
		if name != directory && path.Dir(name) == directory {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MakeDirectory implements env.FS.
func (system *FS) MakeDirectory(directory string) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	directory = path.Clean(directory)
	if err := system.beginOperation(OperationMakeDirectory, directory); err != nil {
		return err
	}
	for ; !system.directories[directory]; directory = path.Dir(directory) {
		system.directories[directory] = true
	}
	return nil
}

// SyncDirectory implements env.FS.
func (system *FS) SyncDirectory(directory string) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	directory = path.Clean(directory)
	if err := system.checkDirectory(OperationSyncDirectory, directory, directory); err != nil {
		return err
	}
	system.unsyncedNames = slices.DeleteFunc(system.unsyncedNames, func(change nameChange) bool {
		if change.getDirectory() != directory {
			return false
		}
		change.applyTo(system.durableNames)
		return true
	})
	return nil
}

// GetDiskUsage implements env.FS.
func (system *FS) GetDiskUsage(directory string) (env.DiskUsage, error) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return env.DiskUsage{
		TotalBytes:     uint64(system.capacityBytes),
		AvailableBytes: uint64(max(system.capacityBytes-system.getUsedBytes(), 0)),
		BallastBytes:   uint64(system.ballastBytes[path.Clean(directory)]),
	}, nil
}

// ResizeBallast implements env.FS. It is atomic and durable, and no injected fault affects it.
func (system *FS) ResizeBallast(directory string, size int64) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	directory = path.Clean(directory)
	if err := system.checkGrowth(size - system.ballastBytes[directory]); err != nil {
		return err
	}
	system.ballastBytes[directory] = size
	return nil
}

func (system *FS) getUsedBytes() int64 {
	var usedBytes int64
	for _, size := range system.ballastBytes {
		usedBytes += size
	}
	for _, node := range system.names {
		usedBytes += int64(len(node.data) - pageBytes*len(node.freedPages))
	}
	return usedBytes
}

// checkCapacity returns ENOSPC if node cannot grow to size.
func (system *FS) checkCapacity(node *inode, size int64) error {
	return system.checkGrowth(size - int64(len(node.data)))
}

func (system *FS) checkGrowth(growth int64) error {
	if growth > 0 && system.capacityBytes != DefaultCapacityBytes && system.getUsedBytes()+growth > system.capacityBytes {
		return syscall.ENOSPC
	}
	return nil
}

// ListFiles returns the sorted paths of all files.
func (system *FS) ListFiles() []string {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return slices.Sorted(maps.Keys(system.names))
}

// ReadFile returns a copy of a file's contents, or nil if it is missing. No fault affects it.
func (system *FS) ReadFile(name string) []byte {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	if node := system.names[path.Clean(name)]; node != nil {
		return slices.Clone(node.data)
	}
	return nil
}

// GetAllocatedBytes returns the length of a file without the whole pages in its holes, or zero if it is absent.
func (system *FS) GetAllocatedBytes(name string) int {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	if node := system.names[path.Clean(name)]; node != nil {
		return len(node.data) - len(node.freedPages)*pageBytes
	}
	return 0
}

func newPathError(operation Operation, name string, err error) error {
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}
