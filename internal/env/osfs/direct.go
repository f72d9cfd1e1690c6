package osfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// IOCB_CMD_PREAD, IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
const aioCommandRead, aioCommandWrite, aioFlagSignalsEvent = 0, 1, 1

// aioRequest has the little-endian layout of the kernel's iocb.
type aioRequest struct {
	data                       uint64
	_, writeFlags              uint32
	command, _                 uint16
	descriptor                 uint32
	address, length, offset, _ uint64
	flags, eventDescriptor     uint32
}

// DirectFS is the operating system's file system with files that implement env.DirectFile and have an env.DirectReader, through Linux AIO.
// It runs one direct write at a time. See journal/direct-log-writes.md.
type DirectFS struct {
	fileSystem
	context         uintptr
	eventDescriptor int
	reads           readQueue

	// mutex guards the write in progress, and is never held during I/O. done is nil if there is none.
	mutex   sync.Mutex
	request aioRequest
	path    string
	data    []byte
	done    func(error)
}

// NewDirect returns a DirectFS. It fails if the kernel or a sandbox offers no AIO.
func NewDirect() (*DirectFS, error) {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	system := &DirectFS{eventDescriptor: eventDescriptor}
	if system.reads.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(eventDescriptor))
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&system.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), unix.Close(eventDescriptor), system.reads.close())
	}
	return system, nil
}

// GetEventDescriptor returns a descriptor that is readable while the loop must call FinishWrite.
func (system *DirectFS) GetEventDescriptor() int { return system.eventDescriptor }

// collectEvents resets eventDescriptor, and returns the events of context in buffer, which has room for all. It does not block.
func collectEvents(eventDescriptor int, context uintptr, buffer []aioEvent) []aioEvent {
	var counter uint64
	var timeout unix.Timespec
	// The kernel queues an event before it signals, so this order loses none.
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(eventDescriptor), uintptr(unsafe.Pointer(&counter)), unsafe.Sizeof(counter))
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, uintptr(len(buffer)),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}

// FinishWrite runs the callback of the write in progress, if that has ended. It does not block.
func (system *DirectFS) FinishWrite() {
	events := collectEvents(system.eventDescriptor, system.context, make([]aioEvent, 1))
	if len(events) == 0 {
		return
	}
	event := events[0]
	system.mutex.Lock()
	path, length, done := system.path, len(system.data), system.done
	system.data, system.done = nil, nil
	system.mutex.Unlock()
	switch {
	case event.result < 0:
		done(&fs.PathError{Op: "write", Path: path, Err: unix.Errno(-event.result)})
	case event.result < int64(length):
		done(&fs.PathError{Op: "write", Path: path, Err: fmt.Errorf("%w: %d of %d bytes", io.ErrShortWrite, event.result, length)})
	default:
		done(nil)
	}
}

// Close waits for the write and the reads in progress, whose callbacks never run. The loop and the tasks have stopped.
func (system *DirectFS) Close() error {
	return errors.Join(destroyContext(system.context), unix.Close(system.eventDescriptor), system.reads.close())
}

func destroyContext(context uintptr) error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}

// Create implements env.FS.
func (system *DirectFS) Create(path string) (env.File, error) {
	return system.wrapFile(system.fileSystem.Create(path))
}

// Open implements env.FS.
func (system *DirectFS) Open(path string) (env.File, error) {
	return system.wrapFile(system.fileSystem.Open(path))
}

func (system *DirectFS) wrapFile(opened env.File, err error) (env.File, error) {
	if err != nil {
		return nil, err
	}
	return &directFile{file: opened.(file), system: system}, nil
}

type directFile struct {
	file
	system   *DirectFS
	openOnce sync.Once
	// direct is a second handle with O_DIRECT. It is nil before the first direct access, and without direct I/O.
	direct *os.File
}

// UsesDirectWritesOnTmpfs gains no speed. Tests set it before they open a file, so that their nodes complete
// log writes as on a disk. It needs Linux 6.6. See journal/reliable-tests.md.
var UsesDirectWritesOnTmpfs bool

// supportsDirectAccess asks for the alignment, because the kernel would report a wrong one only as a failed write.
func (handle *directFile) supportsDirectAccess() bool {
	var mount unix.Statfs_t
	if UsesDirectWritesOnTmpfs && unix.Fstatfs(int(handle.Fd()), &mount) == nil && mount.Type == unix.TMPFS_MAGIC {
		return true // A tmpfs reports no alignment, and needs none.
	}
	var status unix.Statx_t
	return unix.Statx(int(handle.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && status.Mask&unix.STATX_DIOALIGN != 0 &&
		status.Dio_offset_align != 0 && max(status.Dio_offset_align, status.Dio_mem_align) <= env.DirectBlockBytes
}

func (handle *directFile) openDirect() {
	if handle.supportsDirectAccess() {
		// The file may have been renamed since it was opened.
		if opened, err := openFile(fmt.Sprintf("/proc/self/fd/%d", handle.Fd()), os.O_RDWR|unix.O_DIRECT); err == nil {
			handle.direct = opened.(file).File
		}
	}
}

// StartDirectWrite implements env.DirectFile.
func (handle *directFile) StartDirectWrite(data []byte, offset int64, done func(error)) bool {
	address := uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data))))
	if handle.openOnce.Do(handle.openDirect); handle.direct == nil || (address|uint64(len(data))|uint64(offset))%env.DirectBlockBytes != 0 {
		return false
	}
	system, request := handle.system, &handle.system.request
	if system.mutex.Lock(); system.done != nil {
		system.mutex.Unlock()
		return false
	}
	system.path, system.data, system.done = handle.Name(), data, done
	*request = aioRequest{
		writeFlags: unix.RWF_DSYNC, command: aioCommandWrite, descriptor: uint32(handle.direct.Fd()),
		address: address, length: uint64(len(data)), offset: uint64(offset),
		flags: aioFlagSignalsEvent, eventDescriptor: uint32(system.eventDescriptor),
	}
	system.mutex.Unlock()
	if count, _, _ := unix.Syscall(unix.SYS_IO_SUBMIT, system.context, 1, uintptr(unsafe.Pointer(&request))); count == 1 {
		return true
	}
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.data, system.done = nil, nil
	return false
}

func (handle *directFile) Close() error {
	if handle.direct == nil {
		return handle.file.Close()
	}
	return errors.Join(handle.direct.Close(), handle.file.Close())
}
