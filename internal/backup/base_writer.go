package backup

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/watermark"
)

// maxBaseWait is the age from which a base is written around an unresolved write.
const maxBaseWait = 5 * time.Second

var fileBuilders = sync.Pool{New: func() any { return new(repository.FileBuilder) }}

// handleWork accepts twice a dispatcher's requests, because each holds a file in memory.
func (service *Service) handleWork(requester identity.NodeID, request *backuppb.WorkRequest, respond func(*backuppb.WorkResponse)) {
	if service.workCount >= 2*maxNodeWorkCount {
		respond(&backuppb.WorkResponse{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "%d files are in progress", service.workCount)})
		return
	}
	service.workCount++
	service.startTask(func(task *task) {
		response := new(backuppb.WorkResponse)
		opened, err := task.openRepository(request.Url, request.RepositoryId)
		if err == nil {
			err = addURL(request.Url, task.runWork(opened, requester, request, response))
		}
		response.Error = convertError(err)
		service.workCount--
		respond(response)
	})
}

func (task *task) runWork(opened *repository.Repository, requester identity.NodeID, request *backuppb.WorkRequest,
	response *backuppb.WorkResponse,
) (err error) {
	switch {
	case request.WriteBase != nil:
		response.Run, err = task.writeBase(opened, requester, request.WriteBase)
	case request.VerifyFiles != nil:
		err = task.runBlocking(func() error { return opened.VerifyFiles(request.VerifyFiles) })
	case request.VerifyReceipts != "":
		_, err = task.readReceiptFile(opened, request.VerifyReceipts)
	case request.RestoreReceipts != "":
		err = task.restoreReceiptFile(opened, request)
	case request.FindFirstKey != nil:
		response.FirstKey, err = task.findFirstKey(opened, request)
	case request.RestoreRows != nil:
		response.Run, err = task.restoreRows(opened, request)
	case request.IsNewRepository:
		err = task.checkNewRepository(opened)
	}
	response.KeyIds = opened.ListUsedKeyIDs()
	return err
}

// trackUpload keeps the node's erasure watermark of span at or below timestamp until the result is called.
// The caller then reads the history from timestamp on, which fails if the node has erased any of it.
func (service *Service) trackUpload(span keyspan.Span, timestamp hlc.Timestamp) (finish func()) {
	upload := &watermark.Span{Span: span, Timestamp: timestamp}
	service.uploads = append(service.uploads, upload)
	return func() {
		for index, other := range slices.Backward(service.uploads) { // The many uploads of one file finish in reverse order.
			if other == upload {
				service.uploads = slices.Delete(service.uploads, index, index+1)
				return
			}
		}
	}
}

func (service *Service) addUploadWatermarks(builder *watermark.Builder) {
	for _, upload := range service.uploads {
		builder.AddSpan(upload.Span, upload.Timestamp)
	}
}

// baseWriter writes one run.
type baseWriter struct {
	*task
	run     *backuppb.Run
	builder *repository.FileBuilder
	// query has the unread keys, unless isComplete is set.
	query        lsm.HistoryQuery
	isComplete   bool
	finishUpload func()
	// hasPage is set once a page has been read.
	hasPage bool
	// requester sent the request, which arrived at the monotonic startTime.
	requester identity.NodeID
	startTime time.Duration
}

// isScheduled reports whether change files continue the bases, so that each run may have its own timestamp.
func (writer *baseWriter) isScheduled() bool { return writer.changeWriter != nil }

// writeBase writes the first readable keys of requested, which it reads from the local replica.
func (task *task) writeBase(opened *repository.Repository, requester identity.NodeID, requested *backuppb.Run) (_ *backuppb.Run, err error) {
	run := proto.CloneOf(requested)
	resolved, err := task.findResolvedSpan(run.Span.GetKeySpan(), hlc.Timestamp(run.EndTimestamp))
	if err != nil {
		return nil, err
	}
	run.Span = pb.NewSpan(resolved)
	writer := &baseWriter{task: task, run: run, builder: fileBuilders.Get().(*repository.FileBuilder), query: lsm.HistoryQuery{
		Span: run.Span.GetKeySpan(), Start: hlc.Timestamp(run.StartTimestamp), ReadTimestamp: hlc.Timestamp(run.EndTimestamp),
		MaxBytes: task.Tuning.PageBytes,
	}}
	task.observeDirectoryTerm()
	writer.requester, writer.startTime = requester, task.Loop.GetMonotonicTime()
	for run.FirstSequence = 1; run.LastSequence < runFileCount && !writer.isComplete && err == nil; {
		err = writer.writeFile(opened)
	}
	fileBuilders.Put(writer.builder)
	if err != nil && run.LastSequence > 0 { // The next pass of the expiry repeats a failure.
		_ = task.runBlocking(func() error { return opened.RemoveStreams([]repository.Stream{repository.Stream(run.Stream)}) })
	}
	if writer.finishUpload != nil {
		writer.finishUpload()
	}
	return run, err
}

