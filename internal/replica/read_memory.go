package replica

import (
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/lsm"
)

// minChargedResultBytes is the size from which a result is worth a callback on the loop.
const minChargedResultBytes = 32 << 10

// readMemory bounds the results that workers produce ahead of the loop, which sends those of forwarded reads. A large
// result is charged until the loop has run what its responder posted, and a scan that is not small also while it runs.
type readMemory struct {
	usedBytes atomic.Int64
	// mutex guards the reads that wait.
	mutex                  sync.Mutex
	smallReads, largeReads []*read
	// runningLargeCount is at most maxSharedCount until sharingEndTime, which leaves half of the cores to small reads and writes.
	runningLargeCount, maxSharedCount int
	sharingEndTime                    atomic.Int64
}

// sharingTime is how long readMemory.maxSharedCount outlasts the last small read or write.
const sharingTime = time.Second

// CountWaitingScans returns the reads that are not small, and wait for a core or for memory. It is safe for concurrent use.
func (host *Host) CountWaitingScans() int {
	host.readMemory.mutex.Lock()
	defer host.readMemory.mutex.Unlock()
	return len(host.readMemory.largeReads)
}

// canRunRead is called under the mutex of readMemory.
func (host *Host) canRunRead(next *read) bool {
	memory := &host.readMemory
	return host.hasReadMemory(next) && (next.isSmall() || memory.runningLargeCount < memory.maxSharedCount ||
		int64(host.Loop.GetMonotonicTime()) >= memory.sharingEndTime.Load())
}

// hasReadMemory gives small reads a higher limit, so that running scans never delay them.
func (host *Host) hasReadMemory(next *read) bool {
	if next.isSmall() {
		return host.readMemory.usedBytes.Load() <= 2*(host.MaxReadResultBytes+pb.MaxPageBytes)
	}
	return host.readMemory.usedBytes.Load() <= host.MaxReadResultBytes
}

func (read *read) getReservedBytes() int64 {
	if read.isSmall() {
		return 0
	}
	return pb.MaxPageBytes
}

// takeWaitingRead queues added unless it is nil. It then charges and returns the first read that has memory, or nil.
func (host *Host) takeWaitingRead(added *read) *read {
	memory := &host.readMemory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	switch {
	case added == nil:
	case !added.isSmall():
		memory.largeReads = append(memory.largeReads, added)
	default:
		memory.smallReads = append(memory.smallReads, added)
	}
	for _, queue := range [...]*[]*read{&memory.smallReads, &memory.largeReads} {
		if waiting := *queue; len(waiting) > 0 && host.canRunRead(waiting[0]) {
			first := waiting[0]
			waiting[0], *queue = nil, waiting[1:]
			if memory.usedBytes.Add(first.getReservedBytes()); !first.isSmall() {
				memory.runningLargeCount++
			}
			return first
		}
	}
	return nil
}

// runBlockingRead answers added, or leaves it waiting for memory. It runs on a worker.
func (host *Host) runBlockingRead(added *read) {
	if !added.isSmall() || !host.hasReadMemory(added) {
		host.runWaitingRead(added)
		return
	}
	added.tryRespond(lsm.ReadBlocking)
	host.runningReadCount.Add(-1)
}

// runWaitingRead queues added unless it is nil, and answers the first read that has memory. It runs on a worker.
func (host *Host) runWaitingRead(added *read) {
	if next := host.takeWaitingRead(added); next != nil {
		reservedBytes, isLarge := next.getReservedBytes(), !next.isSmall()
		next.tryRespond(lsm.ReadBlocking)
		host.runningReadCount.Add(-1)
		host.releaseReadMemory(reservedBytes, isLarge)
	}
}

// chargeResult follows a response with rowBytes.
func (host *Host) chargeResult(rowBytes int64) {
	if rowBytes >= minChargedResultBytes {
		host.readMemory.usedBytes.Add(rowBytes)
		host.Loop.Post(func() { host.releaseReadMemory(rowBytes, false) })
	}
}

// releaseReadMemory resumes one waiting read, which in turn resumes the next.
func (host *Host) releaseReadMemory(byteCount int64, endsLargeRead bool) {
	memory := &host.readMemory
	memory.mutex.Lock()
	if memory.usedBytes.Add(-byteCount); endsLargeRead {
		memory.runningLargeCount--
	}
	waitingCount := len(memory.smallReads) + len(memory.largeReads)
	memory.mutex.Unlock()
	if waitingCount > 0 {
		host.Executor.Submit(env.TaskRead, func() { host.runWaitingRead(nil) })
	}
}
