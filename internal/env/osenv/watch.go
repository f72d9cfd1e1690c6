package osenv

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventsPerCycle = 1024
	edgeTriggerEvents = unix.EPOLLET | unix.EPOLLRDHUP
)

// Watch is a file descriptor that a loop waits for. Only the loop may use it.
type Watch struct {
	set        *watchSet
	descriptor int
	onReady    func(isReadable, isWritable bool)
	events     uint32
}

// Watch calls onReady in each cycle in which descriptor is readable or has failed, until Close.
// A call may be spurious. Only the loop may call it.
func (loop *Loop) Watch(descriptor int, onReady func(isReadable, isWritable bool)) (*Watch, error) {
	return loop.poller.addWatch(descriptor, unix.EPOLLIN, onReady)
}

// WatchClient is Watch for a descriptor that a paced loop checks only at its ticks. It is edge-triggered, which saves
// polling each descriptor a second time: an owner that may have left input, or space for its output, calls RepeatEvents.
func (loop *Loop) WatchClient(descriptor int, onReady func(isReadable, isWritable bool)) (*Watch, error) {
	return loop.clients.addWatch(descriptor, unix.EPOLLIN|edgeTriggerEvents, onReady)
}

// SetClientEventsEnd makes callback run after each round of calls by the watches of WatchClient. Only the loop may call it.
func (loop *Loop) SetClientEventsEnd(callback func()) { loop.finishClientEvents = callback }

// RepeatEvents makes a watch of WatchClient report its descriptor again if that is still ready.
func (watch *Watch) RepeatEvents() error {
	return watch.set.setInterest(unix.EPOLL_CTL_MOD, watch.descriptor, watch.events)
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
	return watch.RepeatEvents()
}

// Close ends the watch. The caller closes the descriptor afterwards.
func (watch *Watch) Close() {
	watch.set.watches[watch.descriptor] = nil
	if !watch.set.isClosed {
		_ = watch.set.setInterest(unix.EPOLL_CTL_DEL, watch.descriptor, 0) // Closing the descriptor also removes it.
	}
}

// watchSet is a level-triggered epoll instance.
type watchSet struct {
	descriptor int
	// watches is indexed by descriptor.
	watches  []*Watch
	events   []unix.EpollEvent
	isClosed bool
}

func newWatchSet() (*watchSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &watchSet{descriptor: descriptor, events: make([]unix.EpollEvent, 0, maxEventsPerCycle)}, nil
}

func (set *watchSet) addWatch(descriptor int, events uint32, onReady func(isReadable, isWritable bool)) (*Watch, error) {
	if err := set.setInterest(unix.EPOLL_CTL_ADD, descriptor, events); err != nil {
		return nil, err
	}
	watch := &Watch{set: set, descriptor: descriptor, onReady: onReady, events: events}
	set.watches = append(set.watches, make([]*Watch, max(descriptor+1-len(set.watches), 0))...)
	set.watches[descriptor] = watch
	return watch, nil
}

func (set *watchSet) setInterest(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set.descriptor, operation, descriptor, &event))
}

// collectEvents waits for events until a signal or the timeout, and keeps the processor meanwhile.
func (set *watchSet) collectEvents(timeout time.Duration) {
	milliseconds := (timeout + time.Millisecond - 1).Milliseconds()
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(set.events))), maxEventsPerCycle, uintptr(milliseconds), 0, 0)
	if errno == unix.EINTR {
		count = 0
	} else if errno != 0 {
		panic(fmt.Sprintf("osenv: epoll_pwait: %v", errno))
	}
	set.events = set.events[:count]
}

func (set *watchSet) dispatchEvents() {
	for _, event := range set.events {
		if watch := set.watches[event.Fd]; watch != nil {
			// The end of the input has no further edge, and a read that returns bytes does not report it.
			if event.Events&unix.EPOLLRDHUP != 0 {
				_ = watch.setEvent(edgeTriggerEvents, false) // Modifying an open watch cannot fail.
			}
			events := event.Events & (watch.events | unix.EPOLLERR | unix.EPOLLHUP) // The interest may have changed since.
			watch.onReady(events&^unix.EPOLLOUT != 0, events&unix.EPOLLOUT != 0)
		}
	}
}

func (set *watchSet) close() {
	set.isClosed = true
	_ = unix.Close(set.descriptor)
}
