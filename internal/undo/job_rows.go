package undo

import (
	"cmp"
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coroutine"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/undo/undopb"
)

const (
	// jobPrefix is followed by a job's ID. It sorts between the fence of revocations and the marks, so one shard usually has all three.
	jobPrefix = "purge-undo-job/"
	// Each job that ends removes those of the next prunedRowCount rows that are older than jobRetention, and have no hold.
	prunedRowCount = 8
	jobRetention   = 7 * 24 * time.Hour
)

// errJobChanged means that a precondition of a job's write has failed. The caller starts again from the stored job.
var errJobChanged = errors.New("the undo's state or the roles have changed")

// repeatWhileChanged repeats attempt after errJobChanged, but leaves a lasting conflict to the client's backoff and timeout.
func repeatWhileChanged(attempt func() (*pb.Undo, error)) (undo *pb.Undo, err error) {
	const maxAttemptCount = 4
	for range maxAttemptCount {
		if undo, err = attempt(); !errors.Is(err, errJobChanged) {
			break
		}
	}
	return undo, err
}

// storedJob is a version of a job's row.
type storedJob struct {
	*undopb.Job
	// timestamp is that of the row, or zero if it is absent.
	timestamp uint64
}

func newPreparedJob(id, user string) *storedJob {
	return &storedJob{Job: &undopb.Job{Undo: &pb.Undo{Id: id, State: pb.UndoState_UNDO_STATE_PREPARED, Principal: user}}}
}

func (job *storedJob) isPrepared() bool { return job.timestamp == 0 }

func (job *storedJob) waitsForClientRows() bool {
	return job.Undo.State == pb.UndoState_UNDO_STATE_LOADING && job.Request.ClientRows != nil
}

func (task task) serveSystem(request *pb.Request) (*pb.Response, error) {
	return coroutine.AwaitResult(task.Coroutine, func(done func(*pb.Response, *pb.Error)) {
		task.Purges.Receipts.ServeSystem(request, func(response *pb.Response) { done(response, response.Error) })
	})
}

// readJob returns a prepared job of user if the row is absent.
func (task task) readJob(id, user string) (*storedJob, error) {
	response, err := task.serveSystem(&pb.Request{Get: &pb.GetRequest{Key: []byte(jobPrefix + id)}})
	row := response.GetGet().GetRow()
	if row == nil {
		return newPreparedJob(id, user), err
	}
	job := &storedJob{new(undopb.Job), row.Timestamp}
	return job, job.UnmarshalVT(row.Value)
}

// writeJob atomically replaces the version of job that was read, and marks markedIDs. After an error, job must be read again.
func (task task) writeJob(job *storedJob, markedIDs []string, preconditions ...*pb.Precondition) error {
	if job.waitsForClientRows() { // The client may never end the job, whose row then outlasts its holds.
		job.Job = &undopb.Job{Undo: job.Undo, Request: &pb.UndoRequest{ClientRows: new(pb.ClientRows)}}
	}
	key, write := []byte(jobPrefix+job.Undo.Id), receipt.NewMarkWrite(markedIDs, nil)
	write.Mutations = append(write.Mutations, &pb.Mutation{Key: key, Value: shardpb.MustMarshal(job.Job)})
	write.Preconditions = append(preconditions, &pb.Precondition{Key: key, IfTimestamp: job.timestamp, IfAbsent: job.isPrepared()})
	response, err := task.serveSystem(&pb.Request{Write: write})
	if pb.GetErrorCode(err) == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED {
		return errJobChanged
	} else if err == nil {
		job.timestamp = response.Write.CommitTimestamp
	}
	return err
}

// endJob gives job a final state unless it has one, and releases its holds. A prepared job becomes refused.
func (task task) endJob(job *storedJob, state pb.UndoState, preconditions ...*pb.Precondition) error {
	if err := task.AwaitCall(task.Purges.Holds.SyncPolicy); err != nil {
		return err
	}
	holds, holdVersion := task.Purges.Holds.ListUndoHolds(job.Undo.Id)
	if job.isPrepared() {
		state = pb.UndoState_UNDO_STATE_REFUSED
	}
	if !job.Undo.HasEnded() {
		job.Undo.State, job.Job = state, &undopb.Job{Undo: job.Undo}
		if err := task.writeJob(job, nil, preconditions...); err != nil {
			return err
		}
		task.Logger.Info("undo ended", "id", job.Undo.Id, "state", state.String())
		task.startPruning(job.Undo.Id)
	} else if current, err := task.readJob(job.Undo.Id, ""); err != nil || current.timestamp != job.timestamp {
		return cmp.Or(err, errJobChanged) // The row was pruned, so the holds may belong to a repetition.
	}
	if len(holds) == 0 {
		return nil
	}
	return task.AwaitCall(func(done func(*pb.Error)) { task.Purges.Holds.ReleaseUndoHolds(job.Undo.Id, holdVersion, done) })
}

func (service *Service) startPruning(id string) {
	service.startTask(func(task task) { task.pruneJobs(id) })
}

// pruneJobs removes some old rows that follow that of id. IDs are random, so the rows' number follows the rate of undos.
// A failure leaves them to a later job.
func (task task) pruneJobs(id string) {
	span := keyspan.Span{Start: []byte(jobPrefix + id), End: []byte(jobPrefix + "g")}
	response, err := task.serveSystem(&pb.Request{Scan: &pb.ScanRequest{Span: pb.NewSpan(span), Limit: prunedRowCount + 1, KeysOnly: true}})
	var page pb.ScanResponse
	if err != nil || page.UnmarshalVT(response.Scan.EncodedRows) != nil {
		return
	}
	write := new(pb.WriteRequest)
	for _, row := range page.Rows {
		holds, _ := task.Purges.Holds.ListUndoHolds(string(row.Key[len(jobPrefix):]))
		if len(holds) == 0 && hlc.Timestamp(row.Timestamp).Add(jobRetention) < task.Clock.GetPhysicalTime() {
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: row.Key, Delete: true})
			write.Preconditions = append(write.Preconditions, &pb.Precondition{Key: row.Key, IfTimestamp: row.Timestamp})
		}
	}
	// A delayed commit of a refused job would otherwise find its row absent again.
	if len(write.Mutations) > 0 && task.AwaitCall(task.Access.InvalidateSystemFences) == nil {
		_, _ = task.serveSystem(&pb.Request{Write: write})
	}
}
