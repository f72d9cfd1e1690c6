// Package undo returns the rows that purges have removed. An undo is a job, which the directory's leader continues until it is done.
//
//	prepared ──▶ stopping policies ──▶ loading ──▶ done
//
// A prepared job has only its holds. One write then creates its system row and marks its purges. Each later step is a
// conditional write of that row, or harmless, so a deposed leader may continue for any time. The holds end only after the row
// has a final state. journal/undo-job.md has the design.
package undo

import (
	"log/slog"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/coordinator"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/routing"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/security"
	"github.com/wilvane/tidemark/internal/store"
	"github.com/wilvane/tidemark/internal/version"
)

const progressCallTimeout = time.Second

// progressMethod asks the directory's leader for Undo.failure, and for the counts that it has not stored.
var progressMethod = rpc.NewMethod[pb.GetUndoRequest, pb.Undo](180)

// Options configures a Service.
type Options struct {
	ClusterID   identity.ClusterID
	Loop        env.Loop
	Clock       *hlc.Clock
	Endpoint    *rpc.Endpoint
	Routes      *routing.Cache
	Coordinator *coordinator.Coordinator
	Directory   *directory.Directory
	Purges      *purge.Service
	Backups     *backup.Service
	Access      *access.Gate
	Logger      *slog.Logger
	// Serve answers a request as it does a client's, under the rate limits.
	Serve func(*pb.Request, store.Responder)
}

// Service is one node's part of the undos. It belongs to the node's loop.
type Service struct {
	Options
	tasks *coroutine.Group
	// runners has the jobs that the node continues, by ID.
	runners map[string]*runner
}

// task is a coroutine with access to the service.
type task struct {
	*Service
	*coroutine.Coroutine
}

// New returns a service that does nothing until an undo has a hold. It is called before the loop runs.
func New(options Options) *Service {
	service := &Service{Options: options, tasks: coroutine.NewGroup(options.Loop), runners: map[string]*runner{}}
	options.Purges.Holds.OnUndoHold = service.startRunner
	progressMethod.Handle(options.Endpoint, service.handleProgressRequest)
	return service
}

// Close releases the tasks. The loop must have stopped.
func (service *Service) Close() { service.tasks.Close() }

func (service *Service) startTask(body func(task)) {
	service.tasks.Start(func(started *coroutine.Coroutine) { body(task{service, started}) })
}

// serveCall runs body as a task unless refusal is set. Its failure is a refusal, or retryable.
func serveCall[Result any](service *Service, refusal *pb.Error, done func(Result, *pb.Error), body func(task) (Result, error)) {
	var none Result
	if refusal != nil {
		done(none, refusal)
		return
	}
	service.startTask(func(task task) {
		if result, err := body(task); err != nil { // The result may have a state that was not stored.
			done(none, convertError(err))
		} else {
			done(result, nil)
		}
	})
}

// servePlan is serveCall for a call that can create a job. The others need no cluster version, which a recovery can lower.
func (service *Service) servePlan(request *pb.UndoRequest, done func(*pb.Undo, *pb.Error), body func(task) (*pb.Undo, error)) {
	serveCall(service, request.Validate(), done, func(task task) (*pb.Undo, error) {
		if version.UndoJobs.IsEnabled(task.Directory.GetClusterVersion()) {
			return body(task)
		} else if err := task.AwaitCall(task.Directory.SyncRecords); err != nil {
			return nil, err
		} else if current := task.Directory.GetClusterVersion(); !version.UndoJobs.IsEnabled(current) {
			return nil, pb.NewInvalidError("an undo job needs cluster version %d, but the cluster has %d", version.UndoJobs, current)
		}
		return body(task)
	})
}

// Check serves CheckUndo.
func (service *Service) Check(user string, request *pb.UndoRequest, done func(*pb.Undo, *pb.Error)) {
	service.servePlan(request, done, func(task task) (*pb.Undo, error) {
		plan := newPlan(task, user, request)
		err := plan.checkRequest()
		return plan.job.Undo, err
	})
}

// Prepare serves PrepareUndo.
func (service *Service) Prepare(user string, request *pb.UndoRequest, done func(*pb.Undo, *pb.Error)) {
	service.servePlan(request, done, func(task task) (*pb.Undo, error) { return task.prepareJob(user, request) })
}

// Commit serves CommitUndo.
func (service *Service) Commit(user string, request *pb.UndoRequest, done func(*pb.Undo, *pb.Error)) {
	service.servePlan(request, done, func(task task) (*pb.Undo, error) {
		return repeatWhileChanged(func() (*pb.Undo, error) { return task.commitJob(user, request) })
	})
}

// Get serves GetUndo. Its result is nil if user sees no such job.
func (service *Service) Get(user, id string, done func(*pb.Undo, *pb.Error)) {
	serveCall(service, pb.ValidateUndoID(id), done, func(task task) (*pb.Undo, error) { return task.describeJob(user, id) })
}

