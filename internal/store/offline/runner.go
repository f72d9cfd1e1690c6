package offline

import (
	"fmt"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/raftlog"
)

// Runner is the loop and the executor of a store whose replicas do not run. Its callbacks run on the
// goroutine that waits for them, and its timers never do.
type Runner struct {
	env.Clock
	callbacks []func()
	failure   error
}

// Post implements env.Loop.
func (runner *Runner) Post(callback func()) {
	runner.callbacks = append(runner.callbacks, callback)
}

// GetCycleTime implements env.Loop.
func (runner *Runner) GetCycleTime() time.Duration { return runner.GetMonotonicTime() }

// ShouldDelegate implements env.Loop.
func (*Runner) ShouldDelegate() bool { return false }

// ExpediteBatch implements env.Loop.
func (*Runner) ExpediteBatch() {}

// GetMachineBoot implements env.Loop.
func (*Runner) GetMachineBoot() env.MachineBoot { return env.MachineBoot{} }

// Defer implements env.Loop.
func (runner *Runner) Defer(_ env.Phase, callback func()) { runner.Post(callback) }

// Submit implements env.Executor.
func (runner *Runner) Submit(_ env.TaskClass, task func()) { runner.Post(task) }

// Schedule implements env.Loop.
func (runner *Runner) Schedule(time.Duration, func()) env.Timer { return runner }

// Cancel implements env.Timer.
func (*Runner) Cancel() {}

// PauseTask implements env.Executor.
func (*Runner) PauseTask(time.Duration) {}

// IsSaturated implements env.Executor.
func (*Runner) IsSaturated() bool { return false }

// BlockingFS hides env.DirectFile, whose writes complete on the node's own loop.
type BlockingFS struct{ env.FS }

// Create implements env.FS.
func (system BlockingFS) Create(path string) (env.File, error) {
	return hideDirectWrites(system.FS.Create(path))
}

// Open implements env.FS.
func (system BlockingFS) Open(path string) (env.File, error) {
	return hideDirectWrites(system.FS.Open(path))
}

func hideDirectWrites(file env.File, err error) (env.File, error) {
	if err != nil {
		return nil, err
	}
	return struct{ env.File }{file}, nil
}

// RecordFailure makes SyncLog return err.
func (runner *Runner) RecordFailure(err error) { runner.failure = err }

// SyncLog runs callbacks until the changes to log are durable.
func (runner *Runner) SyncLog(log *raftlog.Log) error {
	isSynced := false
	log.Sync(func() { isSynced = true })
	for len(runner.callbacks) > 0 && runner.failure == nil {
		next := runner.callbacks[0]
		runner.callbacks = runner.callbacks[1:]
		next()
	}
	if !isSynced && runner.failure == nil {
		return fmt.Errorf("a write of the log waits for a retry, which follows the error: %w", syscall.ENOSPC)
	}
	return runner.failure
}
