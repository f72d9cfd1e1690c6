package osfs

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// aioEvent has the layout of the kernel's io_event.
type aioEvent struct{ data, _, result, _ int64 }

// readQueue is the env.DirectReadQueue of a DirectFS. See journal/direct-reads.md.
type readQueue struct {
	eventDescriptor int
	// context is created by the first read, because all processes of a machine share a limit on its size.
	contextOnce sync.Once
	context     uintptr

	// mutex is never held during I/O. A request's data is an index of running.
	mutex       sync.Mutex
	running     [env.MaxDirectReadCount]*env.DirectRead
	freeIndexes []int
	failed      []*env.DirectRead

	// events belongs to the loop.
	events [env.MaxDirectReadCount]aioEvent
}

func (queue *readQueue) createContext() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, env.MaxDirectReadCount, uintptr(unsafe.Pointer(&queue.context)), 0); errno == 0 {
		for index := range env.MaxDirectReadCount {
			queue.freeIndexes = append(queue.freeIndexes, index)
		}
	}
}

// StartReads implements env.DirectReadQueue.
func (queue *readQueue) StartReads(reads []*env.DirectRead) {
	queue.contextOnce.Do(queue.createContext)
	requests, pointers := make([]aioRequest, 0, len(reads)), make([]*aioRequest, 0, len(reads))
	queue.mutex.Lock()
	for _, read := range reads[:min(len(reads), len(queue.freeIndexes))] {
		index := queue.freeIndexes[len(queue.freeIndexes)-1]
		queue.running[index], queue.freeIndexes = read, queue.freeIndexes[:len(queue.freeIndexes)-1]
		requests = append(requests, aioRequest{
			data: uint64(index), command: aioCommandRead, descriptor: uint32(read.Descriptor),
			address: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(read.Buffer)))), length: uint64(len(read.Buffer)), offset: uint64(read.Offset),
			flags: aioFlagSignalsEvent, eventDescriptor: uint32(queue.eventDescriptor),
		})
		pointers = append(pointers, &requests[len(requests)-1])
	}
	queue.mutex.Unlock()
	count, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, queue.context, uintptr(len(pointers)), uintptr(unsafe.Pointer(unsafe.SliceData(pointers))))
	if errno != 0 {
		count = 0
	}
	if int(count) == len(reads) {
		return
	}
	queue.mutex.Lock()
	for _, request := range requests[count:] {
		queue.takeReadLocked(int(request.data))
	}
	queue.failed = append(queue.failed, reads[count:]...)
	queue.mutex.Unlock()
	_, _ = unix.Write(queue.eventDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // It fails only if the counter overflows.
}

func (queue *readQueue) takeReadLocked(index int) *env.DirectRead {
	read := queue.running[index]
	queue.running[index], queue.freeIndexes = nil, append(queue.freeIndexes, index)
	return read
}

// GetReadEventDescriptor returns a descriptor that is readable while the loop must call FinishReads.
func (system *DirectFS) GetReadEventDescriptor() int { return system.reads.eventDescriptor }

// FinishReads runs the callbacks of the direct reads that have ended. It does not block.
func (system *DirectFS) FinishReads() {
	queue := &system.reads
	queue.mutex.Lock()
	context := queue.context
	queue.mutex.Unlock()
	for _, event := range collectEvents(queue.eventDescriptor, context, queue.events[:]) {
		queue.mutex.Lock()
		read := queue.takeReadLocked(int(event.data))
		queue.mutex.Unlock()
		read.Done(int(max(event.result, 0)))
	}
	queue.mutex.Lock()
	failed := queue.failed
	queue.failed = nil
	queue.mutex.Unlock()
	for _, read := range failed {
		read.Done(0)
	}
}

// close waits for the reads in progress, whose callbacks never run.
func (queue *readQueue) close() error {
	if queue.contextOnce.Do(func() {}); queue.context == 0 {
		return unix.Close(queue.eventDescriptor)
	}
	return errors.Join(destroyContext(queue.context), unix.Close(queue.eventDescriptor))
}

// GetDirectReader implements env.File.
func (file) GetDirectReader() env.DirectReader { return nil }

// GetDirectReader implements env.File. Without cachestat, a direct read could not leave the resident ranges to the page cache.
func (handle *directFile) GetDirectReader() env.DirectReader {
	if _, err := handle.countResidentPages(0, 1); err != nil || !handle.supportsDirectAccess() {
		return nil
	}
	return handle
}

// PrepareRead implements env.DirectReader.
func (handle *directFile) PrepareRead(read *env.DirectRead) env.DirectReadQueue {
	read.Descriptor = -1 // The read then fails.
	if handle.openOnce.Do(handle.openDirect); handle.direct != nil {
		read.Descriptor = int(handle.direct.Fd())
	}
	return &handle.system.reads
}
