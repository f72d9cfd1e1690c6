package volume

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/liveness"
)

// The health of the disks is the age of the oldest unfinished file operation. A long compaction or checkpoint
// consists of short operations, so it does not count. Only leadership and reports depend on the result.

// MaxBurstDelay is the longest that a burst of writes explains for a table operation, or for a pause of the applies.
const MaxBurstDelay = 2 * time.Second

// operationTracker bounds the age of the oldest unfinished operation from below, without a lock or a clock.
// New operations join the current generation, which ends as soon as the previous one has no operations left.
type operationTracker struct {
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32
	// hasWritten is whether a write has returned since the last AdvanceAge.
	hasWritten atomic.Bool

	// The other fields belong to the loop. age is the time since the previous generation ended. peakAges
	// are the maxima of that and of the pause in the current and the previous period of liveness.Probation, which has lasted for periodTime.
	age, periodTime time.Duration
	peakAges        [2]time.Duration
	// timeWithoutWrite is the time since a write last returned.
	timeWithoutWrite time.Duration
}

// PendingOperation is the counter that includes one operation.
type PendingOperation struct{ count *atomic.Int32 }

// StartOperation tracks the age of an operation until FinishOperation. It is safe for concurrent use.
func (system *FS) StartOperation() PendingOperation {
	tracker := &system.operations
	count := &tracker.pendingCounts[tracker.generation.Load()%2]
	count.Add(1)
	return PendingOperation{count}
}

// FinishOperation ends the operation.
func (operation PendingOperation) FinishOperation() { operation.count.Add(-1) }

// AdvanceAge runs once per interval. It counts its calls, so a pause of the process ages no operation.
// pause is how long the applies have waited for a flush.
func (system *FS) AdvanceAge(interval, pause time.Duration) {
	tracker := &system.operations
	if tracker.pendingCounts[(tracker.generation.Load()+1)%2].Load() == 0 {
		tracker.generation.Add(1)
		tracker.age = 0
	} else {
		tracker.age += interval
	}
	if tracker.timeWithoutWrite += interval; tracker.hasWritten.Swap(false) {
		tracker.timeWithoutWrite = 0
	}
	if tracker.periodTime += interval; tracker.periodTime >= liveness.Probation {
		tracker.periodTime, tracker.peakAges = 0, [2]time.Duration{0, tracker.peakAges[0]}
	}
	tracker.peakAges[0] = max(tracker.peakAges[0], tracker.age, pause)
}

// GetTableDelay returns by how much the tables' volume exceeds MaxBurstDelay. It uses the peak age, because equally slow
// nodes have their slow operations and pauses at different times, and would otherwise pass their leaderships around.
func (system *FS) GetTableDelay() time.Duration {
	return max(slices.Max(system.operations.peakAges[:])-MaxBurstDelay, 0)
}

// trackedFile counts its operations that can wait for the device.
type trackedFile struct {
	env.File
	system *FS
}

func (file trackedFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer file.system.StartOperation().FinishOperation()
	return file.File.ReadAt(destination, offset)
}

func (file trackedFile) ReadOnceAt(destination []byte, offset int64) (int, error) {
	defer file.system.StartOperation().FinishOperation()
	return file.File.ReadOnceAt(destination, offset)
}

func (file trackedFile) TryReadAt(destination []byte, offset int64) bool {
	defer file.system.StartOperation().FinishOperation()
	return file.File.TryReadAt(destination, offset)
}

func (file trackedFile) GetDirectReader() env.DirectReader {
	defer file.system.StartOperation().FinishOperation()
	if reader := file.File.GetDirectReader(); reader != nil {
		return trackedReader{reader, file.system}
	}
	return nil
}

// trackedReader counts each read until it ends.
type trackedReader struct {
	reader env.DirectReader
	system *FS
}

func (tracked trackedReader) PrepareRead(read *env.DirectRead) env.DirectReadQueue {
	operation, done := tracked.system.StartOperation(), read.Done
	read.Done = func(byteCount int) {
		operation.FinishOperation()
		done(byteCount)
	}
	return tracked.reader.PrepareRead(read)
}

func (file trackedFile) StartReadahead(offset, length int64) {
	defer file.system.StartOperation().FinishOperation()
	file.File.StartReadahead(offset, length)
}

func (file trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer file.system.StartOperation().FinishOperation()
	defer file.system.operations.hasWritten.Store(true)
	return file.File.WriteAt(data, offset)
}

func (file trackedFile) Sync() error {
	defer file.system.StartOperation().FinishOperation()
	return file.File.Sync()
}

func (file trackedFile) StartWriteback() error {
	defer file.system.StartOperation().FinishOperation()
	return file.File.StartWriteback()
}

func (file trackedFile) EvictPages(endOffset int64) {
	defer file.system.StartOperation().FinishOperation()
	file.File.EvictPages(endOffset)
}

func (file trackedFile) Truncate(size int64) error {
	defer file.system.StartOperation().FinishOperation()
	return file.File.Truncate(size)
}

func (file trackedFile) PunchHole(offset, length int64) error {
	defer file.system.StartOperation().FinishOperation()
	return file.File.PunchHole(offset, length)
}

func (file trackedFile) GetSize() (int64, error) {
	defer file.system.StartOperation().FinishOperation()
	return file.File.GetSize()
}

func (file trackedFile) Close() error {
	defer file.system.StartOperation().FinishOperation()
	return file.File.Close()
}

// IsStalled reports whether a file operation, logDelay or the pause of the applies has lasted longer than a burst explains.
func (system *FS) IsStalled(logDelay, pause time.Duration, isDiskFull bool) bool {
	if !isDiskFull { // Otherwise the writes may be those of a flush that does not fit.
		pause = min(pause, system.operations.timeWithoutWrite)
	}
	return max(logDelay, system.operations.age, pause-MaxBurstDelay) > MaxBurstDelay
}