// findResolvedSpan returns the first part of span that no write has blocked at timestamp for maxBaseWait. The keys that this
// skips stay due. It fails if there is no such part, because a wait would delay the bases of other keys.
func (task *task) findResolvedSpan(span keyspan.Span, timestamp hlc.Timestamp) (keyspan.Span, error) {
	local := task.Store.FindReplicaByKey(span.Start, false)
	if local == nil {
		return span, nil
	}
	state := local.GetState()
	blocked := findOverlapping(state.ListUnresolvedSpans(min(timestamp, task.Clock.GetPhysicalTime().Add(-maxBaseWait))), getOwnSpan, span)
	if len(blocked) > maxUnresolvedSpanCount { // Each span between them would be a run of the catalog.
		blocked = []keyspan.Span{getHull(blocked)}
	}
	switch resolved := subtractSpans([]keyspan.Span{span}, blocked); {
	case len(resolved) == 0:
		return span, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a write in shard %d has been unresolved for over %v", state.Descriptor.Id, maxBaseWait)
	case state.Descriptor.GetKeySpan().ContainsKey(resolved[0].Start):
		return resolved[0], nil
	}
	return span, nil
}

func (writer *baseWriter) writeFile(opened *repository.Repository) (err error) {
	writer.builder.Reset()
	for pageCount := 0; pageCount < filePageCount && !writer.isComplete && err == nil; pageCount++ {
		var hasTurn bool
		if hasTurn, err = writer.waitForTurn(); hasTurn {
			err = writer.addPage()
		}
		if !hasTurn && err == nil || writer.hasPage && writer.isScheduled() && hasCode(err, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD) {
			writer.isComplete, err = true, nil // The run ends early. Under a schedule, the next one has a later timestamp.
			if pageCount == 0 {
				return nil
			}
		}
	}
	if err != nil {
		return err
	}
	run := writer.run
	run.LastSequence, run.FileBytes = run.LastSequence+1, run.FileBytes+uint64(writer.builder.GetByteCount())
	name := repository.FileName{Stream: repository.Stream(run.Stream), Sequence: run.LastSequence, Timestamp: writer.query.ReadTimestamp}
	return writer.runBlocking(func() error { return opened.WriteDataFile(name, writer.builder) })
}

// addPage adds one piece. The run ends with its shard.
func (writer *baseWriter) addPage() error {
	local := writer.Store.FindReplicaByKey(writer.query.Span.Start, false)
	if local == nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "the replica has moved")
	} else if !writer.hasPage && writer.isScheduled() {
		writer.renewTimestamp(local.GetState())
	}
	query := writer.query
	query.Span = query.Span.Intersect(local.GetState().Descriptor.GetKeySpan())
	machine, err := awaitResult(writer.task, func(done func(*shard.Machine, *pb.Error)) {
		writer.Store.WaitForTimestamp(local.GetShardID(), query.Span, query.ReadTimestamp, done)
	})
	if err != nil {
		return err
	}
	// A watermark below those of the node's files would count as a restored disk.
	if writer.finishUpload == nil && machine.GetState().GetReadThreshold() <= query.Start {
		writer.finishUpload = writer.trackUpload(query.Span, query.Start)
	}
	var covered keyspan.Span
	previousCount, previousBytes := writer.run.RowCount, writer.run.RowBytes
	_ = writer.runBlocking(func() error {
		covered, err = machine.VisitBasePage(query, writer.addRecord)
		if err == nil {
			writer.builder.FinishPiece(covered, query.Start, query.ReadTimestamp)
		}
		return nil
	})
	if err != nil {
		if _, isRefusal := errors.AsType[*pb.Error](err); !isRefusal {
			writer.Store.Inspector.OnReadError(machine, err)
		}
		writer.builder.DiscardPiece()
		writer.run.RowCount, writer.run.RowBytes = previousCount, previousBytes
		return err
	}
	writer.stats.BackedUpBytes += writer.run.RowBytes - previousBytes
	writer.run.Span, writer.hasPage = pb.NewSpan(keyspan.Span{Start: writer.run.Span.Start, End: covered.End}), true
	writer.run.LogGaps = machine.GetState().LogGaps.ListBounds(writer.run.Span.GetKeySpan(), query.ReadTimestamp, query.ReadTimestamp)
	writer.query.Span, writer.isComplete = keyspan.Span{Start: covered.End, End: query.Span.End}, bytes.Equal(covered.End, query.Span.End)
	return nil
}

// renewTimestamp moves a run without held history to the newest timestamp of state, if its own has left the history while it waited.
func (writer *baseWriter) renewTimestamp(state *shard.State) {
	run, query := writer.run, &writer.query
	if query.Start == query.ReadTimestamp && query.Start < state.GetReadThreshold() {
		query.Start = max(query.Start, state.GetResolvedTimestamp(query.Span))
		query.ReadTimestamp, run.StartTimestamp, run.EndTimestamp = query.Start, uint64(query.Start), uint64(query.Start)
	}
}

func (writer *baseWriter) addRecord(record *rowblock.Record) {
	writer.builder.AddRecord(record)
	countRecord(writer.run, record)
}

func countRecord(run *backuppb.Run, record *rowblock.Record) {
	if record.Kind == rowblock.Put {
		run.RowCount, run.RowBytes = run.RowCount+1, run.RowBytes+uint64(len(record.Key)+len(record.Value))
	}
}
