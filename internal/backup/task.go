package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/env"
)

// task is a coroutine with access to the service.
type task struct {
	*Service
	coroutine *coroutine.Coroutine
}

// startTask runs body until it first waits.
func (service *Service) startTask(body func(*task)) {
	service.tasks.Start(func(started *coroutine.Coroutine) { body(&task{service, started}) })
}

// serveCall runs body as a task, and passes its result to done.
func serveCall[Result any](service *Service, done func(Result, *pb.Error), body func(*task) (Result, error)) {
	service.startTask(func(task *task) {
		result, err := body(task)
		done(result, convertError(err))
	})
}

func awaitResult[Result any](task *task, start func(done func(Result, *pb.Error))) (Result, error) {
	return coroutine.AwaitResult(task.coroutine, start)
}

func (task *task) awaitCall(start func(done func(*pb.Error))) error {
	return task.coroutine.AwaitCall(start)
}

func (task *task) sleep(duration time.Duration) { task.coroutine.Sleep(duration) }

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
