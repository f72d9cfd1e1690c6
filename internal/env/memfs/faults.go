package memfs

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"syscall"
)

// ErrInjected is the error of the mutations that FailAfter refuses. It matches syscall.EIO.
var ErrInjected = fmt.Errorf("injected fault: %w", syscall.EIO)

// Operation names a call of env.FS or env.File.
type Operation string

// The operations that can fail.
const (
	OperationOpen          Operation = "open"
	OperationList          Operation = "list"
	OperationRead          Operation = "read"
	OperationGetSize       Operation = "get size"
	OperationCreate        Operation = "create"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationMakeDirectory Operation = "make directory"
	OperationSyncDirectory Operation = "sync directory"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
)

// IsMutation reports whether the operation changes the visible or the durable state.
func (operation Operation) IsMutation() bool {
	return operation != OperationOpen && operation != OperationList && operation != OperationRead && operation != OperationGetSize
}

// Injector runs before each operation, which fails with the error that it returns. It must not
// call the file system. For an open file, path is the name under which it was opened.
type Injector func(operation Operation, path string) error

// SetInjector replaces the injector. Nil removes it.
func (system *FS) SetInjector(injector Injector) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.injector = injector
}

// FailAfter lets mutationCount more mutations succeed. Later ones fail with ErrInjected, until
// Crash, CloseHandles, or a call with a negative mutationCount.
func (system *FS) FailAfter(mutationCount int) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.firstFailingMutation = -1
	if mutationCount >= 0 {
		system.firstFailingMutation = system.mutationCount + mutationCount
	}
}

// HasFailed reports whether FailAfter has refused a mutation and is still in effect.
func (system *FS) HasFailed() bool {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return system.firstFailingMutation >= 0 && system.mutationCount > system.firstFailingMutation
}

// GetMutationCount returns the number of mutations attempted so far.
func (system *FS) GetMutationCount() int {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return system.mutationCount
}

// SetCapacity makes writes fail with ENOSPC if they would take the named files above capacityBytes.
func (system *FS) SetCapacity(capacityBytes int64) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.capacityBytes = capacityBytes
}

func (system *FS) beginOperation(operation Operation, name string) error {
	if operation.IsMutation() {
		system.mutationCount++
		if system.firstFailingMutation >= 0 && system.mutationCount > system.firstFailingMutation {
			return newPathError(operation, name, ErrInjected)
		}
	}
	if system.injector != nil {
		if err := system.injector(operation, name); err != nil {
			return newPathError(operation, name, err)
		}
	}
	return nil
}

// CloseHandles simulates the death of the process: it invalidates the open files and ends
// FailAfter. Unsynced changes stay visible, and a later Crash can still lose them.
func (system *FS) CloseHandles() {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.epoch++
	system.firstFailingMutation = -1
}

// Crash simulates a power loss: in addition to CloseHandles, it keeps only a random part of the
// unsynced data and names, in any order and torn at sector boundaries.
func (system *FS) Crash() {
	system.CloseHandles()
	system.mutex.Lock()
	defer system.mutex.Unlock()
	for _, change := range selectRandomPart(system.random, system.unsyncedNames) {
		change.applyTo(system.durableNames)
	}
	system.unsyncedNames = nil
	// A lost rename followed by a durable one leaves two names; a real file system keeps one.
	isNamed := map[*inode]bool{}
	for _, name := range slices.Sorted(maps.Keys(system.durableNames)) {
		node := system.durableNames[name]
		if isNamed[node] {
			delete(system.durableNames, name)
			continue
		}
		isNamed[node] = true
		node.persistRandomPart(system.random)
		node.data = append(node.data[:0], node.durable...)
	}
	system.names = maps.Clone(system.durableNames)
}

// Clone returns an independent copy, unsynced state included, without injected errors.
// It shares the random source.
func (system *FS) Clone() *FS {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	copies := map[*inode]*inode{}
	cloneInode := func(node *inode) *inode {
		if copies[node] == nil {
			copies[node] = &inode{slices.Clone(node.data), slices.Clone(node.durable), slices.Clone(node.unsynced), maps.Clone(node.freedPages)}
		}
		return copies[node]
	}
	clone := New(system.random)
	clone.directories = maps.Clone(system.directories)
	clone.capacityBytes, clone.ballastBytes = system.capacityBytes, maps.Clone(system.ballastBytes)
	for name, node := range system.names {
		clone.names[name] = cloneInode(node)
	}
	for name, node := range system.durableNames {
		clone.durableNames[name] = cloneInode(node)
	}
	for _, change := range system.unsyncedNames {
		change.inode = cloneInode(change.inode)
		clone.unsyncedNames = append(clone.unsyncedNames, change)
	}
	return clone
}

// Corrupt flips a random bit of the byte at offset, durably. It reports whether that byte exists.
func (system *FS) Corrupt(name string, offset int64) bool {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	node := system.names[path.Clean(name)]
	if node == nil || offset < 0 || offset >= int64(len(node.data)) {
		return false
	}
	mask := byte(1) << system.random.IntN(8)
	node.data[offset] ^= mask
	if offset < int64(len(node.durable)) {
		node.durable[offset] ^= mask
	}
	return true
}
