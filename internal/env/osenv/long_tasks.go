package osenv

import "github.com/wilvane/tidemark/internal/env"

// The Go scheduler queues a woken goroutine on the processor of its waker. A loop that woke the workers of flushes would run
// them at its next yield, with their syncs, and serve nothing for up to 10 ms. So it only sets an alarm, and the goroutine that
// waits for it wakes them from another processor. See journal/flushes-and-the-loop.md.

// isLongTask reports whether a task of class may compute or block for longer than a tick.
func isLongTask(class env.TaskClass) bool { return class >= env.TaskFlush && class != env.TaskClient }

// wakeLongTaskWorkers returns when the executor is closed.
func (executor *Executor) wakeLongTaskWorkers() {
	for executor.wakeAlarm.WaitForExpiry() {
		for class := range executor.pools {
			if isLongTask(env.TaskClass(class)) {
				executor.pools[class].wakePendingWorkers()
			}
		}
	}
}

// addTaskWithoutWake reports whether the caller must arrange a call of wakePendingWorkers.
func (pool *pool) addTaskWithoutWake(task func()) (needsWake bool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.tasks = append(pool.tasks, task)
	pool.pendingWakeCount++
	return pool.pendingWakeCount == 1
}

func (pool *pool) wakePendingWorkers() {
	pool.mutex.Lock()
	wakeCount := min(pool.pendingWakeCount, len(pool.tasks))
	pool.pendingWakeCount = 0
	pool.mutex.Unlock()
	for range wakeCount {
		pool.hasTask.Signal()
	}
}
