package store

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// inlineRunner is the loop and the executor of a store whose replicas do not run. Its callbacks run on the
// goroutine that waits for them, and its timers never do.
type inlineRunner struct {
	env.Clock
	callbacks []func()
	failure   error
}

func (runner *inlineRunner) Post(callback func()) {
	runner.callbacks = append(runner.callbacks, callback)
}
func (runner *inlineRunner) Defer(_ env.Phase, callback func())       { runner.Post(callback) }
func (runner *inlineRunner) Submit(_ env.TaskClass, task func())      { runner.Post(task) }
func (runner *inlineRunner) Schedule(time.Duration, func()) env.Timer { return runner }
func (*inlineRunner) Cancel()                                         {}
func (*inlineRunner) PauseTask(time.Duration)                         {}
func (*inlineRunner) IsSaturated() bool                               { return false }

// blockingFS hides env.DirectFile, whose writes complete on the node's own loop.
type blockingFS struct{ env.FS }

func (system blockingFS) Create(path string) (env.File, error) {
	return hideDirectWrites(system.FS.Create(path))
}
func (system blockingFS) Open(path string) (env.File, error) {
	return hideDirectWrites(system.FS.Open(path))
}

func hideDirectWrites(file env.File, err error) (env.File, error) {
	if err != nil {
		return nil, err
	}
	return struct{ env.File }{file}, nil
}

// offlineStore has opened its files, but neither starts replicas nor handles messages. Its methods block.
type offlineStore struct {
	*Store
	runner *inlineRunner
}

// runOffline calls use with the node's files. Its changes to the log are durable on return.
func runOffline(options Options, use func(offlineStore) error) error {
	runner := &inlineRunner{Clock: options.Loop}
	options.Loop, options.Executor, options.OnFailure = runner, runner, func(err error) { runner.failure = err }
	options.FS = blockingFS{options.FS}
	opened, err := openFiles(options)
	if err != nil {
		return err
	}
	store := offlineStore{opened, runner}
	if err = use(store); err == nil {
		err = store.syncLog()
	}
	return errors.Join(err, store.Close())
}

func (store offlineStore) syncLog() error {
	isSynced, runner := false, store.runner
	store.log.Sync(func() { isSynced = true })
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
