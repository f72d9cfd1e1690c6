package osenv

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const maxEventsPerCycle = 1024

// Watch is a file descriptor that a loop waits for. Only the loop may use it.
type Watch struct {
	poller          *poller
	descriptor      int
	onReady         func(isReadable, isWritable bool)
	isWriteInterest bool
}

// Watch calls onReady in each cycle in which descriptor is readable or has failed, until Close.
// A call may be spurious. Only the loop may call it.
func (loop *Loop) Watch(descriptor int, onReady func(isReadable, isWritable bool)) (*Watch, error) {
	watch := &Watch{poller: loop.poller, descriptor: descriptor, onReady: onReady}
	if err := loop.poller.setInterest(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN); err != nil {
		return nil, err
	}
	loop.poller.watches[int32(descriptor)] = watch
	return watch, nil
}

// SetWriteInterest selects whether onReady is also called while the descriptor is writable.
func (watch *Watch) SetWriteInterest(isInterested bool) error {
	if watch.isWriteInterest == isInterested {
		return nil
	}
	watch.isWriteInterest = isInterested
	events := uint32(unix.EPOLLIN)
	if isInterested {
		events |= unix.EPOLLOUT
	}
	return watch.poller.setInterest(unix.EPOLL_CTL_MOD, watch.descriptor, events)
}

// Close ends the watch. The caller closes the descriptor afterwards.
func (watch *Watch) Close() {
	delete(watch.poller.watches, int32(watch.descriptor))
	if !watch.poller.isClosed {
		_ = watch.poller.setInterest(unix.EPOLL_CTL_DEL, watch.descriptor, 0) // Closing the descriptor also removes it.
	}
}

// poller wraps a level-triggered epoll instance.
type poller struct {
	epollDescriptor, wakeDescriptor int
	watches                         map[int32]*Watch
	events                          []unix.EpollEvent

	mutex    sync.Mutex // Orders wake before close.
	isClosed bool
}

func newPoller() (*poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	wakeDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epollDescriptor))
	}
	result := &poller{
		epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor,
		watches: map[int32]*Watch{}, events: make([]unix.EpollEvent, 0, maxEventsPerCycle),
	}
	// Edge triggering reports each write, so the counter is never read.
	if err := result.setInterest(unix.EPOLL_CTL_ADD, wakeDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		result.close()
		return nil, err
	}
	return result, nil
}

func (poller *poller) setInterest(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(poller.epollDescriptor, operation, descriptor, &event))
}

// wait collects the ready descriptors. It may return before timeout without any.
func (poller *poller) wait(timeout time.Duration) {
	timeoutMilliseconds := int((timeout + time.Millisecond - 1) / time.Millisecond)
	eventCount, err := unix.EpollWait(poller.epollDescriptor, poller.events[:maxEventsPerCycle], timeoutMilliseconds)
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("osenv: epoll_wait: %v", err))
	}
	poller.events = poller.events[:max(eventCount, 0)]
}

func (poller *poller) dispatchEvents() {
	for _, event := range poller.events {
		if watch := poller.watches[event.Fd]; watch != nil {
			watch.onReady(event.Events&^unix.EPOLLOUT != 0, event.Events&unix.EPOLLOUT != 0)
		}
	}
}

// wake ends the current or next wait. It is safe for concurrent use.
func (poller *poller) wake() {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if !poller.isClosed {
		_, _ = unix.Write(poller.wakeDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Fails only when the 64-bit counter overflows.
	}
}

func (poller *poller) close() {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	poller.isClosed = true
	_ = unix.Close(poller.wakeDescriptor)
	_ = unix.Close(poller.epollDescriptor)
}
