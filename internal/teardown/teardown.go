// Package teardown lets a crashed process close its sockets before the kernel frees its memory.
//
// Linux destroys the address space of an ending process first, and closes its files afterwards. Until then the peers see a
// silent node, and elect no successor. A holder is a second process that shares the address space, and so postpones its
// destruction. See journal/crash-detection.md.
package teardown

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// holderName is the holder's command name, of at most 15 bytes.
const holderName = "tidemark-holder"

var holderNameBytes = []byte(holderName + "\x00")

// Holder is a process that sleeps until this one has closed its files.
type Holder struct {
	processID int
	// pipeWriter is the descriptor whose closure wakes the holder.
	pipeWriter int
}

// StartHolder returns a holder whose only other descriptor is that of lock. Asynchronous writes end with the address space,
// so lock must keep the next process from the files until then.
func StartHolder(lock *os.File) (*Holder, error) {
	var pipe [2]int
	err := unix.Pipe2(pipe[:], unix.O_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the pipe of %s: %w", holderName, err)
	}
	defer unix.Close(pipe[0])
	processID, err := cloneWithoutSignals(uintptr(pipe[0]), lock.Fd())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", holderName, err), unix.Close(pipe[1]))
	}
	return &Holder{processID, pipe[1]}, nil
}

// cloneWithoutSignals gives the holder a full signal mask, because the runtime's handlers must not run in it.
func cloneWithoutSignals(pipeReader, lock uintptr) (processID int, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	for index := range blocked.Val {
		blocked.Val[index] = ^blocked.Val[index]
	}
	err = unix.PthreadSigmask(unix.SIG_SETMASK, &blocked, &previous)
	if err != nil {
		return 0, err
	}
	result := cloneHolder(pipeReader, lock, &holderNameBytes[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) // The same call has just succeeded.
	if result < 0 {
		return 0, unix.Errno(-result)
	}
	return result, nil
}

// Stop ends the holder, and waits until it has closed its lock.
func (holder *Holder) Stop() {
	_ = unix.Close(holder.pipeWriter) // A pipe has no deferred error.
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Wait4(holder.processID, nil, unix.WALL, nil)
	}
}
