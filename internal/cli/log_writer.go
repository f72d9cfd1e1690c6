package cli

import (
	"io"
	"sync"
	"time"
)

const (
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout is how long a stopping node waits for the reader of its log.
	logFlushTimeout = 2 * time.Second
)

// logWriter passes log records to an output that may block, and drops those that do not fit in its queue.
// The event loop logs, so a reader that stops must not stop the node.
type logWriter struct {
	wake, finished chan struct{}

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	isClosed     bool
}

func newLogWriter() *logWriter {
	return &logWriter{wake: make(chan struct{}, 1), finished: make(chan struct{})}
}

// Write queues one whole record, and never blocks.
func (writer *logWriter) Write(record []byte) (int, error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isClosed || len(writer.queued) >= maxQueuedLogBytes {
		writer.droppedCount++
	} else if writer.queued = append(writer.queued, record...); len(writer.wake) == 0 {
		writer.wake <- struct{}{}
	}
	return len(record), nil
}

// copyRecords runs until close. It calls reportDropped once output accepts records again.
func (writer *logWriter) copyRecords(output io.Writer, reportDropped func(recordCount int)) {
	defer close(writer.finished)
	for range writer.wake {
		writer.mutex.Lock()
		records, droppedCount := writer.queued, writer.droppedCount
		writer.queued, writer.droppedCount = nil, 0
		writer.mutex.Unlock()
		if _, _ = output.Write(records); droppedCount > 0 {
			reportDropped(droppedCount)
		}
	}
}

// close reports whether the output has taken all queued records within logFlushTimeout.
func (writer *logWriter) close() (isFlushed bool) {
	writer.mutex.Lock()
	writer.isClosed = true
	close(writer.wake)
	writer.mutex.Unlock()
	select {
	case <-writer.finished:
		return true
	case <-time.After(logFlushTimeout):
		return false
	}
}
