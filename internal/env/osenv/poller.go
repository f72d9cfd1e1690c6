package osenv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventsPerCycle = 1024

// Watch is a file descriptor that a loop waits for. Only the loop may use it.
type Watch struct {
	poller     *poller
	descriptor int
	onReady    func(isReadable, isWritable bool)
	events     uint32
}

// Watch calls onReady in each cycle in which descriptor is readable or has failed, until Close.
// A call may be spurious. Only the loop may call it.
func (loop *Loop) Watch(descriptor int, onReady func(isReadable, isWritable bool)) (*Watch, error) {
	watch := &Watch{poller: loop.poller, descriptor: descriptor, onReady: onReady, events: unix.EPOLLIN}
	if err := loop.poller.setInterest(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN); err != nil {
		return nil, err
	}
	loop.poller.watches[int32(descriptor)] = watch
	return watch, nil
}

// SetWriteInterest selects whether onReady is also called while the descriptor is writable.
func (watch *Watch) SetWriteInterest(isInterested bool) error {
	return watch.setEvent(unix.EPOLLOUT, isInterested)
}

// SetReadInterest selects whether onReady is called while the descriptor is readable. A failure is always reported.
func (watch *Watch) SetReadInterest(isInterested bool) error {
	return watch.setEvent(unix.EPOLLIN, isInterested)
}

// HasReadInterest returns the last argument of SetReadInterest, initially true.
func (watch *Watch) HasReadInterest() bool { return watch.events&unix.EPOLLIN != 0 }

func (watch *Watch) setEvent(event uint32, isInterested bool) error {
	if (watch.events&event != 0) == isInterested {
		return nil
	}
	watch.events ^= event
	return watch.poller.setInterest(unix.EPOLL_CTL_MOD, watch.descriptor, watch.events)
}

// Close ends the watch. The caller closes the descriptor afterwards.
func (watch *Watch) Close() {
	delete(watch.poller.watches, int32(watch.descriptor))
	if !watch.poller.isClosed {
		_ = watch.poller.setInterest(unix.EPOLL_CTL_DEL, watch.descriptor, 0) // Closing the descriptor also removes it.
	}
}

// poller wraps a level-triggered epoll instance. It waits either in a raw system call or in the Go runtime's
// own poller. An ordinary blocking call costs more than both, because another thread must take its processor.
type poller struct {
	descriptor int
	watches    map[int32]*Watch
	events     []unix.EpollEvent
	isClosed   bool
	// wakeFile is an edge-triggered eventfd in the epoll instance.
	wakeFile *os.File

	// file is a duplicate of descriptor that the runtime polls, or nil.
	file    atomic.Pointer[os.File]
	rawFile syscall.RawConn
	// deadline is the last one that the loop set on file, or zero once it has expired.
	deadline time.Time
	// tryCollect is bound once, to avoid an allocation in each cycle.
	tryCollect func(uintptr) bool
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	result := &poller{descriptor: descriptor, watches: map[int32]*Watch{}, events: make([]unix.EpollEvent, 0, maxEventsPerCycle)}
	result.tryCollect = func(uintptr) bool {
		result.collectEvents(0)
		return len(result.events) > 0
	}
	wakeDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err = os.NewSyscallError("eventfd", err); err == nil {
		result.wakeFile = os.NewFile(uintptr(wakeDescriptor), "eventfd")
		err = result.setInterest(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET)
	}
	// os.NewFile registers only a non-blocking descriptor with the runtime.
	if err := errors.Join(err, unix.SetNonblock(descriptor, true), result.attachToRuntime()); err != nil {
		result.close()
		return nil, err
	}
	return result, nil
}

func (poller *poller) setInterest(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(poller.descriptor, operation, descriptor, &event))
}

// attachToRuntime enables setDeadline and waitInRuntime.
func (poller *poller) attachToRuntime() error {
	if poller.file.Load() != nil {
		return nil
	}
	duplicate, err := unix.FcntlInt(uintptr(poller.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	file := os.NewFile(uintptr(duplicate), "epoll")
	poller.file.Store(file)
	// Setting a deadline fails if the runtime does not poll the file.
	if err = file.SetReadDeadline(time.Time{}); err == nil {
		poller.rawFile, err = file.SyscallConn()
	}
	if err != nil {
		poller.detachFromRuntime()
	}
	return err
}

// detachFromRuntime keeps packets from waking a thread.
func (poller *poller) detachFromRuntime() {
	if file := poller.file.Swap(nil); file != nil {
		poller.deadline = time.Time{}
		_ = file.Close()
	}
}

// setDeadline skips an unchanged deadline, because setting one may wake a thread of the runtime.
func (poller *poller) setDeadline(deadline time.Time) {
	if poller.file.Load() != nil && !deadline.Equal(poller.deadline) {
		poller.deadline = deadline
		_ = poller.file.Load().SetReadDeadline(deadline) // attachToRuntime has shown that this works.
	}
}

// wake ends the wait that follows the last setDeadline. It is safe for concurrent use.
func (poller *poller) wake() {
	// Both calls fail only on a closed file, on which nothing waits.
	if file := poller.file.Load(); file != nil {
		_ = file.SetReadDeadline(time.Unix(1, 0))
	} else {
		_, _ = poller.wakeFile.Write(binary.NativeEndian.AppendUint64(nil, 1))
	}
}

// waitInRuntime collects events once there are any, or after the deadline or wake.
func (poller *poller) waitInRuntime() {
	if poller.rawFile.Read(poller.tryCollect) != nil {
		poller.deadline = time.Time{}
		poller.collectEvents(0)
	}
}

// sleepWithProcessor sleeps without telling the scheduler. No other goroutine can use the processor meanwhile.
func sleepWithProcessor(delay time.Duration) {
	// The runtime's preemption signal ends the call early.
	for deadline := time.Now().Add(delay); delay > 0; delay = time.Until(deadline) {
		duration := unix.NsecToTimespec(int64(delay))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
	}
}

// collectEvents waits for events until a signal or the timeout, and keeps the processor meanwhile.
func (poller *poller) collectEvents(timeout time.Duration) {
	milliseconds := (timeout + time.Millisecond - 1).Milliseconds()
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(poller.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(poller.events))), maxEventsPerCycle, uintptr(milliseconds), 0, 0)
	if errno == unix.EINTR {
		count = 0
	} else if errno != 0 {
		panic(fmt.Sprintf("osenv: epoll_pwait: %v", errno))
	}
	poller.events = poller.events[:count]
}

func (poller *poller) dispatchEvents() {
	for _, event := range poller.events {
		if watch := poller.watches[event.Fd]; watch != nil {
			events := event.Events & (watch.events | unix.EPOLLERR | unix.EPOLLHUP) // The interest may have changed since.
			watch.onReady(events&^unix.EPOLLOUT != 0, events&unix.EPOLLOUT != 0)
		}
	}
}

func (poller *poller) close() {
	poller.isClosed = true
	poller.detachFromRuntime()
	_ = poller.wakeFile.Close()
	_ = unix.Close(poller.descriptor)
}