// List serves ListUndos.
func (service *Service) List(user string, done func([]*pb.Undo, *pb.Error)) {
	serveCall(service, nil, done, func(task task) (undos []*pb.Undo, _ error) {
		if err := task.AwaitCall(task.Purges.Holds.SyncPolicy); err != nil {
			return nil, err
		}
		for _, id := range task.listJobIDs() {
			if undo, err := task.describeJob(user, id); err != nil {
				return nil, err
			} else if undo != nil {
				undos = append(undos, undo)
			}
		}
		return undos, nil
	})
}

// End serves EndUndo. Its result is nil if user sees no such job.
func (service *Service) End(user, id string, done func(*pb.Undo, *pb.Error)) {
	serveCall(service, pb.ValidateUndoID(id), done, func(task task) (*pb.Undo, error) {
		return repeatWhileChanged(func() (*pb.Undo, error) { return task.endJobOfUser(user, id) })
	})
}

func (task task) endJobOfUser(user, id string) (*pb.Undo, error) {
	fence, err := coroutine.AwaitResult(task.Coroutine, task.Access.FenceSystemWrite)
	if err != nil {
		return nil, err
	}
	job, err := task.findJob(user, id)
	if job == nil {
		return nil, err
	} else if job.Undo.Principal != user && !task.hasLevel(user, security.LevelAdmin) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "user %q is no administrator, and did not create undo %s", user, id)
	}
	state := pb.UndoState_UNDO_STATE_CANCELLED
	if job.waitsForClientRows() {
		state = pb.UndoState_UNDO_STATE_DONE
	}
	return job.Undo, task.endJob(job, state, fence)
}

func (service *Service) hasLevel(user string, level security.Level) bool {
	policy, failure := service.Access.GetPolicy(user)
	return access.IsUnrestricted(user) || failure == nil && policy.AuthorizeLevel(user, level, "") == nil
}

// listJobIDs returns the jobs that have holds, in ascending order.
func (service *Service) listJobIDs() (ids []string) {
	for _, hold := range service.Purges.Holds.ListHolds() {
		if hold.UndoId != "" {
			ids = append(ids, hold.UndoId)
		}
	}
	return slices.Compact(ids)
}

// findJob returns nil unless user may see the job.
func (task task) findJob(user, id string) (*storedJob, error) {
	job, err := task.readJob(id, "")
	if err == nil && job.isPrepared() {
		err = task.AwaitCall(task.Purges.Holds.SyncPolicy)
		holds, _ := task.Purges.Holds.ListUndoHolds(id)
		if len(holds) == 0 {
			return nil, err
		}
		job.Undo.Principal = holds[0].Principal
	}
	if err != nil || job.Undo.Principal != user && !task.hasLevel(user, security.LevelMonitor) {
		return nil, err
	}
	return job, nil
}

func (task task) describeJob(user, id string) (*pb.Undo, error) {
	job, err := task.findJob(user, id)
	if job == nil {
		return nil, err
	} else if job.Undo.HasEnded() {
		return job.Undo, nil
	} else if job.isPrepared() || job.waitsForClientRows() {
		holds, _ := task.Purges.Holds.ListUndoHolds(id)
		for _, hold := range holds {
			job.Undo.ExpirationTimestamp = max(job.Undo.ExpirationTimestamp, hold.ExpirationTimestamp)
		}
		return job.Undo, nil
	}
	err = task.AwaitCall(func(done func(*pb.Error)) {
		progressMethod.Call(task.Endpoint, task.Directory.GetLeader(), &pb.GetUndoRequest{Id: id}, progressCallTimeout, func(response *pb.Undo, err error) {
			if err != nil {
				done(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory's leader does not answer: %v", err))
				return
			} else if len(response.ResultCounts) > 0 {
				job.Undo.ResultCounts = response.ResultCounts
			}
			done(response.Failure)
		})
	})
	if job.Undo.Failure = convertError(err); err != nil && job.Undo.Principal != user && !task.hasLevel(user, security.LevelAdmin) {
		job.Undo.Failure = pb.NewError(job.Undo.Failure.Code, "%s", job.Undo.Failure.Code) // The message can quote a key.
	}
	return job.Undo, nil
}

func (service *Service) handleProgressRequest(_ identity.NodeID, request *pb.GetUndoRequest, respond func(*pb.Undo)) {
	switch running := service.runners[request.Id]; {
	case running == nil:
		respond(&pb.Undo{Failure: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the directory's leader has no hold of the job")})
	case running.copier == nil:
		respond(&pb.Undo{Failure: running.failure})
	default:
		respond(&pb.Undo{Failure: running.failure, ResultCounts: running.copier.sumCounts()})
	}
}

// isRefusal reports whether err lasts until a user changes something.
func isRefusal(err error) bool {
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED,
		pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
		return true
	}
	return false
}

// convertError returns a refusal, or UNAVAILABLE. It drops the routes of err, which have other users' keys.
func convertError(err error) *pb.Error {
	if err == nil {
		return nil
	} else if isRefusal(err) {
		return pb.NewError(pb.GetErrorCode(err), "%v", err)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
}
