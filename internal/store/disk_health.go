package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/store/scheduler"
)

// The health of the disks is the age of the oldest unfinished file operation. A long compaction or checkpoint
// consists of short operations, so it does not count. Only leadership and reports depend on the result.

// maxBurstDelay is the longest that a burst of writes explains for a table operation, or for a pause of the applies.
const maxBurstDelay = 2 * time.Second

// operationTracker bounds the age of the oldest unfinished operation from below, without a lock or a clock.
// New operations join the current generation, which ends as soon as the previous one has no operations left.
type operationTracker struct {
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32
	// hasWritten is whether a write has returned since the last advanceAge.
	hasWritten atomic.Bool

	// The other fields belong to the loop. age is the time since the previous generation ended. peakAges
	// are the maxima of that and of the pause in the current and the previous period of liveness.Probation, which has lasted for periodTime.
	age, periodTime time.Duration
	peakAges        [2]time.Duration
	// timeWithoutWrite is the time since a write last returned.
	timeWithoutWrite time.Duration
}

// pendingOperation is the counter that includes one operation.
type pendingOperation struct{ count *atomic.Int32 }

// startOperation is safe for concurrent use.
func (tracker *operationTracker) startOperation() pendingOperation {
	count := &tracker.pendingCounts[tracker.generation.Load()%2]
	count.Add(1)
	return pendingOperation{count}
}

func (operation pendingOperation) finishOperation() { operation.count.Add(-1) }

// advanceAge runs once per scheduler.MaintenanceInterval. It counts its calls, so a pause of the process ages no operation.
// pause is how long the applies have waited for a flush.
func (tracker *operationTracker) advanceAge(pause time.Duration) {
	if tracker.pendingCounts[(tracker.generation.Load()+1)%2].Load() == 0 {
		tracker.generation.Add(1)
		tracker.age = 0
	} else {
		tracker.age += scheduler.MaintenanceInterval
	}
	if tracker.timeWithoutWrite += scheduler.MaintenanceInterval; tracker.hasWritten.Swap(false) {
		tracker.timeWithoutWrite = 0
	}
	if tracker.periodTime += scheduler.MaintenanceInterval; tracker.periodTime >= liveness.Probation {
		tracker.periodTime, tracker.peakAges = 0, [2]time.Duration{0, tracker.peakAges[0]}
	}
	tracker.peakAges[0] = max(tracker.peakAges[0], tracker.age, pause)
}

// getTableDelay returns by how much the tables' volume exceeds maxBurstDelay. It uses the peak age, because equally slow
// nodes have their slow operations and pauses at different times, and would otherwise pass their leaderships around.
func (store *Store) getTableDelay() time.Duration {
	return max(slices.Max(store.volumes.operations.peakAges[:])-maxBurstDelay, 0)
}

// GetDiskFault returns why no quorum can rely on this node's disks, or nothing. Unlike a
// liveness.Restriction it does not depend on the peers, whose disks may have the same fault.
func (store *Store) GetDiskFault() string {
	tracker, pause := &store.volumes.operations, store.scheduler.GetPauseDuration()
	if !store.disk.IsFull() { // Otherwise the writes may be those of a flush that does not fit.
		pause = min(pause, tracker.timeWithoutWrite)
	}
	switch {
	case store.host.RefusesWrites():
		return "disk full"
	case max(store.log.GetSyncDelay(), tracker.age, pause-maxBurstDelay) > maxBurstDelay:
		return "disk stalled"
	}
	return ""
}

// trackedFile counts its operations that can wait for the device.
type trackedFile struct {
	env.File
	tracker *operationTracker
}

func (file trackedFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer file.tracker.startOperation().finishOperation()
	return file.File.ReadAt(destination, offset)
}

func (file trackedFile) ReadOnceAt(destination []byte, offset int64) (int, error) {
	defer file.tracker.startOperation().finishOperation()
	return file.File.ReadOnceAt(destination, offset)
}

func (file trackedFile) TryReadAt(destination []byte, offset int64) bool {
	defer file.tracker.startOperation().finishOperation()
	return file.File.TryReadAt(destination, offset)
}

func (file trackedFile) StartReadahead(offset, length int64) {
	defer file.tracker.startOperation().finishOperation()
	file.File.StartReadahead(offset, length)
}

func (file trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer file.tracker.startOperation().finishOperation()
	defer file.tracker.hasWritten.Store(true)
	return file.File.WriteAt(data, offset)
}

func (file trackedFile) Sync() error {
	defer file.tracker.startOperation().finishOperation()
	return file.File.Sync()
}

func (file trackedFile) StartWriteback() error {
	defer file.tracker.startOperation().finishOperation()
	return file.File.StartWriteback()
}

func (file trackedFile) EvictPages(endOffset int64) {
	defer file.tracker.startOperation().finishOperation()
	file.File.EvictPages(endOffset)
}

func (file trackedFile) Truncate(size int64) error {
	defer file.tracker.startOperation().finishOperation()
	return file.File.Truncate(size)
}

func (file trackedFile) GetSize() (int64, error) {
	defer file.tracker.startOperation().finishOperation()
	return file.File.GetSize()
}

func (file trackedFile) Close() error {
	defer file.tracker.startOperation().finishOperation()
	return file.File.Close()
}
