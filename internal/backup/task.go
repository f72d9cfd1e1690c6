package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/env"
)

// task is a coroutine of the node's loop. It runs only while a callback of the loop waits for it, so it may
// use whatever belongs to the loop, is deterministic in the simulation, and must not block.
type task struct {
	*Service
	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// stopSignal is the panic that unwinds a task when the service closes.
type stopSignal struct{}

// startTask runs body until it first waits.
func (service *Service) startTask(body func(*task)) {
	started := &task{Service: service}
	started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			delete(service.tasks, started)
			if cause := recover(); cause != nil && cause != (stopSignal{}) {
				panic(cause)
			}
		}()
		started.yield = yield
		body(started)
	})
	service.tasks[started] = struct{}{}
	started.resume()
}

// serveCall runs body as a task, and passes its result to done.
func serveCall[Result any](service *Service, done func(Result, *pb.Error), body func(*task) (Result, error)) {
	service.startTask(func(task *task) {
		result, err := body(task)
		done(result, convertError(err))
	})
}

// awaitResult suspends task until the operation that start begins has called done, on the loop.
func awaitResult[Result any](task *task, start func(done func(Result, *pb.Error))) (result Result, err error) {
	start(func(value Result, failure *pb.Error) {
		result = value
		if failure != nil {
			err = failure
		}
		task.Loop.Post(func() { task.resume() })
	})
	if !task.yield(struct{}{}) {
		panic(stopSignal{})
	}
	return result, err
}

// awaitCall is awaitResult for an operation without a result.
func (task *task) awaitCall(start func(done func(*pb.Error))) error {
	_, err := awaitResult(task, func(done func(struct{}, *pb.Error)) { start(func(failure *pb.Error) { done(struct{}{}, failure) }) })
	return err
}

func (task *task) sleep(duration time.Duration) {
	_ = task.awaitCall(func(done func(*pb.Error)) { task.Loop.Schedule(duration, func() { done(nil) }) })
}

// runBlocking runs work on the executor. It may use the task's variables, but nothing that belongs to the loop.
func (task *task) runBlocking(work func() error) error {
	return task.awaitCall(func(done func(*pb.Error)) {
		task.Executor.Submit(env.TaskBackup, func() {
			failure := convertError(work())
			task.Loop.Post(func() { done(failure) })
		})
	})
}

func (task *task) syncSetting(name string) error {
	return task.awaitCall(func(done func(*pb.Error)) { task.Directory.SyncSetting(name, done) })
}

// convertError returns INVALID_ARGUMENT for a failure that no retry repairs.
func convertError(err error) *pb.Error {
	failure := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE}
	switch {
	case err == nil:
		return nil
	case errors.As(err, &failure):
	case errors.Is(err, repository.ErrInvalid), errors.Is(err, objectstore.ErrMissingKey):
		failure.Code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	case errors.Is(err, fs.ErrPermission):
		failure.Code = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	}
	return pb.NewError(failure.Code, "%s", strings.ToValidUTF8(fmt.Sprintf("%.2000s", err), "?"))
}

func hasCode(err error, code pb.ErrorCode) bool { return err != nil && convertError(err).Code == code }

func isPermanent(err error) bool { return hasCode(err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT) }
