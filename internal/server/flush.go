package server

import (
	"sync"

	"github.com/wilvane/tidemark/internal/env"
)

// streamSet holds the streams that have responses of reads, but whose sender has not been woken.
type streamSet struct {
	mutex   sync.Mutex
	streams []*clientStream
}

func (set *streamSet) addStream(stream *clientStream) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.streams = append(set.streams, stream)
}

func (set *streamSet) flushStreams() {
	set.mutex.Lock()
	streams := set.streams
	set.streams = nil
	set.mutex.Unlock()
	for _, stream := range streams {
		stream.wakeSender()
	}
}

// flushingExecutor wakes the senders at the end of each read task. Its responses then share one
// wake-up and one socket write per stream.
type flushingExecutor struct {
	env.Executor
	unflushed *streamSet
}

func (executor flushingExecutor) Submit(class env.TaskClass, task func()) {
	if class != env.TaskRead {
		executor.Executor.Submit(class, task)
		return
	}
	executor.Executor.Submit(class, func() {
		task()
		executor.unflushed.flushStreams()
	})
}
